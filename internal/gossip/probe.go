package gossip

import "time"

const (
	// longestQuiet is the most time that a silent parent goes without a probe.
	longestQuiet = 500 * time.Millisecond
	// A node in need replaces a link whose answer is overdue by replaceAfter. The
	// neighbor may be well, and only the connection forgotten by a firewall.
	replaceAfter = 400 * time.Millisecond
)

func (m *Machine) timeout(p *Peer) time.Duration {
	return clamp(m.policy.Timeout(&m.View, p), time.Millisecond, deadAfter)
}

// hear notes a sign of life.
func (m *Machine) hear(p *Peer) {
	if p.suspect {
		m.policy.Misjudged(&m.View, m.Now-p.probedAt-p.Distance)
	}
	p.heardAt, p.probedAt, p.suspect = m.Now, 0, false
}

// expect starts the wait for a sign of life.
func (m *Machine) expect(p *Peer) {
	if p.probedAt == 0 {
		p.probedAt = m.Now
	}
}

func (m *Machine) probe(p *Peer) {
	if p.probedAt == 0 {
		p.probedAt, p.probe = m.Now, true
		m.tell(p)
	}
}

// rollCall probes a neighbor that has not answered, and all that have not lately shown that they hear this node.
// Neighbors fail together, and to try one after another would cost a timeout for each.
func (m *Machine) rollCall(first *Peer) {
	for _, p := range m.Peers {
		due := m.wall-p.Status.Echo > longestQuiet/2 && m.maySendStatus(statusBurst)
		if p.unheardSince == 0 && (p == first || due) {
			m.expect(p)
			p.probe = true
			m.tell(p)
		}
	}
}

// silent reports whether a neighbor's answer is overdue. A queue that all other parents
// meet is probably the node's own, and the answer may wait there behind a piece of each lane.
func (m *Machine) silent(p *Peer) bool {
	if p.probedAt > 0 && !p.suspect {
		queued := min(Lanes*m.sharedQueue(p), m.tuning.Patience)
		p.suspect = m.reached(p.probedAt + max(m.timeout(p), queued))
	}
	return p.suspect
}

// deaf reports a neighbor that has not heard a probe in time, whatever it sends.
func (m *Machine) deaf(p *Peer) bool {
	return p.unheardSince > 0 && m.wall-p.unheardSince > m.timeout(p)
}

// dead reports whether a link should be closed.
func (m *Machine) dead(p *Peer, inNeed bool) bool {
	deaf := p.Samples > 0 && m.wall-p.Status.Echo > 3*deadAfter // it talks, and hears nothing
	unexcused := m.Now-p.restedAt > deadAfter
	if unexcused && (m.Now-p.heardAt > deadAfter || deaf) || m.strandLost(p) {
		return true
	}
	return m.silent(p) && inNeed && m.Now-p.probedAt > m.timeout(p)+replaceAfter
}

// responsive reports a neighbor whose link has been timed, and who answers.
func (m *Machine) responsive(p *Peer) bool { return !p.suspect && !m.deaf(p) && p.Samples > 0 }
