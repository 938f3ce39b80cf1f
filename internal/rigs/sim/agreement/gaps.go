package agreement

// Runs in which cores vote past gaps, and keep those open while other faults strike.

import (
	"context"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// longSilence is more than any core waits for another that may have what it lacks.
const longSilence = 6 * stream.DeliveryDeadline

// gapShape is part of a shape. It is zero unless the run is in the latest format, in which gaps may be passed.
type gapShape struct {
	latest bool
	// eager has every core pass whatever it can, and long draws faults of longSilence and more.
	eager, long bool
	parkBytes   int
}

// drawGaps turns a third of the runs into ones with gaps.
func (w *world) drawGaps() {
	if !w.options.Gaps && w.options.Seed%3 != 0 {
		return
	}
	s := &w.shape
	s.gapShape = gapShape{latest: true, eager: w.chance(0.6), long: w.chance(0.15), parkBytes: pick(w.rng, 1, 1, 1<<10, 8<<10, 0)}
	s.cores, s.beat = max(s.cores, 3), min(s.beat, w.between(2*time.Millisecond, 60*time.Millisecond))
	s.faultsFor += 2 * time.Second
	if s.long {
		s.faultsFor += 2 * longSilence
	}
}

// gapFaults returns the kinds that such a run adds to some others.
func (w *world) gapFaults(others int) []func() {
	if !w.shape.latest {
		return nil
	}
	return slices.Repeat([]func(){w.openGaps, w.openGaps, w.starve}, 1+others/10)
}

// finalize has a process ask for the latest format, until that is in force.
func (p *process) finalize() {
	if !p.w.shape.latest && p.w.racing == nil {
		return
	}
	p.tasks.Go(func() {
		for ctx := context.Background(); p.seq.Format() < stream.Format7; {
			_ = p.steward.Decide(ctx, metadata.Finalize{Format: stream.Format7}) // The loop looks at the result.
			if p.tasks.Sleep(ctx, stream.DeliveryDeadline/20) != nil {
				return
			}
		}
	})
}

// lastingLong is lasting, or at times a long silence.
func (w *world) lastingLong() time.Duration {
	if w.shape.long && w.chance(0.4) {
		return longSilence + w.upTo(longSilence/2)
	}
	return 8*w.shape.beat + w.lasting()
}

func (w *world) starve() { w.holdBacklog(pick(w.rng, w.cores...), w.lastingLong()) }

// holdBacklog lets nothing reach a core that would close a gap.
func (w *world) holdBacklog(c *core, lasting time.Duration) {
	w.tracef("core %d gets no backlog for %v", c.id, lasting)
	c.starved++
	w.undoAfter(lasting, func() { c.starved-- })
}

// withheld reports whether a message is part of a backlog that is held.
func (p *process) withheld(m paxos.Message) bool {
	if p.starved == 0 {
		return false
	}
	switch me := p.node.View().Me(); m := m.(type) {
	case paxos.Block, paxos.BlockPiece, paxos.Base:
		return true
	case paxos.Slots:
		return !me.Gapped() || m.Values[0].Slot <= me.Passed
	default:
		return false
	}
}

// openGaps has a minority away, each core for its own time. When they are back, their backlogs are held and so many
// others fall silent that commits need them. Another fault then strikes those that have what the gaps lack.
func (w *world) openGaps() {
	cores := w.some(w.leader(), len(w.cores))
	spare := min(len(cores)-w.majority(), len(cores)/2)
	if spare <= 0 {
		return
	}
	if w.chance(0.3) { // The leader is among the absent or the silent.
		slices.Reverse(cores)
	}
	count := 1 + w.rng.IntN(spare)
	late, rest := cores[len(cores)-count:], cores[:len(cores)-count]
	silent, level := rest[len(rest)-spare:], rest[:len(rest)-spare]
	away, open := w.lastingLong()/2, w.lastingLong()
	for _, c := range late {
		w.soon(pick(w.rng, 0, w.upTo(away)), func() { w.silence(c, away) })
		w.holdBacklog(c, away+2*open)
	}
	if w.chance(0.3) && w.benched == 0 {
		w.bench(late[0], rest, away+w.upTo(open))
	}
	w.soon(away, func() {
		for _, c := range silent {
			w.silence(c, w.lastingLong())
		}
	})
	for range 1 + w.rng.IntN(2) {
		w.soon(away+open/4+w.upTo(open), func() { w.strike(late, level, silent) })
	}
}

// soon runs an event after a while, unless the faults have ended.
func (w *world) soon(wait time.Duration, event func()) {
	w.After(wait, func() {
		if w.faulty {
			event()
		}
	})
}

// silence cuts a core off, or stops it with its disk sound.
func (w *world) silence(c *core, lasting time.Duration) {
	if w.chance(0.5) {
		w.part(paxos.Only(c.id), lasting)
	} else {
		w.takeDown(c, false, lasting)
	}
}

// strike is one fault among cores with gaps, those that are level, and those that have only what the gaps lack.
func (w *world) strike(late, level, silent []*core) {
	each := func(cores []*core, fault func(*core)) func() {
		return func() {
			for _, c := range cores {
				fault(c)
			}
		}
	}
	lose := func(c *core) { w.loseDisk(c, w.lasting()/4) }
	restart := func(c *core) { w.takeDown(c, w.chance(0.3), w.lasting()/8) }
	pick(w.rng,
		each(level, lose), each(level, lose), each(late, lose), each(silent, lose),
		each(level, func(c *core) { w.silence(c, w.lastingLong()) }), each(late, restart), each(level, restart),
		each(late, func(c *core) { c.disk.runLow() }), each(late, func(c *core) { c.disk.fail() }),
		each(late, func(c *core) { c.disk.copy() }),
		func() { each(w.cores, func(c *core) { w.takeDown(c, true, w.lasting()/4) })(); each(level, lose)() },
		w.changeCores, w.changeCores, w.trim, w.rot, w.copyAll, w.replaceSome, w.openGaps,
	)()
}

// unpark reads what the machine has asked for.
func (p *process) unpark(wanted paxos.Unpark) {
	if wanted.Slot == 0 {
		return
	}
	p.w.After(p.disk.syncTime(), func() {
		p.do(func() {
			parked, err := p.log.ReadParked(wanted.Branch, wanted.Slot)
			if err == nil {
				p.w.result.Unparked++
			} else if wanted.Slot > p.log.Last().LastSlot && !p.disk.spoiled && !p.disk.copiedDamage {
				p.w.fail(Durable, "core %d: %v", p.id, err)
			}
			p.node.Unparked(p.now(), parked)
		})
	})
}

// noteParked adds to a disk's contents what its log can read of a gap's parked slots.
func (d *disk) noteParked(log *store.Log, gap record.Gap) {
	for _, s := range gap.Stretches {
		for slot := max(s.From.Slot, log.Last().LastSlot) + 1; slot <= s.To.Slot; slot++ {
			parked, err := log.ReadParked(gap.Branch, slot)
			if err != nil {
				continue
			}
			for _, b := range parked.Batches {
				d.synced([]record.Record{b})
			}
			slot = parked.Last()
		}
	}
}

// noteGap counts a record, and requires that only an old disk gives its parked slots up.
func (d *disk) noteGap(r record.Record) {
	w := d.core.w
	switch r.(type) {
	case record.Gap:
		w.result.Passes++
	case record.Park:
		w.result.Parks++
	case record.Forsake:
		w.result.Forsaken++
		if !d.bad && !w.check.rolledBack {
			w.fail(Durable, "core %d gives up what it has parked on a good disk\n%s", d.core.id, w.describe())
		}
	}
}
