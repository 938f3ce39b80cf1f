package steward

// A core that leaves may have the last good copy of a block or a snapshot, and damage shows only when it is read.
// So the others read all that they store, and mend it, before that core is let go.

import (
	"context"
	"errors"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/storage/repair"
	"tidewater.example/tidewater/internal/stream"
)

func (s *Steward) rereadForRemovals(ctx context.Context) {
	for s.Tasks.Sleep(ctx, choresEvery) == nil {
		round := s.rereadDue()
		if round > 0 && s.reread(ctx, round) {
			s.Mutex.Lock()
			s.rereadIn = round
			s.Mutex.Unlock()
		}
	}
}

// rereadDue returns the round that is due, or 0.
func (s *Steward) rereadDue() uint64 {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	if round, due := s.Machine.RereadDue(); due {
		return round
	}
	return 0
}

// reread returns true once all is read, and no damaged block is left that another core has.
// It gives up when its round is no longer due.
func (s *Steward) reread(ctx context.Context, round uint64) bool {
	ctx, cancel := context.WithCancel(ctx)
	awaitWatcher := task.Start(s.Tasks, func() {
		for s.Tasks.Sleep(ctx, choresEvery) == nil {
			if s.rereadDue() != round {
				cancel()
			}
		}
	})
	defer awaitWatcher()
	defer cancel()
	s.Logger.Info("reading the log and the snapshots before another core leaves")
	for errors.Is(s.Scrub(ctx), repair.ErrUnread) { // No other step that fails keeps a block from being read.
		if s.Tasks.Sleep(ctx, stream.DeliveryDeadline) != nil {
			return false
		}
	}
	for ctx.Err() == nil && s.mends() {
		_ = s.Tasks.Sleep(ctx, choresEvery) // The loop's condition meets its error.
	}
	return ctx.Err() == nil
}

func (s *Steward) mends() bool {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return s.Machine.Filling()
}
