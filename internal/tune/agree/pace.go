package agree

import (
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// Each round of proposals can end a block, which costs every receiver a wake-up and a
	// signature check. So all waits grow with the number of receivers, up to largeFleet.
	largeFleet = 120
	// A batch waits from smallFleetWait to largeFleetWait, or for a sync if that is longer;
	// but for longestBatchWait and 1/commitShare of a commit time at most. A round costs
	// every core a sync, and waits for roundBatches times as long.
	smallFleetWait, largeFleetWait, longestBatchWait = time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond
	commitShare, roundBatches                        = 6, 2
	// In a large fleet a block waits for half a commit time within these bounds, so that
	// overloaded machines get fewer. No block waits for over 2/3 of a commit time, unless
	// that is negligible.
	largeFleetSeal, longestSeal = 20 * time.Millisecond, 80 * time.Millisecond
	// A core keeps open what it commits in an eighth of the promise, so that
	// overload queues in the clients. Unless links are thin, it has room for at
	// least 32 full batches.
	openFor, minOpenBytes = stream.Promise / 8, 32 * sequencer.MaxSlotBytes
)

// pace sets batching. A wait lengthens no sync, so nothing here feeds back. Distance only
// bounds the waits: the cores that are farthest from the rest have the least time to spare.
func (t *Tuner) pace(plan *paxos.Plan, receivers int) {
	commit := t.commit.Quantile(0.5)
	if t.commit.Len() == 0 {
		commit = t.lastDetail.majorityTrip + t.sync.Quantile(0.5)
	}
	t.receivers = receivers
	byFleet := func(small, large time.Duration) time.Duration {
		return small + (large-small)*time.Duration(min(receivers, largeFleet))/largeFleet
	}
	plan.BatchEvery = min(max(byFleet(smallFleetWait, largeFleetWait), t.sync.Quantile(0.5)), commit/commitShare, longestBatchWait)
	plan.ProposeEvery = roundBatches * plan.BatchEvery
	plan.SealEvery = min(byFleet(0, min(max(commit/2, largeFleetSeal), longestSeal)), max(commit*2/3, negligible))
	plan.SealBytes = sequencer.MaxSlotBytes / 2
	plan.OpenBytes = max(int(t.lastDetail.bytesPerSecond*max(openFor, 2*t.lastDetail.majorityTrip).Seconds()), minOpenBytes)
	if t.throttle.openBytes > 0 {
		plan.OpenBytes = min(plan.OpenBytes, int(t.throttle.openBytes))
	}
	// The cores' own limits bound the work on offer, so the leader holds none back.
	plan.FlightBytes = record.MaxCores * max(plan.OpenBytes, 4*minOpenBytes)
}
