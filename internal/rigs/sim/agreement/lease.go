package agreement

// The rules for the clock of leases. Any command could be a grant.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const maxSyncLatency = 10 * time.Millisecond

// leaseClock is what the checker has seen of the clock of leases.
type leaseClock struct {
	// earliest is the command whose lease would be first to end early.
	earliest *command
	grantAt  stream.Time
	// seenAt is when the last block was first seen.
	seenAt time.Duration
}

// fastestClock is the real time, plus all that any monotonic clock has gained on it so far.
// That is the drift that leases are allowed. Wall clocks have no part in it.
func (w *world) fastestClock() time.Duration {
	shown := w.Now()
	for _, c := range slices.Concat(w.machines, w.formers) {
		shown += c.clock.gain(w.Now())
	}
	return shown
}

func apart(from, to stream.Time) time.Duration { return to.UTC().Sub(from.UTC()) }

// leaseTime checks a block that is seen for the first time: no lease of any length has
// ended before it has lasted that long from when it was asked for.
func (k *checker) leaseTime(previous stream.Header, b stream.Block) {
	w, l, now := k.w, &k.leases, b.Lease.Time
	if now < previous.Lease.Time || now == 0 && b.Count > 0 {
		w.fail(LeaseTime, "block %+v follows %+v", b.Header, previous)
	}
	for _, cmd := range k.committed[b.FirstIndex-1 : b.NextIndex()-1] {
		if l.earliest == nil || apart(l.grantAt, now) < cmd.askedAt-l.earliest.askedAt {
			l.earliest, l.grantAt = cmd, now
		}
	}
	if l.seenAt = w.Now(); l.earliest == nil {
		return
	}
	if counted, passed := apart(l.grantAt, now), w.fastestClock()-l.earliest.askedAt; counted > passed {
		w.fail(LeaseTime, "block %d counts %v since index %d, which was sent %v ago", b.Number, counted, l.earliest.index, passed)
	}
}

// pauseAll stops every core at once, with statuses under way.
func (w *world) pauseAll(d time.Duration) {
	w.tracef("all cores pause for %v", d)
	for _, c := range w.cores {
		if p := c.process; p != nil {
			p.pauses++
			w.After(d, p.resume)
		}
	}
}

// tryTime puts a settled cluster through one of the scenes that are hard on time.
func (w *world) tryTime() {
	if w.shape.manyWrongClocks {
		w.jumpWallClocks()
	}
	if len(w.cores) > 1 && w.chance(0.5) {
		w.churnLeaders()
	} else {
		w.pauseUnderLoad()
	}
}

// jumpWallClocks sets all wall clocks far ahead until a block has that time, and then back.
func (w *world) jumpWallClocks() {
	const century = 100 * 365 * 24 * time.Hour
	w.tracef("all wall clocks jump ahead, and back")
	for _, c := range w.cores {
		w.misset(c)
		c.wallOffset = century
	}
	w.awaitBlock(func(h stream.Header) bool { return h.Time > startTime.Add(century) })
	for _, c := range w.cores {
		c.wallOffset = 0
	}
	w.keepsPace(0, func() { w.RunUntil(w.Now() + time.Second) })
}

// churnLeaders restarts each leader of an idle stream before its first idle block would be due.
func (w *world) churnLeaders() {
	const terms = 5
	w.keepsPace(terms, func() {
		for range terms {
			c := w.leader()
			w.tracef("core %d is restarted", c.id)
			c.kill()
			w.After(w.upTo(w.shape.beat), c.start)
			since := w.Now()
			w.awaitBlock(func(stream.Header) bool { return w.check.leases.seenAt > since })
			w.RunUntil(w.Now() + 2*w.shape.beat + w.upTo(300*time.Millisecond))
		}
	})
}

// keepsPace requires that the clock of leases counts all the time that a scene takes, but
// for the way of two messages at each election. Any other loss grows with the scene's length.
func (w *world) keepsPace(elections int, scene func()) {
	fresh := func() (stream.Time, time.Duration) {
		since := w.Now()
		w.awaitBlock(func(stream.Header) bool { return w.check.leases.seenAt > since })
		return w.check.blocks[len(w.check.blocks)-1].Lease.Time, w.check.leases.seenAt
	}
	from, fromAt := fresh()
	ballots := w.result.Ballots
	scene()
	to, toAt := fresh()
	elections = max(elections, w.result.Ballots-ballots)
	// A block is seen a commit after it was proposed.
	if lost := toAt - fromAt - apart(from, to); lost > time.Duration(elections+2)*(w.shape.beat+maxSyncLatency) {
		w.fail(LeaseTime, "the clock of leases lost %v of %v, in %d elections", lost, toAt-fromAt, elections)
	}
}

func (w *world) awaitBlock(wanted func(stream.Header) bool) {
	for start := w.Now(); !wanted(w.check.blocks[len(w.check.blocks)-1].Header); w.RunUntil(w.Now() + time.Millisecond) {
		if w.Now()-start > settleLimit {
			w.fail(LeaseTime, "time stands still in an idle stream\n%s", w.describe())
		}
	}
}

// pauseUnderLoad holds the commands that wait out a pause of all cores to the time of a calm cluster.
func (w *world) pauseUnderLoad() {
	if w.loaded = true; w.walls.outvoted(w.majority()) { // at first only a majority is in touch again
		w.walls.calmSince = w.Now()
	}
	w.RunUntil(w.Now() + w.upTo(2*w.shape.sendEvery))
	w.pauseAll(3 * maxTimeLag)
	w.RunUntil(w.Now() + 3*maxTimeLag)
	w.settle()
	w.walls.calmSince = 0
}
