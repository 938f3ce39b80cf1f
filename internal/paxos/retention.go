package paxos

// A peer's checkpoint takes the place of a core's whole log, and the core never gets the blocks
// before it. Its copy may be the last. So no answer of the Policy makes a core take one that
// gives up more than its own retention, or an operator's trim, allows. A log that is being
// refilled is not the core's own yet: see MayDropCopies.

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// holderPatience is how long a core with nothing to lose waits for a silent one, which may keep more than the others.
const holderPatience = 5 * stream.Promise

// Retention is what a core is set to delete by itself. A zero field sets no limit.
type Retention struct {
	Bytes uint64
	Age   time.Duration
	// PastSnapshot says that the limits hold even for commands that a snapshot needs.
	PastSnapshot bool
}

// passes reports whether all that comes before a log is past a limit. A checkpoint of format 1 has no time.
func (r Retention) passes(log Disk, now stream.Time) bool {
	return 0 < r.Bytes && r.Bytes <= log.Bytes || r.Age > 0 && log.BaseTime != 0 && log.BaseTime.Add(r.Age) < now
}

// wouldDelete reports whether a core's own retention would delete all that comes before another's checkpoint. That one's
// setting proves nothing, since its log may have begun late, or under another. But with PastSnapshot it may have deleted more than its facts show.
func (s *Status) wouldDelete(other *Status) bool {
	spared := !other.Retention.PastSnapshot && (other.Disk.Floor == 0 || other.Disk.Oldest <= other.Disk.Floor)
	return (s.Retention.PastSnapshot || spared) && s.Retention.passes(other.Disk, s.Clock)
}

// KeptAlone returns the last block that every other core has deleted, if this one has it and is set to keep it. Else it is 0.
func (v *View) KeptAlone() (last uint64) {
	me, trimmed := v.Me(), v.TrimmedBefore(v.All)
	for c := range v.Others().All() {
		p := &v.Peers[c].Status
		if p.Epoch != me.Epoch || p.Disk.Base <= me.Disk.Base || p.Disk.Oldest <= trimmed || me.wouldDelete(p) {
			return 0
		}
		last = min(cmp.Or(last, p.Disk.Base), p.Disk.Base)
	}
	if last > me.LastBlock {
		return 0
	}
	return last
}

// Holders returns those of the cores that are past this one's last block.
func (v *View) Holders(cores Set) Set {
	return cores.Where(func(c record.Core) bool { return v.Peers[c].LastBlock > v.Me().LastBlock })
}

// HasNext reports whether a holder still has the block after this core's last.
func (v *View) HasNext(c record.Core) bool { return v.Peers[c].Disk.Base <= v.Me().LastBlock }

// MayRebase reports whether this core may give up its log for a holder's checkpoint.
func (v *View) MayRebase(c record.Core) bool {
	me, theirs := v.Me(), &v.Peers[c].Status
	trimmed := max(v.TrimmedBefore(v.All), 1)
	switch {
	case me.wouldDelete(theirs), 0 < theirs.Disk.Oldest && theirs.Disk.Oldest <= trimmed:
		return true
	case v.LastIndex < max(me.Disk.Oldest, trimmed), v.MayDropCopies(),
		v.LastIndex < theirs.Disk.Floor && !theirs.Retention.PastSnapshot && me.Retention.passes(theirs.Disk, me.Clock):
		return v.keepsMost(c) // It has nothing to lose, but may be missing something.
	default:
		return false
	}
}

// MayDropCopies reports whether all in this core's log was copied in a refill, from cores whose logs begin where their retentions have
// them begin. If what follows its copies is then gone, those retentions overtook it, and had it started a little later it would not have them.
// If a lender was lost instead, the copies may be the last of commands that nobody gave up.
func (v *View) MayDropCopies() bool {
	return v.Refilling && (v.Lenders&v.Others()).Where(func(c record.Core) bool {
		return !v.Peers[c].Retention.passes(v.Peers[c].Disk, v.Me().Clock)
	}) == 0
}

// Awaited returns the other cores that have not long been silent. ok says that those are all, or that a sure majority shows that this core is not cut off.
func (v *View) Awaited() (awaited Set, ok bool) {
	awaited = v.Others().Where(func(p record.Core) bool { return v.Now-v.Peers[p].HeardAt < holderPatience })
	sure := (awaited | Only(v.Self)).Where(func(p record.Core) bool { return v.Peers[p].Sure })
	return awaited, awaited == v.Others() || v.majorityIn(sure)
}

// keepsMost reports whether no other core can be expected to have earlier blocks than this holder.
func (v *View) keepsMost(c record.Core) bool {
	awaited, ok := v.Awaited()
	unknown := awaited.Where(func(p record.Core) bool { return v.Peers[p].Run == 0 })
	earlier := v.Holders(awaited).Where(func(p record.Core) bool { return v.Peers[p].Disk.Base < v.Peers[c].Disk.Base })
	return ok && unknown|earlier == 0
}

// Stranded returns the holders in reach if none of them has the next block, or a checkpoint that this core may take.
// With none in reach it goes by what all last said, since losing touch frees no core.
func (v *View) Stranded() Set {
	holders := cmp.Or(v.Holders(v.Reachable), v.Holders(v.Others()))
	if holders.Where(func(c record.Core) bool { return v.HasNext(c) || v.MayRebase(c) }) != 0 {
		return 0
	}
	return holders
}
