package hosts

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A machine that used this much of its share is taken to want more.
	fullShare = 0.9
	// What passed above a cap is taken off it again over about repayTime. The cap
	// never falls below half, and no more is owed than it carries in maxDebt.
	repayTime = 500 * time.Millisecond
	maxDebt   = 2 * time.Second
)

// Use is what one machine lately did on one direction of a link.
type Use struct {
	Mbit float64 `json:"mbit,omitzero"`
	// Connections is how many had bytes waiting, on average while any had.
	Connections float64 `json:"connections,omitzero"`
	// Full is set if the machine's share held it back.
	Full bool `json:"full,omitzero"`
}

// Share is one machine's part of a cap that several machines are under. Together
// they act as one link that serves its busy connections evenly.
type Share struct {
	mbit float64
	// debt is the megabits that all machines together have sent above the cap.
	debt float64
}

// Measure returns the use to show to the others, given this machine's rate and
// the average number of its connections that had bytes waiting.
func (s *Share) Measure(mbit, waiting float64) Use {
	if s.mbit == 0 || mbit == 0 {
		return Use{Mbit: mbit}
	}
	busy := min(mbit/s.mbit, 1)
	return Use{Mbit: math.Round(100*mbit) / 100, Connections: math.Round(10*waiting/busy) / 10, Full: busy >= fullShare}
}

// Update returns the rate at which this machine may now send: what its connections
// would get if they all wanted more, and the others went on as in the last step.
//
// Machines that begin in the same step do not know of each other, and pass the cap
// together. They pay that back in the next steps.
func (s *Share) Update(limit float64, own Use, others []Use, step time.Duration) float64 {
	total, weights := own.Mbit, own.weight()
	for _, u := range others {
		total, weights = total+u.Mbit, weights+u.weight()
	}
	s.debt = min(max(s.debt+(total-limit)*step.Seconds(), 0), limit*maxDebt.Seconds())
	left := max(limit-s.debt/repayTime.Seconds(), limit/2)
	for _, u := range slices.SortedFunc(slices.Values(others), func(a, b Use) int { return cmp.Compare(a.want(), b.want()) }) {
		if u.want() < left/weights {
			left, weights = left-u.Mbit, weights-u.weight()
		}
	}
	s.mbit = left * own.weight() / weights
	return s.mbit
}

func (u Use) weight() float64 { return max(u.Connections, 1) }

// want returns the rate for each connection that would satisfy the machine.
func (u Use) want() float64 {
	if u.Full {
		return math.Inf(1)
	}
	return u.Mbit / u.weight()
}
