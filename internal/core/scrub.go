package core

import (
	"context"
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/wake"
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
	if mended, err := h.MendMeta(); err != nil {
		h.logger.Error("could not check or repair the file meta", "error", err)
	} else if mended {
		h.logger.Warn("the file meta was damaged, and has been written again; check the disk")
	}
	if mended, err := h.MendTail(func() error { return pace.rest(ctx) }); err != nil && ctx.Err() == nil {
		h.logger.Error("could not check or repair the last segment", "error", err)
	} else if mended {
		h.logger.Warn("the last segment was damaged, and the log goes on in another; check the disk")
	}
	if names, err := h.CheckOpenings(func() error { return pace.rest(ctx) }); err != nil && ctx.Err() == nil {
		h.logger.Error("could not check the segments' openings", "error", err)
	} else if len(names) > 0 {
		h.logger.Warn("some segments begin with damage, which costs no block by itself; check the disk", "files", names)
	}
	names, err := h.MendCheckpoints(func() error { return pace.rest(ctx) })
	if err != nil && ctx.Err() == nil {
		h.logger.Error("could not check or repair the checkpoints", "error", err)
	} else if len(names) > 0 {
		h.logger.Warn("some checkpoints were damaged, and have been written again or dropped; check the disk", "files", names)
	}
	base := h.First().Number - 1
	count := max(h.Last().Number, base) - base
	// Starting anywhere covers a log whose pass takes longer than the process lives.
	start := rand.Uint64N(count + 1)
	var coldFrom, coldTo uint64
	for i := range count {
		number := base + 1 + (start+i)%count
		if number < coldFrom || number > coldTo {
			coldFrom, coldTo = h.Uncache(number)
		}
		_, _ = h.ReadBlock(number) // The log notes a hole, and the machine fills it.
		pace.done = float64(i) / float64(count)
		if pace.rest(ctx) != nil {
			return false
		}
	}
	return true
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
