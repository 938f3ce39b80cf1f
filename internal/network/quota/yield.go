package quota

// No caller with work is refused for a link that has none. Only an urgent caller takes a place, and one that has lost
// an idle link is not urgent. So places change hands no faster than work comes.
//
// The reasons are in journal/decisions: 9601.

import (
	"errors"
	"fmt"
	"time"

	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// leastIdle outlasts the time in which a new link's client gets to use it.
const leastIdle = 5 * stream.DeliveryDeadline

var errYielded = errors.New("an idle connection has made room for a client that had none")

// YieldWhenIdle lets an admitted link be cut for an urgent caller, once it has long been idle.
func (c *Connections) YieldWhenIdle(conn *transport.Conn, idleFor func() time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l, ok := c.links[conn.TLS()]; ok {
		l.idleFor = idleFor
		c.links[l.TLS] = l
	}
}

// displace admits a session in place of the link that has been idle longest, or returns the refusal.
func (c *Connections) displace(s *transport.Session, conn *transport.Conn, refusal error) error {
	c.displacing.Lock()
	defer c.displacing.Unlock()
	var idlest Link
	longest := leastIdle
	for _, l := range c.rivalsOf(Link{Session: s, Conn: conn}) {
		if idle := l.idleFor(); idle > longest {
			idlest, longest = l, idle
		}
	}
	if idlest.Session == nil {
		return refusal
	}
	defer idlest.Cut(fmt.Errorf("%w: %w", ErrFull, errYielded))
	return c.add(s, conn, idlest.TLS)
}

// rivalsOf returns the links that may yield to a user's: those of its name and, unless that is at its own limit, of names that have more.
func (c *Connections) rivalsOf(newcomer Link) (rivals []Link) {
	if newcomer.Peer.Role.IsNode() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, own := newcomer.tallies()
	held := c.counts[own]
	for _, l := range c.links {
		if l.idleFor == nil || l.pool != users {
			continue
		}
		if _, theirs := l.tallies(); theirs == own || held < c.Limits.PerUser && c.counts[theirs] > held {
			rivals = append(rivals, l)
		}
	}
	return rivals
}
