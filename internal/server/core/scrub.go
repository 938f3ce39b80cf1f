package core

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/storage/repair"
)

const (
	// scrubEvery is the time from the start of one pass over the log to that of the next.
	scrubEvery = 24 * time.Hour
	// scrubRestRatio is how many times as long as it has read a pass rests, so it
	// takes a hundredth of any disk's time, and yields to a busy one.
	scrubRestRatio = 100
	// lateRestRatio takes its place while a pass is too far behind to end within scrubEvery.
	lateRestRatio = 4
)

// scrub reads the blocks that nobody asks for, so that damage is repaired while
// other cores still have good copies.
func (h *history) scrub(ctx context.Context) {
	for began := time.Now(); h.scrubOnce(ctx) && wake.After(ctx, max(scrubEvery-time.Since(began), houseEvery)) == nil; {
		began = time.Now()
	}
}

// scrubOnce reads all from the disk itself. It returns false if the context ended first.
func (h *history) scrubOnce(ctx context.Context) bool { return h.scrubAt(ctx, newScrubPace()) }

func (h *history) scrubAt(ctx context.Context, pace *scrubPace) bool {
	rest := func(done float64) error {
		pace.done = done
		return pace.rest(ctx)
	}
	err := repair.Scrub{Log: h.Log, Logger: h.logger, Start: rand.Uint64(), Rest: rest}.Run()
	if err != nil && ctx.Err() == nil {
		h.logger.Error("could not check or repair the log", "error", err)
	}
	return ctx.Err() == nil
}

// scrubSnapshots does for the snapshots what scrub does for the blocks.
func (c *Core) scrubSnapshots(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wake.After(ctx, scrubEvery) {
		pace := newScrubPace()
		c.keeper.Scrub(func() error { return pace.rest(ctx) })
	}
}

// scrubPace keeps a pass to its share of the disk's time.
type scrubPace struct {
	began, since time.Time
	owed         time.Duration
	// done is the share of the pass that lies behind it, if that is known.
	done float64
	// awaited says that an operator waits for the pass, which then rests only as long as it has read.
	awaited bool
}

func newScrubPace() *scrubPace { return &scrubPace{began: time.Now(), since: time.Now(), done: 1} }

// rest counts the time since the last call as work, and sleeps once enough rest is owed.
func (p *scrubPace) rest(ctx context.Context) (err error) {
	rest := scrubRestRatio * time.Since(p.since)
	if p.awaited {
		rest = time.Since(p.since)
	} else if time.Since(p.began) > time.Duration(p.done*float64(scrubEvery))+time.Minute {
		rest = lateRestRatio * time.Since(p.since)
	}
	if p.owed += rest; p.owed >= houseEvery {
		p.owed, err = 0, wake.After(ctx, p.owed)
	}
	p.since = time.Now()
	return err
}
