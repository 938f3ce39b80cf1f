package archive

// What a restore needs beside the blocks: checkpoints, snapshots and revocations.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// coarsestGrain is the most of the stream's time that a restore has to replay, as long as the cores have checkpoints.
const coarsestGrain = 10 * time.Minute

// retentionSteps is in how many steps, at least, the retention passes through its span.
const retentionSteps = 32

// recheckEvery is how long a writer trusts that a snapshot is still stored.
const recheckEvery = time.Minute

// grain returns the least time between two checkpoints, which is also the step of the retention.
func (w *Writer) grain() time.Duration {
	if w.Retain == 0 {
		return coarsestGrain
	}
	return min(coarsestGrain, w.Retain/retentionSteps)
}

// checkpointIsDue is also true after a gap, which cannot be replayed.
func (s *session) checkpointIsDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tip.Time >= s.checkpointed.Time.Add(s.grain()) || s.checkpointed.Block < s.skipped.Block
}

// askForCheckpoint sees to it that the retention has places to cut at. A quiet stream makes few by itself.
func (s *session) askForCheckpoint(ctx context.Context) error {
	s.mu.Lock()
	tip, newest := s.tip, later(s.bounds().first, s.checkpointed)
	s.mu.Unlock()
	if s.Retain == 0 || tip.NextIndex <= newest.NextIndex || tip.Time < newest.Time.Add(s.Retain/retentionSteps) {
		return nil
	}
	return s.Source.AskForCheckpoint(ctx, s.Epoch, newest.Block)
}

// storeCheckpoint stores the source's checkpoint for a block, if that is newer than the archive's.
func (s *session) storeCheckpoint(ctx context.Context, block uint64) error {
	s.mu.Lock()
	above := s.checkpointed.Block
	s.mu.Unlock()
	name, err := s.copyCheckpoint(ctx, block, above)
	if err != nil {
		return fmt.Errorf("cannot store a checkpoint: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checkpointed = later(s.checkpointed, name.Point)
	return nil
}

// copyCheckpoint stores what Source.Checkpoint gives, if anything.
func (s *session) copyCheckpoint(ctx context.Context, block, above uint64) (name CheckpointName, _ error) {
	signed, err := s.Source.Checkpoint(ctx, s.Epoch, block, above)
	if err != nil || len(signed.Content) == 0 {
		return name, err
	}
	checkpoint, err := s.decodeCheckpoint(signed)
	if err != nil {
		return name, err
	}
	name = s.checkpointName(checkpoint.Header)
	if err := put(ctx, s.store, name.String(), signed.wrapped(checkpoint.Header.Format)); err != nil {
		return name, err
	}
	return name, s.putReceipt(ctx, name.String())
}

func (s *session) putReceipt(ctx context.Context, name string) error {
	return put(ctx, s.store, name+receiptSuffix, nil)
}

// storeExtras stores the revocations and the snapshots of a head.
func (s *session) storeExtras(ctx context.Context, head Head) error {
	var failures []error
	if len(head.Revocations) > 0 {
		name := revocationsName(sha256.Sum256(head.Revocations))
		failures = append(failures, s.ensure(ctx, name, func() error { return put(ctx, s.store, name, head.Revocations) }))
	}
	// One that is withdrawn may be published again.
	s.sighted = slices.DeleteFunc(s.sighted, func(old stream.Snapshot) bool { return !slices.Contains(head.Snapshots, old) })
	for _, snapshot := range head.Snapshots {
		failures = append(failures, s.storeSnapshot(ctx, snapshot, head.Last.Time))
	}
	return errors.Join(append(failures, s.storeReplaced(ctx, head))...)
}

// storeReplaced stores the snapshots that the cores keep only for archives, and lets go of them. One that they had no
// room for is no failure.
func (s *session) storeReplaced(ctx context.Context, head Head) (err error) {
	maps.DeleteFunc(s.missed, func(_ stream.Snapshot, at time.Time) bool { return time.Since(at) >= recheckEvery })
	var copied []stream.Snapshot
	var isNews bool
	for _, snapshot := range head.Replaced {
		if _, missed := s.missed[snapshot]; missed {
			continue
		}
		if slices.Contains(s.copied, snapshot) {
			copied = append(copied, snapshot)
			continue
		}
		switch failure := s.storeSnapshot(ctx, snapshot, head.Last.Time); {
		case failure == nil:
			copied, isNews = append(copied, snapshot), true
		case errors.Is(failure, ErrNoSnapshot):
			s.logger().Warn("the archive lacks a replaced snapshot", "error", failure)
			s.missed[snapshot] = time.Now()
		default:
			err = failure
		}
	}
	if isNews && s.Registry != nil {
		switch noteErr := s.noteCopies(ctx, copied); {
		case errors.Is(noteErr, errInDoubt):
			return err
		case noteErr != nil:
			return errors.Join(err, noteErr)
		}
	}
	s.copied = copied
	return err
}

// noteCopies lets the cores delete some replaced snapshots.
func (s *session) noteCopies(ctx context.Context, copied []stream.Snapshot) error {
	if err := s.passToken(ctx, 0); err != nil {
		return err
	}
	return s.Registry.NoteCopies(ctx, s.id, copied)
}

// storeSnapshot also notes that it was in use by a time.
func (s *session) storeSnapshot(ctx context.Context, snapshot stream.Snapshot, now stream.Time) error {
	err := s.ensure(ctx, s.snapshot(snapshot), func() error { return s.copySnapshot(ctx, snapshot) })
	// A backup is not signed, and has no retention.
	if err == nil && len(s.Authority) > 0 && !slices.Contains(s.sighted, snapshot) {
		if err = s.sight(ctx, snapshot, sighting{now, true}); err == nil {
			s.sighted = append(s.sighted, snapshot)
		}
	}
	return err
}

// ensure writes an object and its receipt, unless it has one. It looks again now and then, since both may be lost.
func (s *session) ensure(ctx context.Context, name string, write func() error) error {
	maps.DeleteFunc(s.extras, func(_ string, at time.Time) bool { return time.Since(at) >= recheckEvery })
	if _, known := s.extras[name]; known {
		return nil
	}
	stored, err := has(ctx, s.store, name+receiptSuffix)
	if err == nil && !stored {
		if err = write(); err == nil {
			err = s.putReceipt(ctx, name)
		}
	}
	if err == nil {
		s.extras[name] = time.Now()
	}
	return err
}

func (s *session) copySnapshot(ctx context.Context, snapshot stream.Snapshot) error {
	content, err := s.Source.Snapshot(ctx, snapshot)
	if err == nil {
		err = s.putSnapshot(ctx, snapshot, content)
	}
	if err != nil {
		return fmt.Errorf("cannot store the snapshot at index %d in %s: %w", snapshot.Index,
			metadata.LineName(snapshot.Application), err)
	}
	return nil
}
