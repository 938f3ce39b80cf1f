package agreement

// Cores that skip their backlog. A disk counts for no command that it has skipped, until it has filled that hole.

import (
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/stream"
)

// allowSkips finalizes the format that they need, in most runs.
func (p *process) allowSkips() {
	if p.w.faulty && p.w.options.Seed%7 < 6 && p.standing.sure && p.calls == 0 && p.seq.Format() < stream.Format6 {
		p.decide(facts.Finalize{Format: stream.Format6})
	}
}

// noteSureRebases takes the records of a poll. Only a core that was sure before it may skip.
func (p *process) noteSureRebases(records []record.Record, sure bool) {
	for _, r := range records {
		if r, ok := r.(record.Rebase); ok && sure {
			p.sureRebases = append(p.sureRebases, r.Header.Number)
		}
	}
}

// skips reports whether a rebase is a rightful skip: the core was sure, its log stays, and no majority of good disks lacks a block between.
func (p *process) skips(last stream.Header, r record.Rebase) bool {
	w := p.w
	if r.Gone() > last.Number || !slices.Contains(p.sureRebases, r.Header.Number) {
		return false
	}
	for number := last.Number + 1; number <= r.Header.Number; number++ {
		lacking := slices.DeleteFunc(w.membersOf(w.list()), func(c *core) bool { return c.disk.bad || c.disk.hasBlock(number) })
		if len(lacking) >= w.majority() {
			return false
		}
	}
	w.tracef("core %d skips the blocks %d to %d", p.id, last.Number+1, r.Header.Number)
	w.result.Skips++
	hole := record.Hole{First: last.Number + 1, Next: r.Header.Number + 1, Indexes: stream.Indexes{First: last.NextIndex(), Next: r.Header.NextIndex()}}
	p.disk.skipped = p.disk.skipped.With(hole)
	return true
}

func (d *disk) hasBlock(number uint64) bool {
	return number <= d.lastBlock && !d.unfilled(func(h record.Hole) bool { return h.First <= number && number < h.Next })
}

func (d *disk) has(cmd *command) bool {
	in := func(h record.Hole) bool { return h.Indexes.First <= cmd.index && cmd.index < h.Indexes.Next }
	return (cmd.index < d.below || d.batched[cmd.content]) && !d.unfilled(in)
}

// unfilled reports whether something is in a run that the disk has skipped, and is still in a hole.
func (d *disk) unfilled(in func(record.Hole) bool) bool {
	return slices.ContainsFunc(d.skipped, in) && slices.ContainsFunc(d.holes(), in)
}
