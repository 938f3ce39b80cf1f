package core

// Where a core listens, unless its configuration says so. A whole log that lists the cores has the answer. Any other
// core asks the others, and goes on asking until they reach it. If none answers, it takes no port that may be
// another's: a founder keeps its last, and a core that is being refilled waits unless all cores have one port.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// defaultAddress is where a core listens that nobody has told its address.
	defaultAddress = ":7400"
	// askFor is how long the other cores have to tell this one's address.
	askFor = stream.DeliveryDeadline / 2
)

// ErrMisplaced ends a core that has been told to listen elsewhere. Its next start does so.
var ErrMisplaced = errors.New("the other cores have this one at another address")

// guess is what a core goes by if the others tell it no address: the one that its log or its place
// gives it, or else the one that it was set to advertise.
type guess struct{ own, advertise string }

// placeNode sets where the core listens, and what it advertises, unless the configuration has.
func (c *Core) placeNode(ctx context.Context, whole bool) error {
	node, s := &c.config.Node, c.seats.Load()
	own := s.Seats[c.self].Address
	if s.Seats[c.self].Ticket != c.ticket {
		own = c.spare.Address
	}
	unplaced := c.ticket == 0 && !s.Listed && !c.configuredAsFounder()
	if unplaced {
		own = "" // A spare knows its own address, but not those of the others.
	}
	portsDiffer := c.portsDiffer()
	byPlace := c.goesByPlace(own)
	founded := c.log.Bootstrap().Stage == record.Founded
	if byPlace && portsDiffer && founded {
		own = c.founderAddress()
	}
	refills := !whole && (node.Advertise == "" || own == "" || portsDiffer)
	mayHaveMissedAChange := (unplaced || (portsDiffer && !s.Listed)) && founded
	if refills || mayHaveMissedAChange {
		if node.Listen == "" {
			c.guess = &guess{own, node.Advertise}
		}
		mayTakeAnothersPort := !whole && portsDiffer && c.spare.Since == 0
		list, err := c.askForList(ctx, own, unplaced || mayTakeAnothersPort)
		if err != nil {
			return err
		}
		own = cmp.Or(c.addressIn(list), own)
	}
	if unplaced && own == "" {
		return fmt.Errorf("got %d addresses of cores, but the cluster has %d cores: give one for each of %v, in that order",
			len(c.config.Cores), node.Credentials.Cores(), node.Credentials.CoreNames())
	}
	if byPlace {
		_ = c.keepPlaces(own) // Only a running core can free a full disk.
	}
	c.settleAt(own)
	return nil
}

// portsDiffer reports whether the core's port depends on which address is its own.
func (c *Core) portsDiffer() bool {
	differs := func(other string) bool { return c.listenAt(other) != c.listenAt(c.config.Cores[0]) }
	return c.config.Node.Listen == "" && slices.ContainsFunc(c.config.Cores, differs)
}

func (c *Core) settleAt(own string) {
	node := &c.config.Node
	node.Listen, node.Seeds = cmp.Or(node.Listen, c.listenAt(cmp.Or(own, node.Advertise, defaultAddress))), c.config.Cores
	if c.config.AllInterfaces {
		node.Advertise = cmp.Or(node.Advertise, own)
	}
}

func (c *Core) listenAt(address string) string {
	if !c.config.AllInterfaces {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return ":" + port
}

// addressIn returns this core's address, if a list has one.
func (c *Core) addressIn(list *v1.ListCoresResponse) string {
	for _, seat := range list.GetSeats() {
		if seat.GetPlace() == uint32(c.self) && seat.GetTicket() == c.ticket {
			return seat.GetAddress()
		}
	}
	return ""
}

func (c *Core) reachedMajority() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standing.inTouchAt != 0
}

// checkGuess stops the core with ErrMisplaced if it is told another address before it is in touch with a majority.
func (c *Core) checkGuess(ctx context.Context) {
	for c.guess != nil && wake.After(ctx, askFor) == nil && !c.reachedMajority() {
		list, _ := c.askForList(ctx, c.guess.own, false) // which fails only if it insists
		address := cmp.Or(c.addressIn(list), c.guess.own, c.guess.advertise)
		if list != nil && address != "" && c.listenAt(address) != c.config.Node.Listen && !c.reachedMajority() {
			c.stop(fmt.Errorf("%w, %s, so it starts again there", ErrMisplaced, address))
		}
	}
}

// askForList returns the best list that another core has. If none answers it returns nil, unless it must insist.
// own is the address that this core goes by otherwise, or "".
func (c *Core) askForList(ctx context.Context, own string, insist bool) (*v1.ListCoresResponse, error) {
	node := &c.config.Node
	client := admin.Client{Credentials: node.Credentials, Network: node.Network}
	for warned := false; ; warned = true {
		round, cancel := context.WithTimeout(ctx, askFor)
		list, err := client.ListCores(round, slices.Concat(c.config.Cores, c.otherMembers()), func(list *v1.ListCoresResponse) bool { return own != "" && c.knowsBetter(list) })
		if err == nil || !insist || len(c.config.Cores) == 0 {
			cancel()
			return list, nil
		}
		if !warned && node.Logger != nil {
			node.Logger.Warn("waiting for another core to tell this one's address; start one, or set --listen. "+
				"A new cluster needs 'tidewater format' first, and an address for each core, in the order of 'init'",
				"addresses", len(c.config.Cores), "founders", node.Credentials.CoreNames(), "error", err)
		}
		<-round.Done()
		if cancel(); ctx.Err() != nil {
			return nil, fmt.Errorf("waiting for another core to tell this one's address: %w", ctx.Err())
		}
	}
}

// knowsBetter reports whether this core's log has an epoch, and a list is of another, or older than this core's.
func (c *Core) knowsBetter(list *v1.ListCoresResponse) bool {
	bootstrap := c.log.Bootstrap()
	foreign := list.GetFounding() || list.GetEpoch() != 0 && list.GetEpoch() != bootstrap.Epoch.Number
	return bootstrap.Stage == record.Founded && (foreign || list.GetGeneration() < c.seats.Load().Generation)
}
