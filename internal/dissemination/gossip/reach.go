package gossip

// A node knows that it can be dialed once somebody has called it. Nobody would, since its address is not
// passed on until then. So it asks a neighbor to call back, and asks ever more rarely while no call comes.

import (
	"time"

	"tidewater.example/tidewater/internal/dissemination/membership"
)

const (
	// The wait for a call grows callWaitGrowth times with each request, from firstCallWait up to longestCallWait.
	firstCallWait, longestCallWait, callWaitGrowth = 2 * time.Second, 10 * time.Minute, 4
	// callBackEvery is the least time between two calls back to one neighbor.
	callBackEvery = deadAfter
)

// askForCall asks a neighbor that this node has dialed to call back, if that is due.
func (m *Machine) askForCall(p *Peer) {
	if !m.needsCall() || p.Dialed == "" {
		return
	}
	if m.callRequests.wait > 0 {
		m.setReach(membership.Unreachable)
	}
	wait := clamp(callWaitGrowth*m.callRequests.wait, firstCallWait, longestCallWait)
	m.callRequests = backoff{at: m.Now + wait, wait: wait}
	m.out.Send(p.conn, &CallBack{})
}

func (m *Machine) needsCall() bool {
	return m.Reach != membership.Reached && m.Now >= m.callRequests.at
}

// tendReach asks again. Any neighbor may do, since firewalls differ, and so do releases.
func (m *Machine) tendReach() {
	if m.needsCall() && len(m.Peers) > 0 {
		m.askForCall(m.Peers[m.random.IntN(len(m.Peers))])
	}
}

func (m *Machine) setReach(reach membership.Reach) {
	if m.Reach == reach {
		return
	}
	m.Reach = reach
	for _, p := range m.Peers {
		m.tell(p)
	}
}

func (m *Machine) onCallBack(p *Peer) {
	if p.Reach != membership.Reached && m.Now >= p.callBackAt {
		p.callBackAt = m.Now + callBackEvery
		m.out.Dial(p.Address)
	}
}

// calledBack notes a dial that has reached a neighbor.
func (m *Machine) calledBack(address, holder string) {
	for _, p := range m.Peers {
		if p.Address == address && p.Holder == holder {
			m.overlay.SetReach(m.Now, &p.Link, membership.Reached)
		}
	}
}
