package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tidewater.example/tidewater"
)

// restore is the subscription's tidewater.RestoreFunc.
func (r *Replica[V]) restore(s tidewater.Snapshot, state io.Reader) error {
	<-r.turn
	defer r.yieldTurn()
	if err := r.state.Restore(state); err != nil {
		return err
	}
	r.published = s.Next().Index
	r.advance(Progress{Next: s.Next(), Time: r.progress.Time})
	return nil
}

// Publish gives the cluster a snapshot of the state, and waits until that is durable.
// It does nothing if the cluster has one as new.
func (r *Replica[V]) Publish(ctx context.Context) error {
	if r.config.Client == nil {
		return errNoClient
	}
	// A file lets the replica go on during the upload, and the upload start again at another core.
	file, err := os.CreateTemp("", "tidewater-snapshot-")
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()            // nothing in it is wanted any more
	if err := os.Remove(file.Name()); err != nil { // so that no crash leaves it behind
		return err
	}
	next, err := r.save(ctx, file)
	if err != nil || next.Index == 0 {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	if _, err := r.config.Client.PublishSnapshot(ctx, next, file); err != nil && !errors.Is(err, tidewater.ErrSnapshotOutdated) {
		return err
	}
	return r.Read(ctx, func(Progress) { r.published = max(r.published, next.Index) })
}

// save writes the state and returns its position, or the zero one if there is nothing new.
func (r *Replica[V]) save(ctx context.Context, to io.Writer) (next tidewater.Position, err error) {
	var failure error
	err = r.Read(ctx, func(p Progress) {
		if p.Next.Index <= r.published {
			return
		}
		next = p.Next
		buffer := bufio.NewWriterSize(to, 1<<16)
		if err := errors.Join(r.state.Snapshot(buffer), buffer.Flush()); err != nil {
			failure = fmt.Errorf("writing the snapshot: %w", err)
		}
	})
	return next, errors.Join(err, failure)
}

func (r *Replica[V]) publishEvery(period time.Duration) {
	for {
		select {
		case <-r.Done():
			return
		case <-time.After(period):
		}
		if err := r.Publish(r.life); err != nil && r.Err() == nil {
			r.config.Logger.Warn("cannot publish a snapshot; the log is kept from the last one", "error", err, "next_try_in", period)
		}
	}
}
