package steward

// The machine fetches the blocks for the log's holes: see paxos/holes.go. What is left is to
// store them, and to deal with a hole that no core can fill.

import (
	"context"
	"time"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// storeFills stores what has come for the holes, while the votes go on.
func (s *Steward) storeFills(ctx context.Context) {
	for {
		runs, ok := s.fills.Take(ctx)
		if !ok {
			return
		}
		assert.That(len(runs) == 1, "the machine waits for each fill")
		if err := s.Log.Fill(runs[0]...); err != nil {
			s.Logger.Error("could not repair a block", "block", runs[0][0].Number, "error", err)
			_ = s.Tasks.Sleep(ctx, stream.DeliveryDeadline/2) // The next take meets its error.
		} else {
			s.Logger.Warn("fetched damaged blocks from the other cores", "from", runs[0][0].Number, "count", len(runs[0]))
		}
		if s.Log.Doubts() { // A fault that passes must not fill the disk with second copies.
			_ = s.Tasks.Sleep(ctx, stream.DeliveryDeadline/2) // The next take meets its error.
		}
		s.Mutex.Lock()
		s.Machine.Filled()
		s.Mutex.Unlock()
	}
}

// rereadHoles tries again what the disk has failed to read, and returns when that is next due.
func (s *Steward) rereadHoles() (due time.Time) {
	began := s.Tasks.Now()
	if err := s.Log.Reread(began); err != nil {
		s.Logger.Warn("could not read the log's holes again", "error", err)
	}
	return s.Tasks.Now().Add(max(s.Tasks.Now().Sub(began), stream.DeliveryDeadline/2))
}

// coverHoles asks for a checkpoint after a hole that lasts. Without one a start would rewind
// to that hole, and if no core can fill it, none could go on.
func (s *Steward) coverHoles(ctx context.Context) {
	for covered := uint64(0); s.Tasks.Sleep(ctx, choresEvery) == nil; {
		last := s.Log.Uncovered()
		if last > covered && s.Decide(ctx, metadata.Checkpoint{}) == nil {
			covered = last
		}
	}
}

// storeCheckpoints works beside the writer. All cores make theirs at the same block, so no vote may wait for one.
func (s *Steward) storeCheckpoints(ctx context.Context) {
	for {
		waiting, ok := s.checkpoints.Take(ctx)
		if !ok {
			return
		}
		for _, checkpoint := range waiting {
			if err := s.Log.AddCheckpoint(checkpoint); err != nil {
				s.Logger.Warn("could not store a checkpoint", "error", err)
				_ = s.Tasks.Sleep(ctx, stream.DeliveryDeadline/2) // The next take meets its error.
				s.checkpoints.Put(waiting[len(waiting)-1])
				break
			}
		}
	}
}
