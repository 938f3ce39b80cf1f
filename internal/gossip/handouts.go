package gossip

// Only the cores have old blocks, so their lines set the pace of a catch-up.
// Laggards take turns at fetching, but only with those whom they know, and the
// slower it goes the more of them lose patience. A source sees them all. It hands
// a block to one of a crowd, and tells the rest to get it from there.

import (
	"slices"
	"time"
)

// maxHandouts bounds what a source remembers.
const maxHandouts = 1024

// handout is a block of history that this source, or one near it, agreed to send.
type handout struct {
	number uint64
	// to is nil for another source's.
	to *Peer
	at time.Duration
}

// handOut reports whether a source sends a block of history, and if so notes it.
func (m *Machine) handOut(p *Peer, number uint64) bool {
	if !p.lagging() {
		return true
	}
	repeats := func(h handout) bool {
		return h.number == number && h.to != p && m.Now-h.at < m.tuning.Withhold &&
			(h.to == nil || (h.to.Distance-p.Distance).Abs() <= m.tuning.Nearby/2)
	}
	if scarce := !m.near(p) || len(m.requests) >= maxLoads/2; scarce && slices.ContainsFunc(m.handouts, repeats) {
		return false
	}
	if p.Status.Strong() {
		m.noteHandout(number, p)
		m.handedOut = m.handedOut.plus(number)
	}
	return true
}

func (m *Machine) noteHandout(number uint64, to *Peer) {
	for len(m.handouts) >= maxHandouts || len(m.handouts) > 0 && m.Now-m.handouts[0].at >= m.tuning.Withhold {
		m.handouts = m.handouts[1:]
	}
	m.handouts = append(m.handouts, handout{number, to, m.Now})
}

// shareHandouts tells the near sources which blocks they can leave out.
func (m *Machine) shareHandouts() {
	if len(m.handedOut) == 0 {
		return
	}
	skip := &Skip{m.handedOut.clipped()}
	m.handedOut = m.handedOut[:0]
	for _, p := range m.Peers {
		if p.Source && m.near(p) {
			m.out.Send(p.conn, skip)
		}
	}
}

// learnHandouts takes what another source shared.
func (m *Machine) learnHandouts(blocks Ranges) {
	for _, r := range blocks {
		for n := r.From; n < min(r.To, r.From+maxPullsPerPeer); n++ {
			m.noteHandout(n, nil)
		}
	}
}
