// Package quota bounds the connections and the calls that a node serves, so that no
// holder of credentials, and no stranger, can shut the others out.
package quota

import (
	"container/list"
	"errors"
	"fmt"
	"maps"
	"net"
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
	Handshakes int // in progress, or refused and being told why; past this, the oldest is dropped
	Users      int // of clients, operators and monitors together
	PerUser    int // of one such name, which many processes may share
	Nodes      int // of cores and receivers together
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
	users := min(8192, files/8*3)
	return Limits{Handshakes: min(2048, files/8), Users: users, PerUser: users / 2, Nodes: min(16384, files/8*3), PerNode: 64}, nil
}

// Link is an admitted session.
type Link struct {
	*transport.Session
	Conn *transport.Conn // nil for the API

	expiry *time.Timer
}

// Cut closes the link.
func (l Link) Cut(cause error) {
	if l.Conn != nil {
		l.Conn.Abort(cause)
	} else {
		l.Close()
	}
}

// tally is a set of connections that has a limit; an empty name is all holders.
type tally struct {
	name string
	node bool
}

func (l Link) tallies() (all, own tally) {
	return tally{"", l.Peer.Role.IsNode()}, tally{identity.FoldName(l.Peer.Name), l.Peer.Role.IsNode()}
}

// Connections knows a node's connections, to bound them and to cut them.
type Connections struct {
	Limits Limits

	mu       sync.Mutex        // guards the fields below
	greeting list.List         // of net.Conn in their handshake, oldest first
	links    map[net.Conn]Link // by their TLS connection
	counts   map[tally]int
	closed   bool
}

// NewConnections returns an empty set.
func NewConnections(l Limits) *Connections {
	return &Connections{Limits: l, links: map[net.Conn]Link{}, counts: map[tally]int{}}
}

// Greet notes a handshake until done is called. Dropping the oldest, rather
// than the newest, keeps strangers who say nothing from locking members out.
func (c *Connections) Greet(plain net.Conn) (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.greeting.Len() >= c.Limits.Handshakes {
		_ = c.greeting.Remove(c.greeting.Front()).(net.Conn).Close()
	}
	e := c.greeting.PushBack(plain)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.greeting.Remove(e)
	}
}

// Add admits a session, with its Conn if it is framed, unless a limit is reached.
func (c *Connections) Add(s *transport.Session, conn *transport.Conn) error {
	l := Link{Session: s, Conn: conn}
	all, own := l.tallies()
	allLimit, ownLimit := c.Limits.Users, c.Limits.PerUser
	if all.node {
		allLimit, ownLimit = c.Limits.Nodes, c.Limits.PerNode
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed:
		return net.ErrClosed
	case c.counts[own] >= ownLimit:
		return fmt.Errorf("%w of %d connections with %s", ErrFull, ownLimit, s.Peer)
	case c.counts[all] >= allLimit:
		return fmt.Errorf("%w of %d connections to one node", ErrFull, allLimit)
	}
	l.expiry = time.AfterFunc(time.Until(s.Peer.CutTime()), func() {
		Link{Session: s, Conn: conn}.Cut(fmt.Errorf("the certificate that %s showed has expired", s.Peer))
	})
	c.links[s.TLS] = l
	c.counts[all]++
	c.counts[own]++
	return nil
}

// Remove forgets the session of a TLS connection, if it is known.
func (c *Connections) Remove(tls net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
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
