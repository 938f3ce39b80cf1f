// Package quota bounds the connections and the calls that a node serves, so that no
// holder of credentials, and no stranger, can shut the others out.
package quota

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// ErrFull is the cause of a refusal for a limit.
var ErrFull = errors.New("over the limit")

// Limits bound a node's connections.
type Limits struct {
	Handshakes int // in progress, or refused and being told why
	Users      int // of clients, operators and monitors together
	PerUser    int // of one such name, which many processes may share
	Reserve    int // of operators past those two limits, and as many of monitors
	Nodes      int // of receivers together; cores are too few to need a limit
	PerNode    int
}

// ProcessLimits counts users apart from nodes, so that no number of clients can keep
// nodes from each other. It leaves an eighth of the process's open files to the log,
// since a core that cannot begin a segment must stop.
func ProcessLimits() (Limits, error) {
	files, err := fileLimit()
	if err != nil {
		return Limits{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	reserve := min(256, files/64)
	users := min(8192, files/8*3-2*reserve)
	return Limits{
		Handshakes: min(2048, files/8), Users: users, PerUser: users / 2, Reserve: reserve,
		Nodes: min(16384, files/8*3), PerNode: 64,
	}, nil
}

// Link is an admitted session.
type Link struct {
	*transport.Session
	Conn *transport.Conn // nil for the API

	pool   pool
	expiry *time.Timer
	// idleFor is nil unless the link may have to yield its place.
	idleFor func() time.Duration
}

// Cut closes the link.
func (l Link) Cut(cause error) {
	if l.Conn != nil {
		l.Conn.Abort(cause)
	} else {
		l.Close()
	}
}

// pool is the part of a node's connections in which a link has its place.
type pool int

const (
	users pool = iota
	operators
	monitors
	receivers
	cores
)

// tally is a set of connections that has a limit; an empty name is all holders.
type tally struct {
	pool pool
	name string
}

func (l Link) tallies() (all, own tally) {
	return tally{l.pool, ""}, tally{l.pool, identity.FoldName(l.Peer.Name)}
}

// share is a pool that a link may use, with the limits on all its holders and on one.
type share struct {
	pool     pool
	all, own int
}

// sharesOf returns where a link may find a place, in the order of trying.
func (limits Limits) sharesOf(l Link) []share {
	common := share{users, limits.Users, limits.PerUser}
	reserve := limits.Reserve
	if l.Conn != nil { // A crowd that submits with an operator's credentials must leave room for the operator's calls.
		reserve /= 2
	}
	switch l.Peer.Role {
	case identity.Core:
		return []share{{cores, math.MaxInt, limits.PerNode}}
	case identity.Receiver:
		return []share{{receivers, limits.Nodes, limits.PerNode}}
	case identity.Operator:
		return []share{common, {operators, reserve, reserve}}
	case identity.Monitor:
		return []share{common, {monitors, reserve, reserve}}
	default:
		return []share{common}
	}
}

// Connections knows a node's connections, to bound them and to cut them.
type Connections struct {
	Limits Limits

	handshakes handshakes
	// displacing keeps two callers from choosing one idle link.
	displacing sync.Mutex

	mu     sync.Mutex        // guards the fields below
	links  map[net.Conn]Link // by their TLS connection
	counts map[tally]int
	closed bool
}

// NewConnections returns the empty set of a node with some role. A core's handshakes take a quarter of the processors at
// most, or half of one. A receiver's may take all, since its callers are depots that get no commands until they are in.
func NewConnections(l Limits, role identity.Role) *Connections {
	c := &Connections{Limits: l, links: map[net.Conn]Link{}, counts: map[tally]int{}}
	c.handshakes.freeTurns = runtime.GOMAXPROCS(0)
	if role == identity.Core {
		c.handshakes.freeTurns, c.handshakes.rests = max(runtime.GOMAXPROCS(0)/2, 1), true
	}
	return c
}

// Add admits a session, with its Conn if it is framed, unless a limit is reached and no idle link yields to it.
func (c *Connections) Add(s *transport.Session, conn *transport.Conn) error {
	err := c.add(s, conn, nil)
	if errors.Is(err, ErrFull) && s.Urgent {
		return c.displace(s, conn, err)
	}
	return err
}

// add admits a session, in the place of another unless that is nil.
func (c *Connections) add(s *transport.Session, conn *transport.Conn, replaces net.Conn) error {
	l := Link{Session: s, Conn: conn}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.remove(replaces)
	err := c.place(&l)
	if err != nil {
		return err
	}
	l.expiry = time.AfterFunc(time.Until(s.Peer.CutTime()), func() {
		Link{Session: s, Conn: conn}.Cut(fmt.Errorf("the certificate that %s showed has expired", s.Peer))
	})
	c.links[s.TLS] = l
	return nil
}

// place counts a link in the first of its pools that has room, or names the limit of the first.
func (c *Connections) place(l *Link) (refusal error) {
	for _, share := range c.Limits.sharesOf(*l) {
		l.pool = share.pool
		all, own := l.tallies()
		switch {
		case c.counts[own] >= share.own:
			refusal = cmp.Or(refusal, fmt.Errorf("%w of %d connections with %s", ErrFull, share.own, l.Peer))
		case c.counts[all] >= share.all:
			refusal = cmp.Or(refusal, fmt.Errorf("%w of %d connections to one node", ErrFull, share.all))
		default:
			c.counts[all]++
			c.counts[own]++
			return nil
		}
	}
	return refusal
}

// Remove forgets the session of a TLS connection, if it is known.
func (c *Connections) Remove(tls net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(tls)
}

func (c *Connections) remove(tls net.Conn) {
	l, ok := c.links[tls]
	if !ok {
		return
	}
	l.expiry.Stop()
	delete(c.links, tls)
	all, own := l.tallies()
	c.counts[all]--
	if c.counts[own]--; c.counts[own] == 0 {
		delete(c.counts, own)
	}
}

// All returns the admitted links.
func (c *Connections) All() []Link {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.links))
}

// Close cuts every connection, and admits no more.
func (c *Connections) Close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	for _, l := range c.All() {
		l.Cut(net.ErrClosed)
	}
}
