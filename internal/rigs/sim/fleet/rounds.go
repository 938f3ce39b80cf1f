package fleet

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/sequencer"
)

// shortestRound keeps a policy that asks for no wait from stopping the clock.
const shortestRound = 200 * time.Microsecond

// command waits for its block, from the time at which it reaches the leader.
type command struct {
	bytes int
	at    time.Duration
}

// offer draws the commands of one interval.
func (f *fleet) offer() {
	var interval time.Duration
	var bytes int
	if f.sizes, interval, bytes = f.arrivals.next(f.Now()-f.start, f.sizes[:0]); f.Now() < f.stop {
		f.at(f.Now()+interval, f.offer)
	}
	if !f.leader.live {
		return // clients cannot submit either
	}
	if f.options.LargeApart {
		f.sizes, bytes = f.space(f.sizes)
	}
	f.chargeAgreement(interval, len(f.sizes), bytes)
	if f.decidedBytes += bytes; f.options.BlockBytes > 0 {
		interval = 0
	}
	for i, size := range f.sizes {
		f.pending = append(f.pending, command{size, f.Now() + interval*time.Duration(i)/time.Duration(len(f.sizes))})
	}
	if f.options.BlockBytes > 0 {
		f.cutFixed()
	} else if !f.proposing {
		f.propose()
	}
}

// cutFixed decides all that waits. A backlog is cut at twice Options.BlockBytes.
func (f *fleet) cutFixed() {
	for len(f.pending) > 0 && f.Now() >= f.resumesAt {
		count := 0
		for bytes := signatureBytes; count < len(f.pending) && bytes < 2*f.options.BlockBytes; count++ {
			bytes += f.pending[count].bytes
		}
		f.decide(count)
	}
	f.spreadDecisions()
}

// propose is one of the leader's rounds, which go on while any command waits. It ends
// blocks by the plan, as paxos.Plan describes.
func (f *fleet) propose() {
	now := f.Now()
	if f.proposing = len(f.pending) > 0 && (f.leader.live || now < f.stop); !f.proposing {
		return
	}
	if ready := max(f.resumesAt, f.leader.runsAt(), f.proposedAt+max(f.plan.ProposeEvery, shortestRound)); ready > now || !f.leader.live {
		f.at(max(ready, now+shortestRound), f.propose)
		return
	}
	for ending := false; ; {
		more := f.fillSlot()
		ending = ending || f.openBytes >= f.plan.SealBytes || now-f.sealedAt >= f.plan.SealEvery
		if f.open > 0 && ending && (!more || f.openBytes > sequencer.MaxSlotBytes) {
			f.decide(f.open)
			f.open, f.openBytes, f.sealedAt = 0, 0, now
		}
		if !more {
			break
		}
	}
	f.proposedAt = now
	f.spreadDecisions()
	f.propose()
}

// fillSlot adds one slot's commands to the open block. more says that some did not fit.
func (f *fleet) fillSlot() (more bool) {
	for slot := 0; f.open < len(f.pending) && f.pending[f.open].at <= f.Now(); f.open++ {
		bytes := f.pending[f.open].bytes
		if slot > 0 && slot+bytes > sequencer.MaxSlotBytes {
			return true
		}
		slot, f.openBytes = slot+bytes, f.openBytes+bytes
	}
	return false
}

// decide makes the next block of the first so many commands.
func (f *fleet) decide(count int) {
	block := decided{
		Number: uint64(len(f.blocks) + 1), FirstIndex: f.nextIndex, Count: uint64(count), Size: signatureBytes,
		at: f.Now() + f.majorityQueue, firstAt: f.pending[0].at, lastAt: f.pending[count-1].at, approach: f.approach,
	}
	if len(f.blocks) > 0 {
		block.at = max(block.at, f.blocks[len(f.blocks)-1].at)
	}
	for _, c := range f.pending[:count] {
		block.Size += c.bytes
	}
	f.pending = f.pending[count:]
	f.tellGates(&block)
	f.blocks, f.nextIndex = append(f.blocks, f.dealt(block)), f.nextIndex+block.Count
	if f.timing() {
		f.streamBytes += uint64(f.compressed(block.Size))
		f.timedBlocks++
	}
}

func (f *fleet) spreadDecisions() {
	for _, c := range f.cores {
		c.fetch()
		c.learn()
	}
}
