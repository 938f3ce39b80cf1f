package leaseapi

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/lease"
)

const (
	// leastBacklog is how many bytes of commands a service that restarts can fetch at once.
	leastBacklog = 16 << 20
	// backlogPerByte keeps what a large table's snapshots cost to a small share of the stream.
	backlogPerByte = 64
)

// state is a table that publishes without holding up verdicts, and knows what a restart would have to fetch.
type state struct {
	lease.Table
	// restored is set once a snapshot is loaded.
	restored atomic.Bool
	// backlog counts the bytes of the commands since the last snapshot, and size those of that snapshot.
	backlog, size atomic.Int64
}

func (s *state) Apply(command tidewater.Command) error {
	s.backlog.Add(int64(len(command.Key) + len(command.Data)))
	return s.Table.Apply(command)
}

func (s *state) Restore(r io.Reader) error {
	err := s.Table.Restore(r)
	if err == nil {
		s.restored.Store(true)
	}
	return err
}

func (s *state) Freeze() func(io.Writer) error {
	frozen := s.Clone()
	s.backlog.Store(0)
	return func(w io.Writer) error {
		text, err := frozen.MarshalJSON()
		if err != nil {
			return err
		}
		s.size.Store(int64(len(text)))
		_, err = w.Write(text)
		return err
	}
}

// limitBacklog publishes the table before its time, whenever that spares a restart much of the stream.
func (t *table) limitBacklog(ctx context.Context, logger *slog.Logger) {
	for wake.After(ctx, 2*stream.DeliveryDeadline) == nil {
		if t.state.backlog.Load() < max(leastBacklog, backlogPerByte*t.state.size.Load()) {
			continue
		}
		if err := t.replica.Publish(ctx); err != nil {
			logger.Debug("cannot publish the table of leases early", "error", err) // the regular publishing warns
		}
	}
}
