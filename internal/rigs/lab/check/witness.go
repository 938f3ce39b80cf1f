package check

import (
	"slices"
	"time"
)

// Witness has the figures without the pairs that a machine's own stall may have held up:
// those whose 2 s touch a second in which it was out of touch for longer than liveLag.
// It changes nothing in what is owed.
type Witness struct {
	// RuledOutS counts those seconds over all machines, and RuledOutPairs those pairs.
	RuledOutS     int    `json:"ruled_out_s"`
	RuledOutPairs uint64 `json:"ruled_out_pairs"`
	EndToEndMs    Waits  `json:"end_to_end_ms"`
	DeliveryMs    Waits  `json:"delivery_ms"`
	LatePairs     uint64 `json:"late_pairs"`
}

// NoteStall records that the machine has been out of touch for so long, up to a time
// that counts from Start.
func (h *Host) NoteStall(until, length time.Duration) {
	for second := int(max(until-length, 0) / time.Second); time.Duration(second)*time.Second <= until; second++ {
		h.Stalls = append(h.Stalls, make([]time.Duration, max(second+1-len(h.Stalls), 0))...)
		h.Stalls[second] = max(h.Stalls[second], length)
	}
}

// stalls returns those of the seconds in which a timed pair can be on its way.
func (c *checker) stalls(h *Host) []time.Duration {
	return h.Stalls[:min(len(h.Stalls), int((c.scenario.Duration+promise+time.Second-1)/time.Second))]
}

func (c *checker) ruledOut(h *Host) (seconds []int) {
	for second, stall := range c.stalls(h) {
		if stall > liveLag {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func (c *checker) ruledOutSpans(h *Host) (all spans) {
	for _, second := range c.ruledOut(h) {
		all = append(all, span{time.Duration(second) * time.Second, time.Duration(second+1) * time.Second})
	}
	return all
}

func (c *checker) longestStall(h *Host) time.Duration {
	return slices.Max(append([]time.Duration{0}, c.stalls(h)...))
}

// timeWitnessed counts a pair of a receiver that has seconds ruled out, unless it touches one.
func (t *pairTimer) timeWitnessed(e *entry, delivered time.Duration) {
	if t.stalled.touch(e.commit, e.commit+promise) {
		return
	}
	if t.witnessed.delivery.add(delivered-e.commit, 1); delivered-e.commit > promise {
		t.witnessedLate++
	}
	if e.timed {
		t.witnessed.endToEnd.add(delivered-e.due, 1)
	}
}

// addWitnessed adds a receiver's pairs.
func (c *checker) addWitnessed(t *pairTimer) {
	waits, late := &t.own, t.late
	if len(t.stalled) > 0 {
		waits, late = &t.witnessed, t.witnessedLate
	}
	c.witnessed.endToEnd.merge(&waits.endToEnd)
	c.witnessed.delivery.merge(&waits.delivery)
	c.result.Witness.LatePairs += late
}

func (c *checker) sumWitness() {
	w := &c.result.Witness
	w.EndToEndMs, w.DeliveryMs = c.witnessed.endToEnd.waits(), c.witnessed.delivery.waits()
	w.RuledOutPairs = c.result.Detail.OwedPairs - c.witnessed.delivery.total()
	for _, m := range c.result.Detail.Machines {
		w.RuledOutS += len(m.RuledOutS)
	}
}
