package paxos

// The cluster has one trim point, which is a fact. No core deletes a command after it, so a core
// whose next block is gone takes a peer's checkpoint without asking.
//
// Up to format 4 each core trimmed by itself, so the logs of an upgraded cluster may begin apart. The trim point is then
// put, once, where those of most cores do. A log that begins later is short. What a log has from before is its leftover.
// After that, only a trim takes a command from readers while any log has it, however many cores come to be short.

import (
	"cmp"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// fellows returns this core and those that were heard in its epoch. Cores that have none also hear other histories.
func (v *View) fellows() Set {
	epoch := v.Me().Epoch
	return v.All.Where(func(c record.Core) bool { return epoch.Number > 0 && v.Peers[c].Epoch == epoch }) | Only(v.Self)
}

// furthestTold returns the most that the cores in the latest branch tell of a trim. Their logs have all that stands
// of the earlier branches. So what only a core of an earlier one tells was undone, even if no fork shows that.
func (v *View) furthestTold(told func(*Status) uint64) uint64 {
	fellows, latest := v.fellows(), uint64(0)
	for c := range fellows.All() {
		latest = max(latest, v.Peers[c].InBranch.Number)
	}
	before := told(v.Me())
	for c := range fellows.All() {
		if p := &v.Peers[c].Status; p.InBranch.Number == latest {
			before = max(before, told(p))
		}
	}
	return before
}

// TrimPoint returns the first index that the cluster keeps for readers. The statuses
// tell it to a core whose own log has yet to reach that decision.
func (v *View) TrimPoint() uint64 {
	lacked := v.furthestTold(func(s *Status) uint64 { return s.LackedBefore })
	if lacked == 0 {
		lacked = v.mostBeganAt()
	}
	return max(lacked, v.DeletedBefore())
}

// DeletedBefore is as in metadata.State, but at least 1. It is told like the trim point.
func (v *View) DeletedBefore() uint64 {
	return max(v.furthestTold(func(s *Status) uint64 { return s.DeletedBefore }), 1)
}

// DeletedElsewhere returns how far another core has not only heard of the trims, but made them.
func (v *View) DeletedElsewhere() uint64 {
	return v.furthestTold(func(s *Status) uint64 { return min(s.DeletedBefore, s.Disk.Oldest) })
}

// mostBeganAt returns the index before which a majority of the members had no command at the upgrade.
// One that has yet to say may have had all, and one that has since taken a checkpoint counts by the log that it had.
func (v *View) mostBeganAt() uint64 {
	members := v.All &^ v.Learners
	starts := make([]uint64, 0, record.MaxCores)
	for c := range (members & v.fellows()).All() {
		starts = append(starts, v.Peers[c].Disk.first())
	}
	majority := quorum.Majority(members.Len())
	if len(starts) < majority {
		return 1
	}
	slices.Sort(starts)
	return max(starts[len(starts)-majority], 1)
}

// first returns the first index on the disk.
func (d Disk) first() uint64 { return cmp.Or(d.Aside.First, d.Oldest) }

// Short returns the cores whose logs are known to begin after the trim point.
func (v *View) Short() Set {
	point := v.TrimPoint()
	return (v.All & v.fellows()).Where(func(c record.Core) bool { return v.Peers[c].Disk.Oldest > point })
}

// Lacked returns what the logs' starts call for as metadata.State.LackedBefore.
func (n *Node) Lacked() uint64 {
	v, was := &n.view, n.seq.MetaTable().State.LackedBefore
	told, point, short := v.All&v.fellows(), v.TrimPoint(), v.Short()
	awaited, _ := v.Awaited()
	switch {
	case was == 0 && awaited&^told != 0:
		return 0
	case was == 0 && (short != 0 || point > v.DeletedBefore()):
		return v.mostBeganAt()
	case short == v.All: // Readers would wait for commands that no log has.
		return v.earliestOf(short)
	default:
		return was
	}
}

// earliestOf returns where the longest of some cores' logs begins, or 0.
func (v *View) earliestOf(cores Set) (oldest uint64) {
	for c := range cores.All() {
		if theirs := v.Peers[c].Disk.Oldest; oldest == 0 || theirs < oldest {
			oldest = theirs
		}
	}
	return oldest
}

// Leftover returns the commands that a core has from before the trim point, and that nobody has given up.
func (v *View) Leftover(c record.Core) stream.Indexes {
	p, point := &v.Peers[c], v.TrimPoint()
	aside := v.undeleted(stream.Indexes{First: p.Disk.Aside.First, Next: min(p.Disk.Aside.Next, point)})
	if aside.First > 0 || p.Disk.Oldest == 0 {
		return aside
	}
	return v.undeleted(stream.Indexes{First: p.Disk.Oldest, Next: min(p.NextIndex, point)})
}

// undeleted returns the part of a run that no trim has deleted, or zero.
func (v *View) undeleted(run stream.Indexes) stream.Indexes {
	run.First = max(run.First, v.DeletedBefore())
	if run.First >= run.Next {
		return stream.Indexes{}
	}
	return run
}

// Keeps returns what each core has said that it keeps. For one that this process has not heard, that is a fact.
func (n *Node) Keeps() (keeps metadata.Keeps) {
	recorded, fellows := n.seq.MetaTable().State.Keeps, n.view.fellows()
	for c := range n.view.All.All() {
		ticket := n.members.known.Seats[c].Ticket
		keep := recorded.Of(c, ticket)
		if p := &n.view.Peers[c]; p.Run != 0 && n.view.overrules(c, keep.Retention) {
			keep.Retention = p.Retention
		}
		if fellows.Has(c) {
			keep.Leftover = n.view.Leftover(c)
		}
		keep.Leftover = n.view.undeleted(keep.Leftover)
		// A learner's wish counts once it has run, so that is on record even if it keeps all.
		hasRun := n.view.Peers[c].Run != 0 || keep.Ticket != 0
		if keep != (metadata.Keep{Ticket: keep.Ticket}) || n.view.Learners.Has(c) && hasRun {
			keep.Ticket = ticket
			keeps[c] = keep
		}
	}
	return keeps
}

// overrules reports whether the retention in a core's status takes the place of the recorded one, which may be that
// of a later run. Only the leader shortens one, by a status that was sent after its own ballot had decided something.
func (v *View) overrules(c record.Core, recorded metadata.Retention) bool {
	me, p := v.Me(), &v.Peers[c]
	switch {
	case c == v.Self:
		return true
	case me.Leading:
		return p.Retention.Covers(recorded) || p.Chosen.Ballot == me.Ballot
	default:
		return p.Retention.Covers(recorded) && !me.Opinion.Gone.Has(c)
	}
}

// checkLastCopies returns an error if a core may have commands that none of some others has, and that nobody gave up.
func (n *Node) checkLastCopies(c record.Core, others Set) error {
	const letGo = "let them go with 'tidewater trim --before %[4]d'"
	v, keeps, name := &n.view, n.Keeps(), n.members.known.Seats[c].Name
	own := keeps[c].Leftover
	sharers := others.Where(func(p record.Core) bool {
		theirs := keeps[p].Leftover
		return theirs.First <= own.First && own.Next <= theirs.Next
	})
	if own.First > 0 && sharers == 0 {
		return fmt.Errorf("%s has the commands %d to %d from before the upgrade, and no running core which would stay has them. "+
			"To keep them, stop it and run 'tidewater export --from %[2]d' on its folder. Then "+letGo, name, own.First, own.Next-1, own.Next)
	}
	first, theirs := max(v.Peers[c].Disk.first(), v.TrimPoint()), v.earliestOf(others)
	if first < theirs {
		return fmt.Errorf("%s may have the last copy of the commands %d to %d, since the logs of the running cores which would stay begin later. "+
			"Start a core that has them, or empty the folder of another and let it refill, or "+letGo, name, first, theirs-1, theirs)
	}
	if v.mayAloneFill(c, others) {
		return fmt.Errorf("%s may have the last copy of blocks that the cores which would stay lack. If its reads fail, mend its storage. "+
			"To give those blocks up, stop it, keep its folder, and remove it after 10 s", name)
	}
	return nil
}

// HasNext reports whether a core that is ahead still has the block after this core's last.
func (v *View) HasNext(c record.Core) bool { return v.Peers[c].Disk.Base <= v.Me().LastBlock }

// Holders returns those of the cores from which this one may catch up. It passes over one
// that would make its log short, or hand it a leftover, while there may be another.
func (v *View) Holders(cores Set) Set {
	me, point := v.Me(), v.TrimPoint()
	ahead := v.Others().Where(func(c record.Core) bool { return v.Peers[c].LastBlock > me.LastBlock })
	fit := ahead.Where(func(c record.Core) bool {
		short := v.Peers[c].Disk.Oldest > point
		if me.NextIndex < point {
			return !short && v.Leftover(c).First == 0
		}
		return !short || v.HasNext(c)
	})
	expected := v.Others().Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return (p.Run == 0 || fit.Has(c)) && v.Now-p.DirectAt < silentAfter
	})
	if cores&fit != 0 || expected != 0 {
		return cores & fit
	}
	return cores & ahead
}
