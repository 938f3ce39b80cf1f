package agreement

// Operators who replace a machine by a spare, and former machines that run on or return. Revocations are not
// simulated, so only agreement keeps those out.

import (
	"bytes"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// replace issues a spare for a machine, unless too few disks would be good. Neither is started or stopped.
func (w *world) replace(former *core) (spare *core, ok bool) {
	spare = &core{
		w: w, id: former.id, ticket: former.ticket, clock: clock{rate: 1}, settings: former.settings,
		retention: former.retention, formerRetentions: former.formerRetentions, left: former.left, doomed: former.doomed,
		spare: record.Spare{Ticket: former.ticket, Since: former.spare.Since + uint64(w.Now()) + 1, Address: w.newAddress(former.name())},
	}
	spare.disk = newDisk(spare)
	at := slices.Index(w.machines, former)
	w.machines[at] = spare
	if !spare.disk.mayGoBad() {
		w.machines[at] = former
		return nil, false
	}
	w.tracef("core %d is replaced by a spare", former.id)
	w.result.Spares++
	w.cores = slices.Clone(w.cores)
	w.cores[slices.Index(w.cores, former)] = spare
	w.formers, former.strayShare = append(w.formers, former), pick(w.rng, 0, 0.5)
	spare.disk.copy()
	return spare, true
}

// replaceSome replaces machines that may well run, and may go on with cores that do not hear the spares.
func (w *world) replaceSome() {
	for _, former := range w.some(w.victim(), 1+w.rng.IntN(w.majority())) {
		spare, ok := w.replace(former)
		if !ok {
			return
		}
		if w.chance(0.3) {
			spare.disk.fs.Replace(dataDir, former.disk.fs.Snapshot(dataDir))
			spare.disk.mayLack = former.disk.mayLack || former.disk.spoiled
			spare.disk.copiedDamage = former.disk.copiedDamage || former.disk.spoiled
		}
		if w.chance(0.5) {
			w.takeDown(former, w.chance(0.5), w.lasting())
		}
		w.undoAfter(w.upTo(w.lasting()/4), spare.start)
	}
}

// dialed returns the machine that a process reaches in a place. It finds a spare only once it has heard of it,
// and at times not even then, as if a host name led to both.
func (p *process) dialed(place record.Core) *core {
	holder, known := p.w.holder(p.node.Cores(), place), p.node.Spares()[place]
	for _, c := range p.w.formers {
		if c.id != place || c.ticket != holder.ticket {
			continue
		}
		heard := known.Ticket == c.ticket && known.Since > c.spare.Since
		if !heard || (p.w.faulty && p.w.chance(c.strayShare)) {
			return c
		}
	}
	return holder
}

// showSpare has a spare call one core after another, until it votes.
func (p *process) showSpare() {
	w := p.w
	if p.spare.Since == 0 || !p.alive() || p.standing.recovered {
		return
	}
	called := pick(w.rng, w.cores...).process
	if called != nil && called.id != p.id && w.net.links[p.id][called.id].cuts == 0 {
		called.do(func() {
			if called.node.Cores().Holds(p.id, p.ticket) {
				called.node.LearnSpare(p.id, p.spare)
			}
		})
	}
	w.After(w.upTo(2*w.shape.beat), p.showSpare)
}

// blackoutWithSpares cuts all power under load, just after a core has cut a block. Spares stand in for a minority. The former
// machines have lost power too, or have kept their marks, or were only paused. They return while or after the others go on.
func (w *world) blackoutWithSpares() {
	w.loaded = true
	for cut := len(w.check.blocks) + w.rng.IntN(4); len(w.check.blocks) <= cut; {
		w.RunUntil(w.Now() + w.shape.beat/10)
	}
	w.RunUntil(w.Now() + w.upTo(pick(w.rng, 0, maxSyncLatency, w.shape.beat)))
	var returns []func()
	var spares []*core
	for i, c := range w.some(w.victim(), len(w.cores)) {
		if i < len(w.cores)-w.majority() && (i == 0 || w.chance(0.7)) {
			if spare, ok := w.replace(c); ok {
				returns = append(returns, w.hide(c))
				spares = append(spares, spare)
				w.After(w.upTo(8*w.shape.beat), w.standIn(spare))
				continue
			}
		}
		w.tracef("core %d loses power", c.id)
		c.disk.cutPower()
		w.After(w.upTo(4*w.shape.beat), c.start)
	}
	if w.chance(0.5) {
		w.settle()
	}
	for _, back := range returns {
		w.RunUntil(w.Now() + w.upTo(2*maxSyncLatency+8*w.shape.beat))
		back()
	}
	w.settle()
	if w.options.DeclareLost {
		for _, spare := range spares {
			spare.gone = false
			spare.start()
		}
		w.settle()
	}
	w.tempt()
}

// standIn returns what starts a spare. With Options.DeclareLost that only declares the disk lost, to one core after another.
func (w *world) standIn(spare *core) func() {
	if !w.options.DeclareLost {
		return spare.start
	}
	lost := record.Spare{Ticket: spare.ticket, Since: spare.spare.Since}
	spare.gone = true
	spare.spare.Since++
	var declare func()
	declare = func() {
		if called := pick(w.rng, w.cores...).process; called != nil {
			called.do(func() { called.node.LearnSpare(spare.id, lost) })
		}
		if spare.gone {
			w.After(w.upTo(2*w.shape.beat), declare)
		}
	}
	return declare
}

// hide takes a machine away, and returns what brings it back.
func (w *world) hide(c *core) (back func()) {
	if p := c.process; p != nil && w.chance(0.3) {
		p.pauses++
		return p.resume
	}
	if c.kill(); w.chance(0.3) {
		c.disk.cutPower()
	}
	return c.start
}

// tempt leaves too few cores for a commit, unless the former machines count.
func (w *world) tempt() {
	w.loaded = true
	cores := w.some(w.victim(), len(w.cores))
	slices.SortStableFunc(cores, func(a, b *core) int { return int(min(a.spare.Since, 1)) - int(min(b.spare.Since, 1)) })
	for _, c := range cores[w.majority()-1:] {
		c.kill()
	}
	w.RunUntil(w.Now() + 8*w.shape.beat + 2*w.shape.sendEvery)
	for _, c := range cores {
		c.start()
	}
	w.settle()
}

// sparesForCopies replaces a minority of the copies. Those may start all the same, and a blackout may follow.
func (w *world) sparesForCopies() {
	for _, former := range w.some(pick(w.rng, w.cores...), len(w.cores))[w.majority():] {
		if _, ok := w.replace(former); ok {
			w.After(pick(w.rng, 0, w.upTo(12*w.shape.beat), w.lasting()), former.start)
		}
	}
	if w.chance(0.3) {
		w.After(w.upTo(12*w.shape.beat), func() {
			for _, c := range w.cores {
				w.tracef("core %d loses power", c.id)
				c.disk.cutPower()
				w.After(w.upTo(4*w.shape.beat), c.start)
			}
		})
	}
}

func (c *core) isFormer() bool { return slices.Contains(c.w.formers, c) }

// answerable leaves out the blocks of a former machine that a blackout has since moved to a later branch.
// Among copies it leaves all to checkFormers, since that machine's may be further on in the first history than those that go on.
func (p *process) answerable(e paxos.Effects) paxos.Effects {
	if !p.isFormer() {
		return e
	}
	blocks, cuts := p.w.check.blocks, e.Blocks
	e.Blocks = nil
	if p.w.check.rolledBack {
		for _, cut := range cuts {
			p.w.check.ofFormers = append(p.w.check.ofFormers, cut.Block())
		}
		return e
	}
	for _, cut := range cuts {
		if n := cut.Header.Number; n > uint64(len(blocks)) || blocks[n-1].Branch.Number <= cut.Header.Branch.Number {
			e.Blocks = append(e.Blocks, cut)
		}
	}
	return e
}

// checkFormers requires that each block which a former machine has cut among the copies is of the first
// history or of the second, but for a branch that a blackout has moved it to.
func (w *world) checkFormers(second *checker) {
	for _, b := range second.ofFormers {
		isIn := func(blocks []stream.Block) bool {
			if b.Number > uint64(len(blocks)) {
				return false
			}
			other := blocks[b.Number-1]
			if other.Branch.Number > b.Branch.Number {
				other.Branch = b.Branch
			}
			return other.Header == b.Header && bytes.Equal(other.Body, b.Body)
		}
		if !isIn(w.check.blocks) && !isIn(second.blocks) {
			w.fail(OneOrder, "a former machine has cut the block %+v, which is of neither history", b.Header)
		}
	}
}

// stops takes the error of a machine that is replaced, or whose last blocks the others have decided anew. The operator empties the latter's disk.
func (p *process) stops(err error) {
	w := p.w
	replaced := errors.Is(err, paxos.ErrReplaced) && p.isFormer()
	renamed := errors.Is(err, paxos.ErrDecidedAnew) && (p.isFormer() || p.returnsRenamed())
	if !replaced && !renamed {
		w.fail(OneOrder, "core %d: %v", p.id, err)
	}
	w.tracef("core %d stops: %v", p.id, err)
	w.result.Stopped++
	if p.isFormer() {
		p.kill()
		return
	}
	p.disk.cutPower()
	p.disk.bad = true
	p.disk.fs.Replace(dataDir, nil)
	w.After(w.shape.beat, p.start)
}

// returnsRenamed reports whether an old disk is back whose last block a blackout has moved to another branch, as allowRenaming has judged.
func (p *process) returnsRenamed() bool {
	last, blocks := p.seq.Last(), p.w.check.blocks
	return p.disk.bad && last.Number > 0 && last.Number <= uint64(len(blocks)) && blocks[last.Number-1].Branch.Replaces(last)
}

func (w *world) anyRunning() *process {
	return w.cores[slices.IndexFunc(w.cores, func(c *core) bool { return c.process != nil })].process
}
