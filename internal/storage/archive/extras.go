package archive

// What a restore needs beside the blocks: checkpoints, snapshots and revocations.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/stream"
)

// coarsestGrain is the most of the stream's time that a restore has to replay, as long as the cores have checkpoints.
const coarsestGrain = 10 * time.Minute

// grain returns the least time between two checkpoints, which is also the step of the retention.
func (w *Writer) grain() time.Duration {
	if w.Retain == 0 {
		return coarsestGrain
	}
	return min(coarsestGrain, w.Retain/32)
}

// checkpointIsDue is also true after a gap, which cannot be replayed.
func (s *session) checkpointIsDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tip.Time >= s.checkpointed.Time.Add(s.grain()) || s.checkpointed.Block < s.skipped.Block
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
	for _, snapshot := range head.Snapshots {
		failures = append(failures, s.ensure(ctx, s.snapshot(snapshot),
			func() error { return s.copySnapshot(ctx, snapshot) }))
	}
	return errors.Join(failures...)
}

// ensure writes an object and its receipt, unless it has one.
func (s *session) ensure(ctx context.Context, name string, write func() error) error {
	if s.extras[name] {
		return nil
	}
	_, err := get(ctx, s.store, name+receiptSuffix, nil)
	if errors.Is(err, fs.ErrNotExist) {
		if err = write(); err != nil {
			return err
		}
		err = s.putReceipt(ctx, name)
	}
	s.extras[name] = err == nil
	return err
}

func (s *session) copySnapshot(ctx context.Context, snapshot stream.Snapshot) error {
	content, err := s.Source.Snapshot(ctx, snapshot)
	if err == nil {
		err = s.store.Put(ctx, s.snapshot(snapshot), packSnapshot(snapshot, content), -1)
		err = errors.Join(err, content.Close())
	}
	if err != nil {
		return fmt.Errorf("cannot store the snapshot at index %d in %s: %w", snapshot.Index,
			facts.LineName(snapshot.Application), err)
	}
	return nil
}
