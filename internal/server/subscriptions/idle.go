package subscriptions

// An empty page says that no command at its index was acknowledged before the call. Ticks cannot show that: one may come
// from a core that has yet to miss the others, or have waited on a line. A read index that was asked for during the call can.
//
// The reasons are in journal/decisions: 9600.

import (
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/client/current"
	"tidewater.example/tidewater/internal/stream"
)

// askAfter is how long a page stays empty before the cores are asked. It is also the least time between a node's questions.
const askAfter = stream.DeliveryDeadline * 3 / 4

// inquiries lets all the calls that have begun share one question to the cores.
type inquiries struct {
	read current.ReadFunc

	mu     sync.Mutex
	latest *inquiry
}

// inquiry is a question for a read index. Its answer, and the commands that this tells of, are due stream.DeliveryDeadline after askedAt.
type inquiry struct {
	askedAt time.Time
	// answered is closed once index is set.
	answered chan struct{}
	index    uint64
}

// after returns an inquiry that has begun after a time.
func (all *inquiries) after(began time.Time) *inquiry {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.latest != nil && all.latest.askedAt.After(began) {
		return all.latest
	}
	q := &inquiry{askedAt: time.Now(), answered: make(chan struct{})}
	all.latest = q
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), stream.DeliveryDeadline)
		defer cancel()
		if at, err := all.read(ctx); err == nil {
			q.index = at.Index
			close(q.answered)
		}
	}()
	return q
}

// knows reports whether the answer has come, and whether it says that the command at an index exists.
func (q *inquiry) knows(index uint64) (answered, exists bool) {
	select {
	case <-q.answered:
		return true, index <= q.index
	default:
		return false, false
	}
}

func (q *inquiry) overdue() bool { return time.Since(q.askedAt) >= stream.DeliveryDeadline }

// inquire returns a function that gives a call its inquiry. That begins early enough for an idle page to be on time, unless stop comes first.
func (h Handler) inquire() (get func() *inquiry, stop func() bool) {
	began := time.Now()
	get = sync.OnceValue(func() *inquiry { return h.inquiries.after(began) })
	return get, time.AfterFunc(askAfter, func() {
		if h.ReadIndex != nil && !h.Stale() { // A stale page needs no answer, and the cores may have enough to do.
			get()
		}
	}).Stop
}
