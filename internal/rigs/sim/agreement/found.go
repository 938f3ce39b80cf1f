package agreement

// The operator who founds histories. Each run of it may be interrupted at any point.

import (
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/server/steward"
	"tidewater.example/tidewater/internal/stream"
)

// operator has the authority's record.
type operator struct {
	past record.Past
	rank uint64
	busy bool
}

// found has the operator try again and again, until no core waits.
func (w *world) found() {
	if !w.operator.busy {
		w.operator.busy = true
		w.After(0, w.foundOnce)
	}
}

func (w *world) foundOnce() {
	waits := func(c *core) bool { return !c.gone && c.process != nil && c.process.node.Bootstrap().Waits() }
	w.operator.busy = slices.ContainsFunc(w.cores, waits) || len(w.check.blocks) == 0
	if !w.operator.busy {
		return
	}
	w.After(w.shape.beat, w.foundOnce)
	var offers []record.Offer
	var met []*process
	for _, c := range w.cores {
		if p := c.process; p != nil && p.pauses == 0 && !c.gone {
			offer := p.node.Offer(stream.TimeOf(w.drawnAt))
			offer.Name = w.list().Seats[c.id].Name
			steward.SeatsOf(p.node, p.configured()).Complete(&offer)
			offers, met = append(offers, offer), append(met, p)
		}
	}
	next, err := w.operator.past.Next(offers, w.operator.rank)
	if err != nil {
		return
	}
	if next.Manifest.Rank > w.operator.rank {
		w.tracef("the authority signs epoch %d", next.Epoch.Number)
		w.operator.past, w.operator.rank = w.operator.past.With(next), next.Manifest.Rank
	}
	for _, p := range met {
		if !w.faulty || w.chance(0.5) {
			p.do(func() { p.node.Pledge(next) })
		}
	}
}
