package agreement

// Wall clocks, and the rules for the time that the cores agree on.

import (
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// startTime is the true time at which every run begins.
	startTime stream.Time = 1_800_000_000_000_000
	// maxTimeLag is how much earlier than its sending a command's time may be in a
	// cluster that runs undisturbed.
	maxTimeLag = time.Second
)

// wallClocks says whose wall clocks are wrong. The first core whose clock is bent
// keeps a wrong one to the end of the run. In some runs any number may.
type wallClocks struct {
	wrong paxos.Set
	// calmSince is when the mended cluster had settled, and 0 while it has not.
	calmSince time.Duration
}

// misset gives a core a wrong wall clock, if the run allows another. It then has
// an offset, and also follows every jump and drift of the core's monotonic clock.
func (w *world) misset(c *core) {
	if w.walls.wrong != 0 && !w.walls.wrong.Has(c.id) && !w.shape.manyWrongClocks {
		return
	}
	const year = 365 * 24 * time.Hour
	w.walls.wrong |= paxos.Only(c.id)
	offset := pick(w.rng, w.lasting(), time.Hour, 40*year)
	c.wallOffset = pick(w.rng, offset, -offset)
	w.tracef("core %d's wall clock is set off by %v", c.id, c.wallOffset)
}

func (c *core) wallClock() stream.Time {
	since := c.w.Now()
	if c.w.walls.wrong.Has(c.id) {
		since = c.clock.read(since) + c.wallOffset
	}
	return stream.TimeOf(startTime.UTC().Add(since))
}

// outvoted reports whether so many cores are enough to make up for the wrong clocks.
func (k wallClocks) outvoted(cores int) bool {
	return k.wrong == 0 || k.wrong.Len() == 1 && cores >= 3
}

// blockTime checks the time of a block that is seen for the first time.
func (k *checker) blockTime(previous stream.Header, b stream.Block) {
	w := k.w
	if b.Time < previous.Time || b.Time == 0 && b.Count > 0 {
		w.fail(AgreedTime, "block %+v follows %+v", b.Header, previous)
	}
	if !all(w.lists, func(list metadata.Cores) bool { return w.walls.outvoted(len(w.membersOf(&list))) }) {
		return
	}
	if now := startTime.Add(w.Now()); b.Time > now.Add(paxos.MaxClockLead) {
		w.fail(AgreedTime, "block %d is of %v, and it is only %v", b.Number, b.Time.UTC(), now.UTC())
	}
	if b.Count > 0 {
		committed := startTime.Add(k.committed[b.FirstIndex-1].committedAt)
		if b.Time > committed.Add(paxos.MaxClockLead+paxos.MaxBlockSpan) {
			w.fail(AgreedTime, "block %d is of %v, and has a command that was committed at %v", b.Number, b.Time.UTC(), committed.UTC())
		}
	}
	for index := b.FirstIndex; index < b.NextIndex() && w.walls.calmSince > 0; index++ {
		sentAt := k.committed[index-1].sentAt
		if sent := startTime.Add(sentAt); sentAt > w.walls.calmSince && b.Time.Add(maxTimeLag) < sent {
			w.fail(AgreedTime, "block %d is of %v, and has a command that was sent at %v", b.Number, b.Time.UTC(), sent.UTC())
		}
	}
}

// idle requires that the time of a settled cluster advances without any command,
// and then that new commands get the right one.
func (w *world) idle() {
	running := 0
	for _, c := range w.cores {
		if !c.gone {
			running++
		}
	}
	if !w.walls.outvoted(running) {
		return
	}
	start := w.Now()
	for target := startTime.Add(start + paxos.MaxClockLead); w.check.blocks[len(w.check.blocks)-1].Time <= target; {
		if w.Now()-start > settleLimit {
			w.fail(AgreedTime, "time stands still in an idle stream\n%s", w.describe())
		}
		w.RunUntil(w.Now() + settleStep)
	}
	w.walls.calmSince = w.Now()
	w.settle()
}
