package agreement

// The cores' retentions, operators' trims, and the rules for what a core may give up.

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/server/snapshot"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Retentions says what deletes commands in a run, besides an operator's trims.
type Retentions string

// The kinds of run. With the zero one, the seed picks among them.
const (
	// None is the product's default.
	None Retentions = "none"
	// Measured gives the cores sizes and ages, which an operator changes now and then.
	Measured Retentions = "measured"
	// Uneven also has cores trim their logs alone, as they did up to format 4.
	Uneven Retentions = "uneven"
)

var retentions = []metadata.Retention{
	{Bytes: 1}, {Bytes: 2 << 10}, {Age: time.Second}, {Bytes: 1, Age: time.Hour}, {Bytes: 32 << 10},
	{Age: 8 * time.Second}, {Bytes: 8 << 10, Age: 3 * time.Second}, {Age: time.Hour}, {},
}

func (o Options) retentions() Retentions {
	switch o.Retentions {
	case "":
		return []Retentions{Measured, Uneven, Measured, Uneven, None}[o.Seed%5]
	case None, Measured, Uneven:
		return o.Retentions
	default:
		panic("unknown retentions: " + o.Retentions)
	}
}

// retentionOf gives all cores the same in one run of two. A second history keeps all, to be compared with the first.
func (w *world) retentionOf(id record.Core) metadata.Retention {
	if w.options.retentions() == None || w.check.rolledBack {
		return metadata.Retention{}
	}
	choice := w.options.Seed/2 + w.options.Seed%2*uint64(id)
	return retentions[choice%uint64(len(retentions))]
}

// trim is the fault that moves the start of logs: an operator trims or changes a retention, or some cores trim alone.
func (w *world) trim() {
	before, kind := pick(w.rng, w.check.highestIndex+1, w.rng.Uint64N(w.check.highestIndex+1)), w.options.retentions()
	cores := w.some(w.victim(), pick(w.rng, 1, len(w.cores)))
	switch p := cores[0].process; {
	case kind == Uneven:
		for _, c := range cores {
			c.trimAlone(before)
		}
	case kind == Measured && w.chance(0.3):
		c := cores[0]
		c.formerRetentions = append(c.formerRetentions, c.retention)
		c.retention = pick(w.rng, retentions...)
		w.tracef("core %d gets the retention %+v", c.id, c.retention)
		w.takeDown(c, false, w.lasting()/4)
	case p != nil:
		p.askTrim(before)
	}
}

func (c *core) trimAlone(before uint64) {
	p := c.process
	if p == nil {
		return
	}
	c.w.tracef("core %d trims before %d", c.id, before)
	p.do(func() {
		err := p.log.Trim(before)
		c.w.check.trimmedAloneBefore = max(c.w.check.trimmedAloneBefore, p.log.Oldest().Number)
		if !errors.Is(err, store.ErrDamaged) && p.disk.try(err) {
			p.reportDisk()
		}
	})
}

// askTrim is an operator's call. Half of them go straight to agreement, which must hold by itself.
func (p *process) askTrim(before uint64) {
	metaChange := metadata.Trim{Before: before}
	if p.w.chance(0.5) {
		p.decide(metaChange)
		return
	}
	p.call(metaChange, func(ctx context.Context) error {
		_, err := p.steward.Keeper.Trim(ctx, before, false)
		return err
	})
}

// evenOut makes an operator's trim, if the logs of a mended cluster begin apart and a core that is to leave
// has come to hold the last copy of some commands. Its removal waits for that.
func (p *process) evenOut() {
	w, latest := p.w, uint64(0)
	for _, c := range w.cores {
		if c.process != nil {
			latest = max(latest, c.process.log.Oldest().FirstIndex)
		}
	}
	if w.faulty || p.calls > 0 || w.options.retentions() != Uneven || !slices.ContainsFunc(w.cores, (*core).leavesWithLastCopy) ||
		latest <= max(p.stored().State.DeletedBefore(), 1) {
		return
	}
	w.lines.givenUpBefore = max(w.lines.givenUpBefore, latest)
	p.decide(metadata.Trim{Before: latest, PastSnapshot: true})
}

// leavesWithLastCopy reports whether a core is to leave, and has a command that nobody gave up and no other running member has.
func (c *core) leavesWithLastCopy() bool {
	w := c.w
	if c.process == nil || !w.list().Seats[c.id].Leaving {
		return false
	}
	for index := max(w.check.deletedBefore, 1); index <= w.check.highestIndex; index++ {
		shares := func(other *core) bool { return other != c && other.process != nil && other.process.keeps(index) }
		if c.process.keeps(index) && !slices.ContainsFunc(w.membersOf(w.list()), shares) {
			return true
		}
	}
	return false
}

// keeps reports whether an index is in the core's log, or will be, or is in the one that it has set aside.
func (p *process) keeps(index uint64) bool {
	d := p.node.View().Me().Disk
	return index >= d.Oldest || (d.Aside.First <= index && index < d.Aside.Next)
}

// retained reports whether the log has followed the trim point, and no step is due.
func (p *process) retained() bool {
	plan, err := retention.Take(p.node).Plan(p.log, p.stored().State, snapshot.Floor(p.w.obtainable))
	oldest, findErr := p.log.OldestAfterTrim(p.stored().State.DeletedBefore())
	return err == nil && plan.MetaChange == nil && (findErr != nil || oldest.FirstIndex == p.log.Oldest().FirstIndex)
}

// checkRebases is for records that are about to be written. A log must outlive a checkpoint if it has commands
// that nobody gave up, and that can only be where logs begin apart.
func (p *process) checkRebases(records []record.Record) {
	last := p.log.Last()
	for _, r := range records {
		switch r := r.(type) {
		case record.Block:
			last = r.Header
		case record.Rebase:
			p.disk.mayLack = true
			p.w.tracef("core %d takes a checkpoint of block %d, and is to keep those after %d", p.id, r.Header.Number, r.Gone())
			if first := max(r.Gone(), last.Number) + 1; first <= r.Header.Number {
				p.disk.skipped = p.disk.skipped.With(record.Hole{First: first, Next: r.Header.Number + 1})
			}
			next, deleted := last.NextIndex(), max(p.w.check.deletedBefore, 1)
			if next > deleted && (!r.Keep || p.w.options.retentions() != Uneven) {
				p.w.fail(Durable, "core %d gives up the indexes %d to %d for a checkpoint", p.id, deleted, next-1)
			}
			if r.Gone() <= last.Number && !p.w.nowhere(last.Number+1) {
				p.w.fail(Durable, "core %d leaps over block %d, which another has", p.id, last.Number+1)
			}
			last = r.Header
		}
	}
}

// checkOldest requires that a log, as readers get it, begins no later than what was given up.
func (p *process) checkOldest() {
	p.trimPoint.Note(p.node.View())
	oldest := max(p.log.Oldest().FirstIndex, p.trimPoint.Oldest(p.log).FirstIndex)
	deleted := max(p.w.check.deletedBefore, 1)
	if oldest > deleted && p.w.options.retentions() != Uneven {
		p.w.fail(Durable, "core %d's log begins at %d, and only the indexes before %d were given up", p.id, oldest, deleted)
	}
}

// checkExpiry takes metadata, and later ones. What the retention has taken between them, each
// core that was a member throughout must have been set to give up, at some time.
func (w *world) checkExpiry(was, is metadata.State) {
	if is.ExpiredBefore <= max(was.ExpiredBefore, 1) || w.check.rolledBack {
		return
	}
	w.result.Expiries++
	age := w.check.ageOf(is.ExpiredBefore - 1)
	passes := func(r metadata.Retention) bool { return r.Bytes > 0 || (r.Age > 0 && age > r.Age) }
	before, after := was.Cores.InForce(w.founders()), is.Cores.InForce(w.founders())
	for _, c := range w.machines {
		member := c.memberOf(&before) && c.memberOf(&after)
		if member && !passes(c.retention) && !slices.ContainsFunc(c.formerRetentions, passes) {
			w.fail(Durable, "index %d is deleted at an age of %v, and core %d has the retention %+v", is.ExpiredBefore-1, age, c.id, c.retention)
		}
	}
}

// ageOf returns how much later the last block is than that of an index.
func (k *checker) ageOf(index uint64) time.Duration {
	i := slices.IndexFunc(k.blocks, func(b stream.Block) bool { return b.NextIndex() > index })
	return k.blocks[len(k.blocks)-1].Time.UTC().Sub(k.blocks[i].Time.UTC())
}
