package gossip

import (
	"slices"
	"time"
)

const (
	// TimeHostEvery is how often a receiver's driver should call NoteHostDelay.
	TimeHostEvery = 250 * time.Millisecond
	// hostSamples is enough to tell a host that is short of processor time from one stall.
	hostSamples = 5
	// A relay's host counts once more for each loadPerCount of its load, and mostCounts times at most.
	loadPerCount, mostCounts = 200, 9
	// HubShare is the share or load, in hundredths of a lane, above which a receiver is a hub.
	HubShare = 100 * 8 * Lanes
	// mostSpacing bounds what one receiver's word can add to everybody's wait.
	mostSpacing = 20 * time.Millisecond
)

// Fleet is what a node's neighbors, sources apart, say of themselves. It is zero without any.
type Fleet struct {
	// Uplink is what the median piece leaves on, in bytes a second, since each relays as much as it can carry.
	Uplink int
	// HostDelay is the wait for a processor that a quarter of them have at least. Those that relay
	// count more often, since more pieces wait there.
	HostDelay time.Duration
	// Spacing is the longest that one of them, or the node itself, needs between blocks to pass each to all its children.
	Spacing time.Duration
}

// Fleet returns the node's sample of the receivers.
func (m *Machine) Fleet() Fleet {
	var uplinks []int
	var delays []time.Duration
	spacing := m.tuning.Spacing
	for _, p := range m.Peers {
		if !p.Source && p.statusAt > 0 {
			uplinks, spacing = append(uplinks, p.Status.usualUplink()), max(spacing, p.Status.Spacing)
			for range min(1+p.Status.Load/loadPerCount, mostCounts) {
				delays = append(delays, p.Status.HostDelay)
			}
		}
	}
	if len(uplinks) == 0 {
		return Fleet{}
	}
	slices.Sort(uplinks)
	slices.Sort(delays)
	return Fleet{Uplink: weightedMedian(uplinks), HostDelay: delays[len(delays)*3/4], Spacing: min(spacing, mostSpacing)}
}

// IsHub reports a sender that ought to feed many guests.
func (s *Status) IsHub() bool { return s.HasGuests && s.Share > HubShare }

func (m *Machine) isHub() bool { return m.HasGuests && m.tuning.Share > HubShare }

// usualUplink returns the part of a hub's uplink that two copies of the stream have, and all of any other relay's.
func (s *Status) usualUplink() int {
	if !s.HasGuests {
		return s.Capacity
	}
	const twoCopies = 2 * 100 * Lanes
	return int(float64(s.Capacity) * twoCopies / float64(twoCopies+max(s.Load-HubShare, 0)))
}

// weightedMedian returns the first of some sorted values that brings their sum to half of the total.
func weightedMedian(sorted []int) int {
	rest := 0
	for _, value := range sorted {
		rest += value
	}
	for ; rest > 2*sorted[0]; sorted = sorted[1:] {
		rest -= 2 * sorted[0]
	}
	return sorted[0]
}

// NoteHostDelay reports how long after its time a timer of the driver's got a processor.
// Sources hear at once of a wait that has doubled, since only their longer blocks can shorten it.
func (m *Machine) NoteHostDelay(delay time.Duration) {
	copy(m.hostDelays[:], m.hostDelays[1:])
	m.hostDelays[hostSamples-1] = delay
	usual := m.hostDelay()
	if usual <= shortHost/2 || float64(usual) <= 2*m.toldHostDelay.now(m.Now) {
		return
	}
	m.toldHostDelay.raise(m.Now, float64(usual))
	for _, p := range m.Peers {
		if p.Source {
			m.tell(p)
		}
	}
}

func (m *Machine) hostDelay() time.Duration {
	delays := m.hostDelays
	slices.Sort(delays[:])
	return delays[hostSamples/2]
}
