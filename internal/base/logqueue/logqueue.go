// Package logqueue stands between a node and its log, which may be a pipe that nobody
// reads or a file on a disk that hangs. Nothing in a node may wait for that.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxLines may wait. Further ones are dropped until half are written, and counted in a line of their own.
	maxLines = 1024
	// patience is how long Flush waits for one line.
	patience = time.Second
)

// Handler passes lines on to another handler, in their order. It is safe for concurrent use.
type Handler struct {
	next slog.Handler
	*queue
}

type queue struct {
	root slog.Handler

	mu      sync.Mutex // guards the fields below
	lines   []line
	dropped int
	// written is closed when the line that is being written since begun is, and nil if there is none.
	written chan struct{}
	begun   time.Time
}

type line struct {
	to     slog.Handler
	record slog.Record
}

// New returns a handler that never waits for next.
func New(next slog.Handler) Handler { return Handler{next, &queue{root: next}} }

// Enabled is that of the next handler.
func (h Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}

// WithAttrs returns a handler that shares the queue.
func (h Handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return Handler{h.next.WithAttrs(attrs), h.queue}
}

// WithGroup returns a handler that shares the queue.
func (h Handler) WithGroup(name string) slog.Handler { return Handler{h.next.WithGroup(name), h.queue} }

// Handle queues a line, or drops it.
func (h Handler) Handle(_ context.Context, record slog.Record) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.lines) >= maxLines || h.dropped > 0 {
		h.dropped++
		return nil
	}
	if h.lines = append(h.lines, line{h.next, record.Clone()}); h.written == nil {
		h.writeNext()
	}
	return nil
}

// writeNext starts on the oldest line, if there is one. The caller holds mu.
func (q *queue) writeNext() {
	if q.written = nil; len(q.lines) == 0 {
		return
	}
	l, written := q.lines[0], make(chan struct{})
	q.lines[0] = line{}
	q.lines, q.written, q.begun = q.lines[1:], written, time.Now()
	if q.dropped > 0 && len(q.lines) < maxLines/2 {
		gap := slog.NewRecord(q.begun, slog.LevelWarn, "the log did not keep up, so lines were dropped", 0)
		gap.Add("lines", q.dropped)
		q.lines, q.dropped = append(q.lines, line{q.root, gap}), 0
	}
	go func() {
		_ = l.to.Handle(context.Background(), l.record) // there is nowhere to tell of a failure
		q.mu.Lock()
		defer q.mu.Unlock()
		close(written)
		q.writeNext()
	}()
}

// Flush returns once all lines are written, or the log has taken a second over one.
func (q *queue) Flush() {
	for {
		q.mu.Lock()
		written, begun := q.written, q.begun
		q.mu.Unlock()
		if written == nil {
			return
		}
		select {
		case <-written:
		case <-time.After(time.Until(begun.Add(patience))):
			return
		}
	}
}
