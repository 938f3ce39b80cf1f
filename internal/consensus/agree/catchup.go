package agree

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A parent under which a core falls this much further behind is replaced. That doubles
	// each time, since the link may be at fault. One at the core's own site starts at the
	// most, because going without it makes a second copy cross that link.
	mostLoss, mostLossDoublings = stream.DeliveryDeadline / 2, 2
	// roundsBeforeCheckpoint is how often every holder of the next block may fail
	// before a checkpoint will do instead.
	roundsBeforeCheckpoint = 2
	// cursorQueue is the queue that a cursor aims for. It has a price, so spare copies give way.
	cursorQueue = leastPrice * 5 / 4
	// missedQueue is its aim while commits wait for its blocks. Gossip aims for less, and so leaves it the link.
	missedQueue = 3 * leastPrice
	// firstWindowBytes takes a link of 100 Mbit/s 20 ms.
	firstWindowBytes = 256 << 10
	// While the cluster waits for this core, the first window holds so much of the stream. Any link that has
	// carried the stream is rid of that before a parent times out.
	standstillFor = outage / 2
	// leastGap is the lag from which a core that commits wait for votes past its gap.
	leastGap = outage
	// The pause before its first such vote leaves a backlog of commands. Its cursor idles for this long, and leaves them the link.
	idleFor = outage
	// A core that often wakes later than this is short of processors. Timers alone are up to a millisecond late.
	busyWake = negligible / 2
)

// catchUp decides when a core is late, and whose blocks it then takes in place of
// batches. Either way each byte comes once.
type catchUp struct {
	late, cutOff bool
	// missed says that commits wait for this core.
	missed bool
	// ahead says that it votes past a gap, so that they wait for its batches and not for its blocks.
	ahead bool
	// decided is the last slot that the leader has applied. flowedAt is when that last rose, or no proposal was open.
	decided  uint64
	flowedAt time.Duration
	// lateAt is when it last was.
	lateAt time.Duration
	// unpushedAt is when it last was, and did not vote past a gap.
	unpushedAt time.Duration
	// carried is the stream's bytes a second on the wire, when it last was on time.
	carried float64
	// excused is the lag that blocks could not make up, while it pulls the batches of that time.
	excused time.Duration

	// begun says that it has looked for a parent since it was last level.
	begun bool
	// parent is this core itself while it has none, and so pulls slots.
	parent record.Core
	window flow.Window
	filled bool
	// hostWait is the part of a block's delay that is put down to busy processors.
	hostWait time.Duration
	pace     feedPace
	// progressAt is when the parent was chosen or sent a piece of a checkpoint or of the next block, or lastBlock rose.
	progressAt time.Duration
	lastBlock  uint64
	// midBlock says that pieces of the next block have come, which a change of parent would waste.
	midBlock bool
	// leastLag is the least under this parent, since its checkpoint.
	leastLag time.Duration
	// drainedAt is when it first had all that this parent's log held, or 0.
	drainedAt time.Duration
	// failed are the parents that timed out or lost ground. rounds counts how often all
	// have since the last block, and losses how many lost ground.
	failed         paxos.Set
	rounds, losses int
}

// arrived takes a payload from the parent. A block is progress only once it is installed.
//
// Once the window has filled the link it grows by an eighth in a round trip, not twofold.
// Each overshoot makes the other windows on the link shrink too, and gossip's carry the live stream.
func (u *catchUp) arrived(now time.Duration, payload paxos.Sample, queue, roundTrip time.Duration) {
	s := flow.Sample{FlightBytes: payload.FlightBytes, Queue: queue, RoundTrip: roundTrip}
	if s.FlightBytes == 0 {
		u.progressAt, u.leastLag = now, math.MaxInt64 // nothing is applied while a checkpoint comes
		return
	}
	u.pace.arrived(now, payload, roundTrip)
	// A block is not in its own way, however long it takes on a slow link.
	s.Queue = max(s.Queue-s.RoundTrip*time.Duration(payload.Bytes)/time.Duration(s.FlightBytes)-u.hostWait, 0)
	aim := cursorQueue
	if u.missed && !u.ahead {
		aim = missedQueue
	}
	if u.filled = u.filled || u.window.Standing() > aim; u.filled {
		s.Queue = max(s.Queue, aim-aim/slowGrowth)
	}
	u.window.Acked(now, s, aim)
}

// waitForHosts returns how long a block may wait for processors, going by how late this core wakes. That passes
// for a queue. But no smaller window shortens it, so the window would shrink until the core gained nothing.
//
// Too much would let a real queue grow. The round trip to any core has such waits too, and so bounds them.
func waitForHosts(v *paxos.View, w *ways, wake *estimate.Window) time.Duration {
	wait := min(2*wakeUps*max(wake.Quantile(0.95)-busyWake, 0), outage)
	for c := range (w.alive & v.Others()).All() {
		if trip := v.Me().Opinion.RoundTrip[c]; trip > 0 {
			wait = min(wait, 2*trip)
		}
	}
	return wait
}

// firstWindow returns the window to start with. It is there to leave room for the live
// stream, which stands still while the parent hears no majority that is on time.
// On a link that has had a long queue it is the least, or each change of parent would make another.
func (u *catchUp) firstWindow(v *paxos.View, w *ways, parent record.Core) flow.Window {
	if w.price(parent, v.Self) > standsFor/2 {
		return flow.WindowOf(1)
	}
	onTime := (v.Others() &^ v.Peers[parent].Opinion.Gone).Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return p.Run == 0 || p.Recovered && !p.Opinion.Late
	})
	if onTime.Len() < v.Majority() && v.Me().Opinion.Price[parent] <= untriedPrice {
		return flow.WindowOf(max(int(u.carried*standstillFor.Seconds()), firstWindowBytes))
	}
	return flow.WindowOf(firstWindowBytes)
}

// judge calls a core late once it lags by more than a queue and two lost packets
// explain, or has heard no sure majority for that long. It is on time again once it lags by
// little more than the queue, since it must pull the batches in between. A refill gets time to end.
// So does the rest of a lag that lies with the parent, whose disk is slow or which learns decisions late.
func (u *catchUp) judge(v *paxos.View, trip, queue time.Duration, refilling bool) {
	limit := standsFor + 2*trip + min(queue, 2*standsFor)
	heard := v.All.Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return p.Recovered && (c == v.Self || v.Now-p.HeardAt < limit+excused(v, p))
	})
	if v.Lag <= standsFor/2 || u.late {
		u.excused = 0
	}
	switch {
	case u.late && u.outranParent(v) && inMemory(v) != 0:
		u.excused, limit = v.Lag+outage, v.Lag
	case u.late:
		limit = standsFor/2 + min(queue, standsFor/2)
	case refilling:
		limit += max(u.excused, outage)
	default:
		limit += u.excused
	}
	u.cutOff = heard.Len() < v.Majority()
	if u.late = v.Lag > limit || u.cutOff; u.late {
		u.lateAt = v.Now
	}
}

// votePastGap returns Plan.Pass and Opinion.Ahead. A core passes what it lacks if commits wait for it, unless that
// takes no longer to fetch. It then votes for as long as it keeps up, since each byte still comes once.
func (u *catchUp) votePastGap(v *paxos.View) (pass, ahead bool) {
	me := v.Me()
	pass = u.missed && v.Lag > leastGap && leaderLacksQuorum(v)
	keepsUp := me.Opinion.Ahead && me.Vote.To+fewSlots >= headOf(v, v.Reachable)
	ahead = me.Gapped() && (u.missed || keepsUp)
	if u.late && !ahead {
		u.unpushedAt = v.Now
	}
	u.ahead = ahead
	if ahead && v.Now-u.unpushedAt < idleFor {
		u.window, u.filled = flow.WindowOf(1), false
	}
	return pass, ahead
}

// othersCarry reports whether commits go on without this core, by the votes of others past their gaps. The slower of two
// would else pass again whenever the faster has decided a slot, and a core has room for only so many gaps.
func (u *catchUp) othersCarry(v *paxos.View) bool {
	owner, _ := v.Leader()
	leader := &v.Peers[owner]
	if leader.Applied != u.decided || leader.Proposed <= leader.Applied {
		u.decided, u.flowedAt = leader.Applied, v.Now
	}
	others := v.Voters() & v.Others() &^ v.Hung()
	ahead := others.Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return p.Opinion.Ahead && p.Vote.Ballot == leader.Ballot && p.Vote.To+fewSlots >= leader.Applied
	})
	return v.Now-u.flowedAt <= outage && v.Quorum((v.Ready(others)|ahead)&^leader.Opinion.Gone)
}

// leaderLacksQuorum reports whether the cores that the leader hears, and that may be level, are too few. A core
// that has just come back hears the others one by one, and would else think that commits need it.
func leaderLacksQuorum(v *paxos.View) bool {
	leader, _ := v.Leader()
	mayBeLevel := v.Me().Opinion.Gone | v.Ready(v.All)
	return !v.Quorum(mayBeLevel &^ v.Peers[leader].Opinion.Gone)
}

// outranParent reports whether the core has all that its parent can send, and has gained all that it could by that.
func (u *catchUp) outranParent(v *paxos.View) bool {
	p := &v.Peers[u.parent]
	if !u.begun || u.parent == v.Self || p.Opinion.Late || v.Me().LastBlock+p.UnsyncedBlocks < p.LastBlock {
		return false
	}
	u.drainedAt = cmp.Or(u.drainedAt, v.Now)
	return v.Now-u.drainedAt > outage
}

// inMemory returns the cores in reach that are further on, and could send the next slots.
func inMemory(v *paxos.View) paxos.Set {
	applied := v.Me().Applied
	return v.Reachable.Where(func(c record.Core) bool { return v.Peers[c].Dropped <= applied && applied < v.Peers[c].Applied })
}

// choose keeps the parent unless it fails, or one at half the distance turns up.
func (u *catchUp) choose(v *paxos.View, w *ways, cost func(record.Core) time.Duration, timeout time.Duration) {
	me, slotsWillDo := v.Me(), inMemory(v) != 0
	if !u.late && (slotsWillDo || headOf(v, v.Reachable) <= me.Applied) {
		*u = catchUp{lateAt: u.lateAt, unpushedAt: u.unpushedAt, excused: u.excused, parent: v.Self}
		return
	}
	if !u.begun {
		u.begun, u.parent, u.progressAt = true, v.Self, v.Now
	}
	u.review(v, w, timeout)
	candidates := u.candidates(v, w.alive, slotsWillDo, cost)
	if u.failed.Has(v.Self) && candidates&^u.failed == 0 {
		u.failed, u.rounds = 0, u.rounds+1
	}
	best := v.Self
	if candidates &^= u.failed; candidates != 0 {
		best = least(candidates, cost)
	}
	p, trips := &v.Peers[u.parent], &me.Opinion.RoundTrip
	useless := u.failed.Has(u.parent) || descends(v, u.parent) || p.Opinion.Late && p.Opinion.Parent == 0 && !candidates.Has(u.parent)
	nearer := best != v.Self && !u.midBlock && trips[best] > 0 && 2*trips[best]+negligible < trips[u.parent]
	// A full link can silence a parent for this core, but hardly for the next one too.
	dead := !w.alive.Has(u.parent) && best != v.Self && v.Peers[best].Opinion.Gone.Has(u.parent)
	if (useless || nearer || dead) && best != u.parent {
		u.parent, u.progressAt, u.leastLag, u.drainedAt, u.midBlock = best, v.Now, v.Lag, 0, false
		u.window, u.filled = u.firstWindow(v, w, best), false
		u.pace = feedPace{since: v.Now, firstHead: v.Peers[best].LastBlock}
	}
}

// review notes a parent that has timed out, lost ground, or whose log ends too far back for slots to follow.
func (u *catchUp) review(v *paxos.View, w *ways, timeout time.Duration) {
	if last := v.Me().LastBlock; last > u.lastBlock {
		u.lastBlock, u.progressAt, u.rounds, u.midBlock = last, v.Now, 0, false
	}
	if v.Peers[u.parent].Opinion.Parent != 0 {
		timeout *= 2 // its own parent times out first
	}
	distance, losses := w.apart[v.Self][u.parent], u.losses
	if besides(distance, slices.Max(w.apart[v.Self][:])) && u.parent != v.Self {
		losses = mostLossDoublings
	}
	switch u.leastLag = min(u.leastLag, v.Lag); {
	case v.Now-u.progressAt > timeout, u.outranParent(v) && headOf(v, v.Reachable) > v.Me().Applied && inMemory(v) == 0:
		u.failed, u.progressAt = u.failed|paxos.Only(u.parent), v.Now
	case v.Lag-u.leastLag > mostLoss<<losses && !u.midBlock:
		u.failed, u.losses, u.leastLag = w.site(u.parent, distance), min(u.losses+1, mostLossDoublings), v.Lag
		if u.ahead { // Old batches would come no faster than blocks, and would hold up the new ones.
			u.failed |= paxos.Only(v.Self)
		}
	}
}

// candidates returns the cores that have the next block. It adds those at this site that
// are late too and have a lower number, so that only one of them asks afar.
func (u *catchUp) candidates(v *paxos.View, alive paxos.Set, slotsWillDo bool, cost func(record.Core) time.Duration) paxos.Set {
	last := v.Me().LastBlock
	others := alive.Where(func(c record.Core) bool { return !descends(v, c) })
	holders := v.Holders(others)
	// One that has trimmed it would send a checkpoint, which takes the place of this core's log.
	whole := holders.Where(v.HasNext)
	if slotsWillDo || whole != 0 && u.rounds < roundsBeforeCheckpoint {
		holders = whole
	}
	if holders == 0 {
		return 0
	}
	distance := cost(least(holders, cost))
	return holders | others.Where(func(c record.Core) bool {
		p := &v.Peers[c]
		return c < v.Self && p.Opinion.Late && p.LastBlock == last && besides(v.Me().Opinion.RoundTrip[c], distance)
	})
}

// descends reports whether a core is this one, or takes its blocks from it by any chain.
func descends(v *paxos.View, c record.Core) bool {
	for range record.MaxCores {
		if c == v.Self || v.Peers[c].Opinion.Parent == 0 {
			break
		}
		c = v.Peers[c].Opinion.Parent.First()
	}
	return c == v.Self
}
