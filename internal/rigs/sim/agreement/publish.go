package agreement

// The driver of a snapshot.Publication.

import (
	"cmp"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/storage/snapshot"
	"tidewater.example/tidewater/internal/stream"
)

// publish takes a client's snapshot.
func (p *process) publish(s stream.Snapshot) {
	w := p.w
	p.decide(facts.Barrier{}, func(verdict error) {
		branch := p.log.Last().Branch
		if s.Index < p.log.Last().NextIndex() {
			branch = w.check.branchAt(s.Index)
		}
		next := subscribe.Position{Index: s.Index + 1, Epoch: p.log.Epoch().NumberBefore(branch, s.Index+1)}
		placed, err := snapshot.Place(p.log, next)
		if verdict != nil || err != nil {
			return
		}
		placed.Snapshot = s
		p.soon(func() {
			if p.writeSnapshot(s, w.lines.states[s.Hash]) == nil {
				p.takeStep(snapshot.NewPublication(placed, p.stored()))
			}
		})
	})
}

// soon gives the process an event, outside of any poll.
func (p *process) soon(event func()) { p.w.After(0, func() { p.do(event) }) }

func (p *process) takeStep(publication *snapshot.Publication) {
	s := publication.Motion.Snapshot.Snapshot
	advance := func(result error) {
		done, err := publication.Advance(result, p.stored())
		if !done {
			p.takeStep(publication)
		} else if err == nil {
			p.w.lines.acknowledged(p.id, s)
		}
	}
	if publication.Step == snapshot.Decide {
		p.decide(publication.Motion, advance)
		return
	}
	p.w.askMajority(*publication, func() { p.do(func() { advance(nil) }) })
}

// askMajority has all cores take a step, and calls then if a majority does.
func (w *world) askMajority(asked snapshot.Publication, then func()) {
	missing := w.majority()
	if asked.Step == snapshot.Hold {
		unnamed := asked.Motion.Snapshot.Snapshot
		unnamed.Application = ""
		w.lines.needed[unnamed] = min(cmp.Or(w.lines.needed[unnamed], missing), missing)
	}
	count := func() {
		missing--
		if missing == 0 {
			then()
		}
	}
	answer := func() { w.After(pick(w.rng, 0, 0, w.upTo(w.shape.beat), w.upTo(slowestAnswer*w.shape.beat)), count) }
	for _, c := range w.cores {
		w.After(w.upTo(w.shape.beat), func() {
			if peer := c.process; peer != nil {
				peer.do(func() { peer.serveStep(asked, slowestAnswer, answer) })
			}
		})
	}
}

// serveStep answers if the core can take a step within some beats.
func (p *process) serveStep(asked snapshot.Publication, beats int, answer func()) {
	s := asked.Motion.Snapshot.Snapshot
	needsBytes := asked.Step == snapshot.Hold || (asked.Step == snapshot.Keep && p.inventory.Counts(s))
	if needsBytes && p.hold(s) != nil {
		return
	}
	if p.stored().Count >= asked.Motions {
		answer()
	} else if beats > 0 {
		p.w.After(p.w.shape.beat, func() { p.do(func() { p.serveStep(asked, beats-1, answer) }) })
	}
}
