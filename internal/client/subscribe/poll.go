package subscribe

import (
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/node/progress"
)

// ErrNotAtHand says that Poll would have had to wait.
var ErrNotAtHand = errors.New("the next block is not at hand")

// noWait has ended. A node's own cursor looks at its context only when it would wait.
var noWait = func() context.Context {
	ctx, cancel := context.WithDeadline(context.Background(), time.Time{})
	cancel()
	return ctx
}()

// Poll is Next without a wait, for a subscription to a node of this process. After ErrNotAtHand, it can go on.
func (s *Subscription) Poll() (Run, error) {
	if replaced := s.tracker.Replaced(); replaced != nil && replaced.Err() != nil {
		return Run{}, progress.ErrReplaced
	}
	if s.Preparing() || s.Loading() {
		return Run{}, ErrNotAtHand
	}
	run, err := s.nextRun(noWait)
	if errors.Is(err, context.DeadlineExceeded) {
		return Run{}, ErrNotAtHand
	}
	return run, err
}
