package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs"
)

// restore is the subscription's tidewater.RestoreFunc.
func (r *Replica[V]) restore(s tidewater.Snapshot, state io.Reader) error {
	<-r.turn
	defer r.yieldTurn()
	source := &watchedReader{Reader: state}
	err := r.state.Restore(r.life, s, source)
	switch {
	case err == nil && source.failed:
		err = fmt.Errorf("restoring the snapshot at index %d: Restore has ignored an error of its reader, and may have kept a part of the state", s.Index)
		r.end(err)
	case errors.Is(err, tidewater.ErrSnapshotUnusable):
		r.config.Logger.Warn("cannot restore a snapshot; trying the one before, or the log", "application", s.Application, "index", s.Index, "error", err)
	case err != nil && !source.failed:
		r.end(fmt.Errorf("restoring the snapshot at index %d: %w", s.Index, err)) // before anybody reads a state that may have changed
	}
	if err != nil {
		return err
	}
	r.published = s.Next().Index
	loaded := r.progress
	loaded.Next = s.Next()
	r.advance(loaded)
	return nil
}

// Publish gives the cluster a snapshot of the state, and waits until that is durable.
// That changes nothing if the application has a later one, or the same. If it has other bytes
// at the same index, which this replica has not loaded or published, Publish returns a
// [*tidewater.SnapshotConflictError].
func (r *Replica[V]) Publish(ctx context.Context) error {
	return r.publish(ctx, func(p Progress) bool { return p.Next.Index > 1 })
}

// hasMoved reports whether the state has commands that no snapshot was known to include. That
// snapshot may be gone since, by a restore or a withdrawal. The caller has the turn.
func (r *Replica[V]) hasMoved(p Progress) bool { return p.Next.Index > r.published }

func (r *Replica[V]) publish(ctx context.Context, due func(Progress) bool) error {
	if r.config.Client == nil {
		return errNoClient
	}
	if r.config.Application == "" {
		return errNoName
	}
	// A file lets the replica go on during the upload, and the upload start again at another core.
	file, err := vfs.NewScratch("tidewater-snapshot-")
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // nothing in it is wanted any more
	var moved bool
	next, err := r.save(ctx, file, func(p Progress) bool { moved = r.hasMoved(p); return due(p) })
	if err != nil || next.Index == 0 {
		return err
	}
	_, err = r.config.Client.PublishSnapshotFor(ctx, r.config.Application, next, io.NewSectionReader(file, 0, file.Size()))
	if _, conflict := errors.AsType[*tidewater.SnapshotConflictError](err); conflict && moved || err != nil && !errors.Is(err, tidewater.ErrSnapshotOutdated) {
		return err
	}
	return r.Read(ctx, func(Progress) { r.published = max(r.published, next.Index) })
}

// save writes the state and returns its position, or the zero one if that is not due.
func (r *Replica[V]) save(ctx context.Context, to io.Writer, due func(Progress) bool) (next tidewater.Position, err error) {
	buffer := bufio.NewWriterSize(to, 1<<16)
	var finish func() error
	err = r.Read(ctx, func(p Progress) {
		if due(p) {
			next, finish = p.Next, r.capture(buffer)
		}
	})
	if finish == nil {
		return next, err
	}
	if err := errors.Join(finish(), buffer.Flush()); err != nil {
		return next, fmt.Errorf("writing the snapshot: %w", err)
	}
	return next, nil
}

func (r *Replica[V]) publishEvery(period time.Duration) {
	for {
		select {
		case <-r.Done():
			return
		case <-time.After(period):
		}
		err := r.publish(r.life, r.hasMoved)
		if conflict, ok := errors.AsType[*tidewater.SnapshotConflictError](err); ok {
			r.config.Logger.Info("another replica has published first", "detail", err)
			// Sending the state again could not change that.
			_ = r.Read(r.life, func(Progress) { r.published = max(r.published, conflict.Winner.Index+1) })
		} else if err != nil && r.Err() == nil {
			r.config.Logger.Warn("cannot publish a snapshot; the log is kept from the last one", "error", err, "next_try_in", period)
		}
	}
}
