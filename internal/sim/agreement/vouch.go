package agreement

// An operator who vouches for a majority of the disks: for current ones, and by mistake for old copies.

import (
	"slices"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
)

// blackoutWithVouching cuts all power under load, just after a core has cut a block. Some cores come back only while
// or after the others go on. If the operator starts the vouched ones in turn, the rest must lose nothing.
func (w *world) blackoutWithVouching() {
	w.loaded = true
	for cut := len(w.check.blocks) + w.rng.IntN(4); len(w.check.blocks) <= cut; {
		w.RunUntil(w.Now() + w.shape.beat/10)
	}
	w.RunUntil(w.Now() + w.upTo(pick(w.rng, 0, maxSyncLatency, w.shape.beat)))
	cores, few, inTurn := w.some(w.victim(), len(w.cores)), len(w.cores)-w.majority(), w.chance(0.5)
	away := cores[:w.rng.IntN(few+1)]
	for i, c := range cores {
		w.tracef("core %d loses power", c.id)
		c.gone, c.givenUp = i < len(away), i < len(away) || i < few && !inTurn
		c.disk.cutPower()
	}
	w.vouchFor(cores[few:])
	for i, c := range cores[len(away):] {
		if inTurn && len(away)+i == len(cores)-1 {
			w.RunUntil(w.Now() + stream.Promise)
		}
		if c.start(); !c.givenUp {
			w.check.vouchedBlocks = max(w.check.vouchedBlocks, c.process.log.Last().Number)
		}
	}
	if w.chance(0.5) {
		w.settle()
	}
	for _, c := range away {
		w.RunUntil(w.Now() + w.upTo(2*maxSyncLatency+2*w.shape.beat))
		c.gone = false
		c.start()
	}
	w.settle()
}

// vouchForCopies vouches for a majority. The other cores may come late, and a blackout may follow.
func (w *world) vouchForCopies() {
	cores := w.some(pick(w.rng, w.cores...), len(w.cores))
	w.vouchFor(cores[:w.majority()])
	for _, c := range cores[w.majority():] {
		c.gone, c.givenUp = true, true
		w.After(pick(w.rng, 0, w.upTo(12*w.shape.beat), w.lasting()), func() {
			c.gone = false
			c.start()
		})
	}
	if w.chance(0.3) {
		w.After(w.upTo(12*w.shape.beat), func() {
			for _, c := range cores {
				w.tracef("core %d loses power", c.id)
				c.disk.cutPower()
				w.After(w.upTo(4*w.shape.beat), c.start)
			}
		})
	}
}

func (w *world) vouchFor(cores []*core) {
	w.result.Vouchings++
	for _, c := range cores {
		w.tracef("core %d is vouched for", c.id)
		c.disk.fs.SetHook(nil)
		if err := store.VouchWith(c.disk.config, stream.DrawEpoch(w.drawnAt, w.rng.Uint64())); err != nil {
			w.fail(NoFailure, "core %d cannot be vouched for: %v", c.id, err)
		}
	}
}

// answerable leaves out the blocks of a core that was given up. Until it has recovered, they may be of the history that the others replace.
func (p *process) answerable(e paxos.Effects) paxos.Effects {
	if p.givenUp {
		e.Blocks, e.Records = nil, nil
	}
	return e
}

// stops takes the error of a core whose last blocks the others have decided anew. The operator empties its disk.
func (p *process) stops(err error) {
	w := p.w
	if !p.givenUp && !p.returnsRenamed() {
		w.fail(OneOrder, "core %d: %v", p.id, err)
	}
	w.tracef("core %d stops, and is emptied: %v", p.id, err)
	w.result.Stopped++
	p.disk.cutPower()
	p.disk.bad, p.givenUp = true, false
	p.disk.fs.Replace(dataDir, nil)
	w.After(w.shape.beat, p.start)
}

// returnsRenamed reports whether an old disk is back whose last block a blackout has moved to another branch, as allowRenaming has judged.
func (p *process) returnsRenamed() bool {
	last, blocks := p.seq.Last(), p.w.check.blocks
	return p.disk.bad && last.Number > 0 && last.Number <= uint64(len(blocks)) && blocks[last.Number-1].Branch.Replaces(last)
}

// allowRenamingByVouch is allowRenaming for a block that only cores which were away can have stored.
func (k *checker) allowRenamingByVouch(first *stream.Block, b stream.Block) {
	if b.Number > k.vouchedBlocks {
		first.Branch = b.Branch
		k.w.result.Renamed++
	}
}

func (w *world) anyRunning() *process {
	return w.cores[slices.IndexFunc(w.cores, func(c *core) bool { return c.process != nil })].process
}
