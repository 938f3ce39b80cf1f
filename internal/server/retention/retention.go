// Package retention moves the cluster's one trim point, and has a core's log follow it. It has
// no goroutine or clock, so the server and the simulator run the same steps.
//
// Each core tells its retention in its status. The leader puts those on record, works out from its own log how far
// all of them have passed, and proposes to delete that much. Every core judges the metadata change against the snapshots.
// Beside a registered archive, its writer makes the deletion: see metadata.Clear.
//
// Why nothing goes that a core was set to keep:
//   - A log deletes only what its stored metadata has given up, and what a refill has copied from before the trim point.
//     On a low disk it also makes a trim that another core has made, since it may lack the room to reach that decision.
//   - A member that has never told its retention keeps all. One that is away keeps what it last told.
//   - A metadata change names the retentions and the list of cores that it was made from, and is refused if either has changed.
//   - Age goes by the time of the last block, which no single clock can move.
//
// The reasons are in journal/decisions: 0910.
package retention

import (
	"math"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Survey is what a core has heard of all cores. It shares nothing with the machine.
type Survey struct {
	Self  record.Core
	Cores metadata.Cores
	Keeps metadata.Keeps
	// Told is what each core has said last, which Keeps may not show yet. One that has said nothing keeps all.
	Told [record.MaxCores]metadata.Retention
	// Askers are the cores whose retentions count: all but a learner that has never said a word.
	Askers paxos.Set
	// Leading is for this core. Low says that disks are so short of space that no quorum has room.
	Leading, Low bool
	// Tight is for the caller to set. It says that this core's disk will soon be low. The core then proposes
	// the retentions' step itself, and keeps nothing beyond them for resends or subscriptions.
	Tight bool
	// AnyLow says that some core that is not silent, perhaps a learner, is short of space.
	AnyLow bool
	// Silent are the cores that are no longer waited for.
	Silent paxos.Set
	// MostAreShort says that a majority of the members lack commands after the trim point.
	MostAreShort bool
	// These are as in package paxos.
	TrimPoint, DeletedBefore, Lacked uint64
	// Overdue is paxos.View.DeletedElsewhere if this core is short of disk, and else 0.
	Overdue uint64
}

// Take surveys a machine.
func Take(n *paxos.Node) Survey {
	v := n.View()
	s := Survey{
		Self: v.Self, Cores: *n.Cores(), Keeps: n.Keeps(), Leading: v.Me().Leading,
		TrimPoint: v.TrimPoint(), DeletedBefore: v.DeletedBefore(), Lacked: n.Lacked(),
	}
	for c := range v.All.All() {
		s.Told[c] = v.Peers[c].Retention
	}
	if awaited, ok := v.Awaited(); ok {
		s.Silent = v.Others() &^ awaited
	}
	low := (v.Counted() &^ s.Silent).Where(func(c record.Core) bool { return v.Peers[c].Disk.Low })
	s.Low = low != 0 && !v.Quorum(v.All&^s.Silent&^low)
	s.AnyLow = (v.All &^ s.Silent).Where(func(c record.Core) bool { return v.Peers[c].Disk.Low }) != 0
	if v.Me().Disk.Low {
		s.Overdue = v.DeletedElsewhere()
	}
	s.MostAreShort = (v.Short() &^ v.Learners).Len() >= v.Majority()
	s.Askers = v.All.Where(func(c record.Core) bool {
		return !v.Learners.Has(c) || v.Peers[c].Run != 0 || s.Keeps[c] != metadata.Keep{}
	})
	return s
}

// Plan is what the retentions call for.
type Plan struct {
	// MetaChange is nil if this core has nothing to propose.
	MetaChange metadata.Change
	// Passed is the index before which every retention would delete, and Lines are those that hold it back.
	Passed uint64
	Lines  []string
	// Subscriptions names some that hold it back.
	Subscriptions string

	// last is the log's last block.
	last stream.Header
}

// Floor is metadata.State.Floor, and whatever else holds back a trim that the metadata does not know of.
type Floor func(metadata.State, metadata.Reach) (floor uint64, lines []string)

// Plan works out the next step from a core's log and the metadata that it holds.
func (s Survey) Plan(log *store.Log, state metadata.State, floorOf Floor) (Plan, error) {
	passed, err := s.passed(log)
	if err != nil {
		return Plan{}, err
	}
	plan, before, reach := Plan{Passed: passed, last: log.Last()}, passed, s.reach()
	deleted := max(state.DeletedBefore(), 1)
	if passed > deleted {
		if floor, lines := floorOf(state.Current(), reach); floor < passed {
			before, plan.Lines = floor, lines
		}
	}
	expire := metadata.Expire{
		Version: state.KeepsVersion, Generation: s.Cores.Generation, Before: before, Reach: reach,
		Urgent: state.FormatInForce() >= stream.Format7 && s.isUrgent(),
	}
	// The leader cannot see how old or large another core's leftover is, so that core proposes too.
	proposes := s.Leading || s.Tight || s.Keeps[s.Self].Leftover.First > 0
	switch {
	case s.Leading && s.Lacked > state.LackedBefore:
		plan.MetaChange = metadata.Lack{Before: s.Lacked}
	case s.Leading && s.Keeps != state.Keeps:
		plan.MetaChange = metadata.Retain{Version: state.KeepsVersion, Keeps: s.Keeps}
	case proposes && s.Keeps == state.Keeps && expire.Advances(state, plan.last):
		plan.MetaChange = expire
	}
	return plan, nil
}

// Hold is what the named subscriptions need: all from the index Floor on. Names has some that need that one.
type Hold struct {
	Floor uint64
	Names string
}

// AsksSubscriptions reports whether a plan must be limited to a Hold.
func (s Survey) AsksSubscriptions(p Plan) bool {
	_, expires := p.MetaChange.(metadata.Expire)
	return expires && !s.isUrgent()
}

// isUrgent reports whether the retentions do not wait for subscriptions.
func (s Survey) isUrgent() bool { return s.Tight || s.PastSnapshots() }

// Limit returns the plan that keeps what the subscriptions need.
func (p Plan) Limit(h Hold, state metadata.State) Plan {
	expire, expires := p.MetaChange.(metadata.Expire)
	if !expires || expire.Before <= h.Floor {
		return p
	}
	p.MetaChange, p.Subscriptions = nil, h.Names
	expire.Before = h.Floor
	if expire.Advances(state, p.last) {
		p.MetaChange = expire
	}
	return p
}

// passed returns the index before which every retention has passed, or 0.
func (s Survey) passed(log *store.Log) (uint64, error) {
	if s.Askers == 0 {
		return 0, nil
	}
	now, least := log.Last().Time.UTC(), uint64(math.MaxUint64)
	passed := log.Passed
	if s.Tight {
		passed = log.PassedOnDisk
	}
	for _, asked := range s.Asked() {
		own, err := passed(store.Retention{Bytes: asked.Bytes, Age: asked.Age}, now)
		if err != nil {
			return 0, err
		}
		least = min(least, own)
	}
	return least, nil
}

// reach keeps the snapshot before the newest usable, unless that would keep a full disk from taking commands.
func (s Survey) reach() metadata.Reach {
	switch {
	case s.PastSnapshots():
		return metadata.PastSnapshots
	case s.Low:
		return metadata.ToNewest
	default:
		return metadata.ToFallback
	}
}

// PastSnapshots reports whether every retention may delete commands that a line needs.
func (s Survey) PastSnapshots() bool {
	return s.Askers.Where(func(c record.Core) bool { return !s.Keeps[c].Retention.PastSnapshot }) == 0
}

// Ask is a retention, and the cores that ask for it.
type Ask struct {
	metadata.Retention
	Cores paxos.Set
}

// Asked returns each retention once.
func (s Survey) Asked() (asks []Ask) {
	for rest := s.Askers; rest != 0; {
		ask := Ask{Retention: s.Keeps[rest.First()].Retention}
		ask.Cores = rest.Where(func(c record.Core) bool { return s.Keeps[c].Retention == ask.Retention })
		asks, rest = append(asks, ask), rest&^ask.Cores
	}
	return asks
}

// Describe returns a log's part of its core's status.
func Describe(log *store.Log) paxos.Disk {
	disk := paxos.Disk{Base: log.First().Number - 1, Oldest: log.Oldest().FirstIndex, Aside: log.Aside(), Faulty: log.ReadsFail()}
	if end := log.End().Number; end > log.Last().Number {
		disk.KeptTo = end
	}
	return disk
}
