package agree

import (
	"time"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A batch waits for company so many times as long as its core oversleeps, within
	// these bounds, and for 1/commitShare of a commit time at most. A round of proposals
	// costs every core a sync, and waits for roundBatches times as long.
	batchOversleeps                  = 2
	leastBatchWait, longestBatchWait = 1500 * time.Microsecond, 5 * time.Millisecond
	commitShare, roundBatches        = 6, 2
	// A block costs every receiver a wake-up and a signature check, so its wait
	// grows with their number, up to largeFleet. It is also held to 2/3 of a
	// commit time, unless that is negligible.
	largeFleet, longestSeal = 120, 20 * time.Millisecond
	// A core keeps open what it commits in an eighth of the promise, so that
	// overload queues in the clients. Unless links are thin, it has room for at
	// least 32 full batches.
	openFor, minOpenBytes = stream.Promise / 8, 32 * sequencer.MaxSlotBytes
)

// pace sets batching. Waiting saves messages and syncs, which pays only where processors
// are short. A core then oversleeps; and it does so less as the waits rise, so they
// settle. Distance has no part in it: the farthest cores have the least time to spare.
func (t *Tuner) pace(plan *paxos.Plan, receivers int) {
	commit := t.commit.Quantile(0.5)
	if t.commit.Len() == 0 {
		commit = t.lastDetail.majorityTrip + t.sync.Quantile(0.5)
	}
	plan.BatchEvery = min(max(batchOversleeps*t.oversleep.Quantile(0.9), leastBatchWait), commit/commitShare, longestBatchWait)
	plan.ProposeEvery = roundBatches * plan.BatchEvery
	t.receivers = receivers
	plan.SealEvery = min(longestSeal*time.Duration(min(receivers, largeFleet))/largeFleet, max(commit*2/3, negligible))
	plan.SealBytes = sequencer.MaxSlotBytes / 2
	plan.OpenBytes = max(int(t.lastDetail.bytesPerSecond*max(openFor, 2*t.lastDetail.majorityTrip).Seconds()), minOpenBytes)
	if t.throttle.openBytes > 0 {
		plan.OpenBytes = min(plan.OpenBytes, int(t.throttle.openBytes))
	}
	// The cores' own limits bound the work on offer, so the leader holds none back.
	plan.FlightBytes = record.MaxCores * max(plan.OpenBytes, 4*minOpenBytes)
}
