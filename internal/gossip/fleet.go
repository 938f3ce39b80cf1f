package gossip

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip/membership"
)

const (
	// A relay's host counts once more for each loadPerCount of its load, and mostCounts times at most.
	loadPerCount, mostCounts = 200, 9
	// HubShare is the share or load, in hundredths of a lane, above which a receiver is a hub.
	HubShare = 100 * 8 * Lanes
	// mostSpacing bounds what one receiver's word can add to everybody's wait.
	mostSpacing = 20 * time.Millisecond
)

// Fleet is what a node's neighbors, sources apart, say of themselves, which is zero without any, and OwnDelay.
type Fleet struct {
	// Uplink is what the median piece leaves on, in bytes a second, since each relays as much as it can carry.
	// Guests count only if there are no others. Hardly a piece leaves on their lines, however many they are.
	Uplink int
	// HostDelay is the wait for a processor that a quarter of them have at least. Those that relay
	// count more often, since more pieces wait there.
	HostDelay time.Duration
	// Spacing is the longest that one of them, or the node itself, needs between blocks to pass each to all its children.
	Spacing time.Duration
	// OwnDelay is the node's own wait for a processor.
	OwnDelay time.Duration
}

// Fleet returns the node's sample of the receivers.
func (m *Machine) Fleet() Fleet {
	var uplinks, guests []int
	var delays []time.Duration
	spacing := m.tuning.Spacing
	for _, p := range m.Peers {
		if !p.Source && p.statusAt > 0 {
			spacing = max(spacing, p.Status.Spacing)
			if p.Reach == membership.Unreachable {
				guests = append(guests, p.Status.usualUplink())
			} else {
				uplinks = append(uplinks, p.Status.usualUplink())
			}
			for range min(1+p.Status.Load/loadPerCount, mostCounts) {
				delays = append(delays, p.Status.HostDelay)
			}
		}
	}
	if len(uplinks) == 0 {
		uplinks = guests
	}
	if len(uplinks) == 0 {
		return Fleet{OwnDelay: m.hostDelay()}
	}
	slices.Sort(uplinks)
	slices.Sort(delays)
	return Fleet{
		Uplink: weightedMedian(uplinks), HostDelay: delays[len(delays)*3/4], Spacing: min(spacing, mostSpacing),
		OwnDelay: m.hostDelay(),
	}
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
