package agree

// Blocks and their parts are sized by time. At each hop a piece waits for its own time on
// the line, times the copies ahead of it; and each costs every receiver a few wake-ups.
//
// Signal: the uplinks of the receivers that are this core's neighbors, and their waits for a processor.
// Action: a part takes up to pieceTime on a typical uplink, and a block ends at about one part.
// But both hold at least as much of the stream as passes while a piece waits for processors.
// Bound: parts of 16 to 128 KiB, and longestSeal.
// It settles because longer blocks shorten those waits, and they shrink again only slowly.

import (
	"cmp"
	"math"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A batch waits for leastBatchWait, or for a sync if that is longer; but for
	// longestBatchWait and 1/commitShare of a commit time at most. A round costs
	// every core a sync, and waits for roundBatches times as long.
	leastBatchWait, longestBatchWait = 2500 * time.Microsecond, 5 * time.Millisecond
	commitShare, roundBatches        = 6, 2
	// pieceTime is how long a part may take on a typical uplink.
	pieceTime = 2500 * time.Microsecond
	// A block that does not fill waits for 1/sealShare of a commit time, up to usualSeal.
	sealShare, usualSeal = 2, 20 * time.Millisecond
	// That comes down as far as longestRound while blocks, which cost blockCostBytes each,
	// take at most 1/blockCostShare of a typical uplink.
	longestRound                   = 10 * time.Millisecond
	blockCostBytes, blockCostShare = 400, 200
	// Rounds that are a multiple of roundStep apart stay so for long, and other cores can keep in step.
	roundStep = leastBatchWait
	// timerSlack is how much later one process may wake for a timer than another.
	timerSlack = 500 * time.Microsecond
	// In a busy stream none ends before leastSeal, however quick commits are.
	leastSeal = 3 * time.Millisecond
	// Nor before a typical uplink could have sent leastBlockBytes, or headers would fill thin lines.
	leastBlockBytes = 40 * blockCostBytes
	// A piece waits for a processor about wakeUps times on its way. The least time
	// between blocks follows that, up to longestSeal: up in about riseIn, and down in fallIn.
	wakeUps, longestSeal = 8, 80 * time.Millisecond
	riseIn, fallIn       = time.Second, 8 * time.Second
	// A core keeps open what it commits in an eighth of the promise beyond a commit's own
	// trips, so that overload queues in the clients. Unless links are thin, it has room
	// for at least 32 full batches.
	openFor, minOpenBytes = stream.DeliveryDeadline / 8, 32 * sequencer.MaxSlotBytes
)

// pacer holds the least time between blocks that the receivers' hosts can afford.
type pacer struct {
	fleet     paxos.Fleet
	least, at time.Duration
	// unmeasuredAt is when the stream last had no rate.
	unmeasuredAt time.Duration
}

func (p *pacer) follow(v *paxos.View) {
	goal, lag := min(max(wakeUps*v.Fleet.HostDelay, v.Fleet.Spacing), longestSeal), fallIn
	if goal > p.least {
		lag = riseIn
	}
	p.least = goal + time.Duration(float64(p.least-goal)*math.Exp(-float64(v.Now-p.at)/float64(lag)))
	p.fleet, p.at = v.Fleet, v.Now
}

// pace sets batching. A wait lengthens no sync, so that does not feed back. Distance only
// bounds the waits: the cores that are farthest from the rest have the least time to spare.
func (t *Tuner) pace(v *paxos.View, plan *paxos.Plan, w *ways) {
	commit := t.commit.Quantile(0.5)
	if t.commit.Len() == 0 {
		commit = t.lastDetail.majorityTrip + t.sync.Quantile(0.5)
	}
	plan.BatchEvery = min(max(leastBatchWait, t.sync.Quantile(0.5)), commit/commitShare, longestBatchWait)
	plan.ProposeEvery = roundBatches * plan.BatchEvery

	t.pacer.follow(v)
	uplink := cmp.Or(v.Fleet.Uplink, math.MaxInt32)
	onLine := float64(uplink) * pieceTime.Seconds()
	rate, least := t.applied.PerSecond(v.Now)+t.foreign.PerSecond(v.Now), max(t.pacer.least, leastSeal)
	least = max(least, min(leastBlockBytes*time.Second/time.Duration(uplink), usualSeal))
	plan.Grain = stream.GrainFor(int(max(onLine, rate*t.pacer.least.Seconds())))
	// The round in which a block comes to hold half a part takes it to about a whole one.
	// A block that outgrows one piece would only make more of them.
	afforded := min(rate*least.Seconds(), stream.MaxPieceBytes-2*rate*plan.ProposeEvery.Seconds())
	plan.SealBytes = max(plan.Grain.PartBytes()/2, int(afforded))
	plan.SealEvery = max(min(commit/sealShare, usualSeal), least)
	if rate == 0 {
		t.pacer.unmeasuredAt = v.Now
	}
	// Where a link between cores has a queue, small blocks and batches in step unsettle the catching up.
	// And until its rate has been measured for a while, any stream seems thin.
	if w.dearest == 0 && v.Now-t.pacer.unmeasuredAt > t.applied.Memory {
		linesAfford := blockCostShare * blockCostBytes * time.Second / time.Duration(uplink)
		plan.SealEvery = min(plan.SealEvery, max(linesAfford, longestRound, least))
		spaceRounds(plan, rate, min(roundBatches*commit/commitShare, longestRound))
		t.followRounds(v, plan)
	}

	open := openFor + 2*t.lastDetail.majorityTrip + t.lastDetail.stalled
	plan.OpenBytes = max(int(t.lastDetail.bytesPerSecond*open.Seconds()), minOpenBytes)
	if t.throttle.openBytes > 0 {
		plan.OpenBytes = min(plan.OpenBytes, int(t.throttle.openBytes))
	}
	// The cores' own limits bound the work on offer, so the leader holds none back.
	plan.FlightBytes = record.MaxCores * max(plan.OpenBytes, 4*minOpenBytes)
}

// spaceRounds makes one round for each block that does not fill. One that ends no block brings
// no command to a receiver sooner, and costs every core a sync and a status to all. But where
// blocks are further apart than longest, clients should not wait for them.
func spaceRounds(plan *paxos.Plan, bytesPerSecond float64, longest time.Duration) {
	fills := bytesPerSecond*plan.SealEvery.Seconds() > float64(plan.SealBytes)
	round := plan.SealEvery.Truncate(roundStep)
	if !fills && round > plan.ProposeEvery && round <= longest {
		plan.BatchEvery, plan.ProposeEvery = round/roundBatches, round
	}
	plan.Opinion.RoundEvery = plan.ProposeEvery
}

// followRounds has this core make one batch for each of the leader's rounds, just in time for it. A
// command then waits for half a round and a margin, where with two batches it waits for three quarters.
func (t *Tuner) followRounds(v *paxos.View, plan *paxos.Plan) {
	leader, won := v.Leader()
	theirs := &v.Peers[leader].Opinion
	if !won || leader == v.Self || theirs.RoundEvery > longestRound {
		return
	}
	// Its votes serve as beats, unless a beat is due just before each.
	plan.Beat = max(plan.Beat, theirs.RoundEvery*4/3)
	lateness := theirs.Lateness[v.Self]
	margin := lateness + timerSlack
	if lateness == 0 || margin > theirs.RoundEvery/3 || theirs.RoundEvery%roundStep != 0 {
		return
	}
	// A status that the leader sent at 0 on its clock would have come at the least transit on this core's.
	plan.BatchPhase = t.inlets[leader].leastTransit - t.links[leader].roundTrips.Quantile(0) - margin
	plan.BatchEvery = theirs.RoundEvery
}
