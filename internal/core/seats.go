package core

// The list of cores as the rest of the server sees it. paxos/members.go has its rules.

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// defaultAddress is where a core listens that nobody has told its address.
const defaultAddress = ":7400"

// seats is a list of cores, in which those that the log gives no address have the configured one.
type seats struct {
	facts.Cores
	// told is the list as the machine has it.
	told facts.Cores
	// listed says that the log has the addresses, so that they are good for anybody.
	listed bool
}

func (c *Core) seatsOf(list facts.Cores) *seats {
	s := &seats{Cores: list, told: list, listed: slices.ContainsFunc(list.Seats[:], func(s facts.Seat) bool { return s.Address != "" })}
	if !s.listed && c.configuredAsFounder() {
		for place, address := range c.config.Cores {
			s.Seats[place].Address = address
		}
	}
	return s
}

func (c *Core) configuredAsFounder() bool {
	return c.ticket == 0 && len(c.config.Cores) == c.config.Node.Credentials.Cores()
}

// addresses returns those of the seats for which keep is true.
func (s *seats) addresses(keep func(record.Core, facts.Seat) bool) (all []string) {
	for place, seat := range s.Seats {
		if seat.Address != "" && keep(record.Core(place), seat) {
			all = append(all, seat.Address)
		}
	}
	return all
}

// public returns the addresses that receivers and clients should learn, if the log has any.
func (s *seats) public() []string {
	return s.addresses(func(_ record.Core, seat facts.Seat) bool { return s.listed && !seat.Leaving })
}

// otherMembers returns the addresses of the other cores that a majority is taken from.
func (c *Core) otherMembers() []string {
	return c.seats.Load().addresses(func(p record.Core, seat facts.Seat) bool { return p != c.self && seat.Role != facts.Learner })
}

// gossipSeeds returns the other cores, as far as this one knows them at its start.
func (c *Core) gossipSeeds() []string {
	if seeds := c.otherMembers(); len(seeds) > 0 || c.configuredAsFounder() {
		return seeds
	}
	return c.config.Cores
}

func (c *Core) name(p record.Core) string {
	return cmp.Or(c.seats.Load().Seats[p].Name, "a former core")
}

// placeNode sets where the core listens, and what it advertises, unless the configuration has. A log
// that is being refilled may be older than the core's address, so that core asks the others.
func (c *Core) placeNode(ctx context.Context, whole bool) error {
	node, own := &c.config.Node, c.seats.Load().Seats[c.self]
	if own.Ticket != c.ticket {
		own.Address = ""
	}
	// A founder that neither its log nor the configuration places may have missed the first change of the list.
	unplaced := own.Address == "" && c.ticket == 0 && !c.seats.Load().listed
	if !whole && (node.Advertise == "" || own.Address == "") || unplaced && c.log.Charter().Stage == record.Founded {
		list, err := c.askForList(ctx, unplaced)
		if err != nil {
			return err
		}
		for _, seat := range list.GetSeats() {
			if seat.GetPlace() == uint32(c.self) && seat.GetTicket() == c.ticket {
				own.Address = cmp.Or(seat.GetAddress(), own.Address)
			}
		}
	}
	if unplaced && own.Address == "" {
		return fmt.Errorf("got %d addresses of cores, but the cluster has %d cores: give one for each of %v, in that order",
			len(c.config.Cores), node.Credentials.Cores(), node.Credentials.CoreNames())
	}
	address := cmp.Or(own.Address, node.Advertise, defaultAddress)
	if c.config.AllInterfaces {
		_, port, _ := net.SplitHostPort(address)
		node.Advertise, address = cmp.Or(node.Advertise, own.Address), ":"+port
	}
	node.Listen, node.Seeds = cmp.Or(node.Listen, address), c.config.Cores
	return nil
}

// askForList returns the latest list that another core has. If none answers it returns nil, unless it must insist.
func (c *Core) askForList(ctx context.Context, insist bool) (*v1.ListCoresResponse, error) {
	node := &c.config.Node
	client := admin.Client{Credentials: node.Credentials, Network: node.Network}
	for warned := false; ; warned = true {
		round, cancel := context.WithTimeout(ctx, stream.Promise/2)
		list, err := client.ListCores(round, slices.Concat(c.config.Cores, c.otherMembers()))
		if err == nil || !insist || len(c.config.Cores) == 0 {
			cancel()
			return list, nil
		}
		if !warned && node.Logger != nil {
			node.Logger.Warn("waiting for another core to tell this one's address; start one, or if the cores were never changed, give an address for each, in the order of 'init'",
				"addresses", len(c.config.Cores), "founders", node.Credentials.CoreNames(), "error", err)
		}
		<-round.Done()
		if cancel(); ctx.Err() != nil {
			return nil, fmt.Errorf("waiting for another core to tell this one's address: %w", ctx.Err())
		}
	}
}

// followSeats tells the rest of the server of a new list. It is for the machine's goroutine.
func (c *Core) followSeats() {
	list := c.machine.Cores()
	if *list == c.seats.Load().told { // Lists of two histories may have one generation.
		return
	}
	is := c.seatsOf(*list)
	was := c.seats.Swap(is)
	for place, seat := range is.Seats {
		if text := changeOf(was.Seats[place], seat); text != "" && c.machine.View().Me().Sure {
			c.announce(slog.LevelInfo, text)
		}
	}
	c.spreadSeats(is)
}

func (c *Core) spreadSeats(s *seats) {
	c.links.setSeats(&s.Cores, c.sparesFor(s))
	c.intake.SetCores(s.public())
	cores := fleet.Cores{Listed: s.listed}
	for _, seat := range s.Seats {
		if seat.Address != "" {
			cores.Names, cores.Addresses = append(cores.Names, seat.Name), append(cores.Addresses, seat.Address)
		}
	}
	if c.fleet.SetCores(cores); s.listed {
		c.relay.SetSeeds(c.otherMembers())
	}
}

func changeOf(was, is facts.Seat) string {
	switch {
	case is.Role == "" && was.Role != "":
		return was.Name + " is removed"
	case is.Leaving && !was.Leaving:
		return is.Name + " is leaving"
	case is.Role == facts.Learner && was.Role == "":
		return fmt.Sprintf("%s joins at %s, and votes once it has caught up", is.Name, is.Address)
	case is.Role == facts.Aside && was.Role != facts.Aside:
		return is.Name + " is set aside until it is back"
	case is.Role == facts.Covered && was.Role != facts.Covered:
		return is.Name + " is covered against a power cut meanwhile"
	case is.Role == facts.Voter && was.Role != facts.Voter && was.Role != facts.Covered:
		return is.Name + " votes"
	case is.Address != was.Address && was.Address != "":
		return fmt.Sprintf("%s is at %s", is.Name, is.Address)
	default:
		return ""
	}
}
