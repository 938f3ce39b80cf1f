package node

import (
	"container/list"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/transport"
)

// errFull is the cause of a refusal for a limit.
var errFull = errors.New("over the limit")

// limits bound a node's connections.
type limits struct {
	handshakes int // in progress, or refused and being told why; past this, the oldest is dropped
	users      int // of clients, operators and monitors together
	perUser    int // of one such name, which many processes may share
	nodes      int // of cores and receivers together
	perNode    int
}

// limitsWithin counts users apart from nodes, so that no number of clients can keep
// nodes from each other. It leaves an eighth of the process's open files to the log,
// since a core that cannot begin a segment must stop.
func limitsWithin(files int) limits {
	users := min(8192, files/8*3)
	return limits{handshakes: min(2048, files/8), users: users, perUser: users / 2, nodes: min(16384, files/8*3), perNode: 64}
}

// link is an admitted session.
type link struct {
	*transport.Session
	conn *transport.Conn // nil for the API
}

func (l link) cut(cause error) {
	if l.conn != nil {
		l.conn.Abort(cause)
	} else {
		l.Close()
	}
}

// tally is a set of connections that has a limit; an empty name is all holders.
type tally struct {
	name string
	node bool
}

func (l link) tallies() (all, own tally) {
	return tally{"", l.Peer.Role.IsNode()}, tally{identity.FoldName(l.Peer.Name), l.Peer.Role.IsNode()}
}

// registry knows a node's connections, to bound them and to cut them.
type registry struct {
	limits limits

	mu       sync.Mutex        // guards the fields below
	greeting list.List         // of net.Conn in their handshake, oldest first
	links    map[net.Conn]link // by their TLS connection
	counts   map[tally]int
	closed   bool
}

func newRegistry(l limits) *registry {
	return &registry{limits: l, links: map[net.Conn]link{}, counts: map[tally]int{}}
}

// greet notes a handshake until done is called. Dropping the oldest, rather
// than the newest, keeps strangers who say nothing from locking members out.
func (r *registry) greet(plain net.Conn) (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.greeting.Len() >= r.limits.handshakes {
		_ = r.greeting.Remove(r.greeting.Front()).(net.Conn).Close()
	}
	e := r.greeting.PushBack(plain)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.greeting.Remove(e)
	}
}

func (r *registry) add(s *transport.Session, conn *transport.Conn) error {
	l := link{s, conn}
	all, own := l.tallies()
	allLimit, ownLimit := r.limits.users, r.limits.perUser
	if all.node {
		allLimit, ownLimit = r.limits.nodes, r.limits.perNode
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.closed:
		return net.ErrClosed
	case r.counts[own] >= ownLimit:
		return fmt.Errorf("%w of %d connections with %s", errFull, ownLimit, s.Peer)
	case r.counts[all] >= allLimit:
		return fmt.Errorf("%w of %d connections to one node", errFull, allLimit)
	}
	r.links[s.TLS] = l
	r.counts[all]++
	r.counts[own]++
	return nil
}

// remove forgets the session of a TLS connection, if it is known.
func (r *registry) remove(tls net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l, ok := r.links[tls]
	if !ok {
		return
	}
	delete(r.links, tls)
	all, own := l.tallies()
	r.counts[all]--
	if r.counts[own]--; r.counts[own] == 0 {
		delete(r.counts, own)
	}
}

func (r *registry) all() []link {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.links))
}

// close cuts every connection, and admits no more.
func (r *registry) close() {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	for _, l := range r.all() {
		l.cut(net.ErrClosed)
	}
}
