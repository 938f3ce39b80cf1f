package gossip

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
)

// Counters only ever rise.
type Counters struct {
	// BytesIn counts the pieces taken in, and DuplicateBytes those among them
	// that the node had no use for.
	BytesIn, DuplicateBytes uint64
	// BytesOut counts the pieces queued for sending.
	BytesOut uint64
	// PullsSent and PullsTaken count requests for advertised pieces.
	PullsSent, PullsTaken uint64
	// Switches counts the times that a lane went from one parent to another.
	Switches uint64
	// Misbehaviors counts neighbors dropped for sending something invalid.
	Misbehaviors uint64
}

// NeighborReport describes one neighbor.
type NeighborReport struct {
	Conn    Conn
	Address string
	Source  bool
	// PushesLanes are the lanes that it pushes to this node, and TakesLanes
	// those that this node pushes to it.
	PushesLanes, TakesLanes []int
	RoundTrip               time.Duration
	UnackedBytes            int
}

// Decision records why a node changed its mind.
type Decision struct {
	At   time.Duration
	What string
	Why  string
}

// Report is a node's account of itself.
type Report struct {
	Counters
	// Connected says that every lane of some track is fed.
	Connected bool
	HeldBytes int
	// Shortage is what has long kept the node from serving more receivers.
	Shortage  Shortage
	Neighbors []NeighborReport
	Readings  []estimate.Reading
	// Decisions are the latest few, oldest first.
	Decisions []Decision
}

const maxDecisions = 16

func (m *Machine) decide(what, why string) {
	if len(m.decisions) == maxDecisions {
		m.decisions = slices.Delete(m.decisions, 0, 1)
	}
	m.decisions = append(m.decisions, Decision{At: m.wall, What: what, Why: why})
}

// Counters returns the counters. It is cheap.
func (m *Machine) Counters() Counters { return m.counters }

// Report explains the node's state.
func (m *Machine) Report(now time.Duration) Report {
	m.begin(now)
	report := Report{
		Counters: m.counters, HeldBytes: m.cache.bytes, Readings: m.policy.Readings(&m.View), Decisions: slices.Clone(m.decisions),
		Shortage: m.lastingShortage(), Connected: slices.ContainsFunc(m.offers(maxTracks), Offer.fed),
	}
	for _, p := range m.Peers {
		n := NeighborReport{Conn: p.conn, Address: p.Address, Source: p.Source, RoundTrip: p.RoundTrips.Mean(), UnackedBytes: p.UnackedBytes}
		for number := range Lanes {
			// Only the foremost track counts, so that the lanes of all nodes make up trees.
			if len(m.tracks) > 0 && m.tracks[0].lanes[number].parent != nil && m.tracks[0].lanes[number].parent.peer == p {
				n.PushesLanes = append(n.PushesLanes, number)
			}
			if p.takes(number) {
				n.TakesLanes = append(n.TakesLanes, number)
			}
		}
		report.Neighbors = append(report.Neighbors, n)
	}
	return report
}
