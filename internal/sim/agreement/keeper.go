package agreement

// A core's part in motions and snapshots, as package snapshot plays it. The bytes are real
// files on the core's disk, but go from core to core after a delay, and not through the network.

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/snapshot"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/trim"
)

// slowestAnswer is how many beats it may take a core to say that it holds a snapshot.
const slowestAnswer = 8

// keeper is part of a process.
type keeper struct {
	seq      *sequencer.Sequencer
	proposer facts.Proposer
	shelf    snapshot.Shelf
	// stored is the facts that the log holds, and unstored what waits for it, in order.
	stored   facts.Docket
	unstored []unstored
	// undecided counts the motions that have not been acted on.
	undecided int
	// sweeping and retaining say that such a motion is among those.
	sweeping, retaining bool
	follower            *trim.Follower
}

type unstored struct {
	block  uint64
	docket facts.Docket
	then   func()
}

func (p *process) startKeeper(seq *sequencer.Sequencer) {
	p.keeper = keeper{seq: seq, stored: seq.Docket(), follower: trim.NewFollower(p.log)}
	if p.w.lines == nil {
		return
	}
	p.w.lines.docket(p.id, p.stored)
	p.node.AwaitSnapshots(p.lacks)
	for _, s := range p.log.FoundSnapshots() {
		p.shelf.Hold(s, 0)
		p.shelf.SetGood(s, true)
	}
}

// decide proposes a motion, and tells its verdict once the log holds that.
func (p *process) decide(m facts.Motion, then func(error)) {
	p.do(func() {
		p.undecided++
		if err := p.proposer.Propose(p.w.rng.Uint64()|1, m, func(verdict error) {
			p.w.tracef("core %d's %T%+v ends with %v", p.id, m, m, verdict)
			p.whenStored(func() { p.undecided--; then(verdict) })
		}); err != nil {
			p.w.fail(NoFailure, "core %d cannot propose: %v", p.id, err)
		}
	})
}

func (p *process) whenStored(then func()) {
	p.unstored = append(p.unstored, unstored{p.seq.Last().Number, p.seq.Docket(), then})
}

func (p *process) submitMotions(now time.Duration) {
	for p.proposer.Waiting() {
		if room, _ := p.node.Room(now, sequencer.MaxSlotBytes); room == 0 {
			return
		}
		p.node.Submit(now, p.proposer.Take(p.seq.Docket()))
	}
}

// settleMotions follows a poll.
func (p *process) settleMotions(abandoned bool) {
	known := p.stored
	if len(p.unstored) > 0 {
		known = p.unstored[len(p.unstored)-1].docket
	}
	docket := p.seq.Docket()
	p.w.check.deletedBefore = max(p.w.check.deletedBefore, docket.State.DeletedBefore())
	if p.w.reseated(docket.State.Cores); docket.Count != known.Count && p.w.lines != nil {
		p.w.lines.docket(p.id, docket)
		p.whenStored(func() {})
	}
	p.proposer.Settle(docket, abandoned)
	for len(p.unstored) > 0 && p.unstored[0].block <= p.log.Last().Number {
		next := p.unstored[0]
		p.stored, p.unstored = next.docket, p.unstored[1:]
		next.then()
	}
}

// hold stores a snapshot's bytes, and reports whether it could. While the faults last it
// waits for no publisher, as if all were slow, so that sweeps keep crossing them.
func (p *process) hold(s stream.Snapshot) bool {
	var until time.Duration
	if !p.w.faulty {
		until = p.w.Now() + 2*slowestAnswer*p.w.shape.beat
	}
	if p.shelf.Hold(s, until) {
		return true
	}
	_, err := p.log.WriteSnapshot(s.Index, bytes.NewReader(p.w.lines.states[s.Hash]), func(int64) int64 { return 0 }, func(stream.Snapshot) error { return nil })
	p.shelf.SetGood(s, err == nil)
	return p.tolerate(err)
}

// tolerate reports success. A full disk costs only the snapshot, and any other failure the process.
func (p *process) tolerate(err error) bool { return !errors.Is(err, syscall.ENOSPC) && p.disk.try(err) }

// publish has a majority hold a snapshot, and then proposes it.
func (p *process) publish(s stream.Snapshot) {
	w, motion := p.w, facts.Publish{Snapshot: facts.Snapshot{Snapshot: s}, Sweeps: p.stored.State.SweepsOf(s), Kept: true}
	missing, unnamed := w.majority(), s
	unnamed.Application = ""
	w.lines.needed[unnamed] = min(cmp.Or(w.lines.needed[unnamed], missing), missing)
	answer := func() {
		if missing--; missing == 0 {
			motion.Snapshot.Branch = w.check.branchAt(s.Index)
			p.decide(motion, func(verdict error) {
				if refused, ok := errors.AsType[*facts.RefusedError](verdict); ok && refused.Refusal == facts.Swept {
					p.do(func() { p.publish(s) })
				} else if verdict == nil {
					w.lines.acknowledged(p.id, s)
				}
			})
		}
	}
	for _, c := range w.cores {
		w.After(w.upTo(w.shape.beat), func() {
			if peer := c.process; peer != nil {
				peer.do(func() {
					if peer.hold(s) {
						w.After(pick(w.rng, 0, 0, w.upTo(w.shape.beat), w.upTo(slowestAnswer*w.shape.beat)), func() { peer.onceStored(s.Index, slowestAnswer, answer) })
					}
				})
			}
		})
	}
}

// onceStored calls then if the log has a command within some beats.
func (p *process) onceStored(index uint64, beats int, then func()) {
	if index < p.log.Last().NextIndex() {
		then()
	} else if beats > 0 {
		p.w.After(p.w.shape.beat, func() { p.onceStored(index, beats-1, then) })
	}
}

// lacks reports whether the core could fetch a snapshot from another.
func (p *process) lacks(s facts.Snapshot) bool {
	return !p.shelf.Has(s.Snapshot) && !all(p.w.cores, func(c *core) bool { return c.process == nil || !c.process.shelf.Has(s.Snapshot) })
}

func (p *process) lacking() []facts.Snapshot {
	return slices.DeleteFunc(p.stored.State.Snapshots(), func(s facts.Snapshot) bool { return !p.lacks(s) })
}

// doChores fetches, sweeps and trims.
func (p *process) doChores() {
	for _, s := range p.lacking() {
		if p.hold(s.Snapshot); !p.alive() {
			return
		}
	}
	if unwanted := p.shelf.Unwanted(p.w.Now(), p.stored.State.Snapshots()); len(unwanted) > 0 && !p.sweeping {
		p.sweeping = true
		p.decide(unwanted.Motion(), func(verdict error) {
			if p.sweeping = false; verdict == nil {
				p.w.After(p.w.dawdle(slowestAnswer*p.w.shape.beat), func() { p.do(func() { p.sweep(unwanted) }) })
			}
		})
	}
	p.retain()
}

// dawdle returns how long a chore waits between two steps, so that others cross it while the faults last.
func (w *world) dawdle(most time.Duration) time.Duration {
	if !w.faulty {
		return 0
	}
	return w.upTo(most)
}

func (p *process) sweep(unwanted snapshot.Unwanted) {
	gone := p.shelf.Sweep(unwanted, p.stored.State.Snapshots())
	slices.SortFunc(gone, func(a, b stream.Snapshot) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	for _, s := range gone {
		if !p.tolerate(p.log.RemoveSnapshot(s)) {
			break
		}
	}
	p.w.lines.durable()
}
