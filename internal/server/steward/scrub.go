package steward

import (
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/base/task"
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

// scrubLog reads the blocks that nobody asks for, so that damage is repaired while
// other cores still have good copies.
func (s *Steward) scrubLog(ctx context.Context) {
	for ctx.Err() == nil {
		next := s.Tasks.Now().Add(scrubEvery)
		s.scrubOnce(ctx)
		_ = s.Tasks.Sleep(ctx, max(next.Sub(s.Tasks.Now()), choresEvery)) // The loop's condition meets its error.
	}
}

// scrubOnce reads all from the disk itself.
func (s *Steward) scrubOnce(ctx context.Context) { _ = s.scrubAt(ctx, newScrubPace(s.Tasks)) }

// scrubAt logs the error that it returns.
func (s *Steward) scrubAt(ctx context.Context, pace *scrubPace) error {
	rest := func(done float64) error {
		pace.done = done
		return pace.rest(ctx)
	}
	err := repair.Scrub{Log: s.Log, Logger: s.Logger, Start: s.Tasks.Uint64(), Rest: rest}.Run()
	if err != nil && ctx.Err() == nil {
		s.Logger.Error("could not check or repair the log", "error", err)
	}
	return err
}

// scrubSnapshots does for the snapshots what scrubLog does for the blocks.
func (s *Steward) scrubSnapshots(ctx context.Context) {
	for ; ctx.Err() == nil; _ = s.Tasks.Sleep(ctx, scrubEvery) {
		_ = s.scrubSnapshotsAt(ctx, newScrubPace(s.Tasks)) // It is logged.
	}
}

// scrubSnapshotsAt logs the error that it returns.
func (s *Steward) scrubSnapshotsAt(ctx context.Context, pace *scrubPace) error {
	err := s.Keeper.Scrub(func() error { return pace.rest(ctx) })
	if err != nil && ctx.Err() == nil {
		s.Logger.Error("could not check a snapshot", "error", err)
	}
	return err
}

// Scrub reads all that the core stores, once, for somebody who waits. It logs the errors that it returns.
func (s *Steward) Scrub(ctx context.Context) error {
	_, filesErr := s.checkFiles(false)
	pace := newScrubPace(s.Tasks)
	pace.awaited = true
	return errors.Join(filesErr, s.scrubSnapshotsAt(ctx, pace), s.scrubAt(ctx, pace))
}

// scrubPace keeps a pass to its share of the disk's time.
type scrubPace struct {
	tasks        task.Scheduler
	began, since time.Time
	owed         time.Duration
	// done is the share of the pass that lies behind it, if that is known.
	done float64
	// awaited says that an operator waits for the pass, which then rests only as long as it has read.
	awaited bool
}

func newScrubPace(tasks task.Scheduler) *scrubPace {
	return &scrubPace{tasks: tasks, began: tasks.Now(), since: tasks.Now(), done: 1}
}

// rest counts the time since the last call as work, and sleeps once enough rest is owed.
func (p *scrubPace) rest(ctx context.Context) (err error) {
	rest := scrubRestRatio * p.tasks.Now().Sub(p.since)
	if p.awaited {
		rest = p.tasks.Now().Sub(p.since)
	} else if p.tasks.Now().Sub(p.began) > time.Duration(p.done*float64(scrubEvery))+time.Minute {
		rest = lateRestRatio * p.tasks.Now().Sub(p.since)
	}
	if p.owed += rest; p.owed >= choresEvery {
		p.owed, err = 0, p.tasks.Sleep(ctx, p.owed)
	}
	p.since = p.tasks.Now()
	return err
}
