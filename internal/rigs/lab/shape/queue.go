package shape

import (
	"math"
	"sync/atomic"
	"time"
)

// queue is one direction of a capped line, kept as the time until which it is
// booked. No connection books far ahead, so busy ones take turns.
type queue struct {
	nanosPerByte atomic.Uint64 // float64 bits; 0 is no cap
	booked       atomic.Int64
	express      atomic.Int64 // how far the lane for sparse connections is booked
}

// expressBytes is the largest chunk that may pass the waiting ones.
const expressBytes = 4 << 10

func (q *queue) setMbit(mbit float64) {
	var perByte float64
	if mbit > 0 {
		perByte = 8000 / mbit
	}
	q.nanosPerByte.Store(math.Float64bits(perByte))
}

// cost returns how long n bytes occupy the line.
func (q *queue) cost(n int) time.Duration {
	return time.Duration(math.Ceil(math.Float64frombits(q.nanosPerByte.Load()) * float64(n)))
}

// book takes the line for n bytes that are ready at start, and returns when the
// last of them has passed. A small chunk may use an express lane of half the
// rate, as under fair queueing. It is charged to the line all the same, so the
// chunks booked after it pay for it.
func (q *queue) book(start time.Duration, n int) time.Duration {
	cost := q.cost(n)
	if cost == 0 {
		return start
	}
	done := extend(&q.booked, start, cost)
	if n <= expressBytes && max(time.Duration(q.express.Load()), start)+2*cost < done {
		return min(done, extend(&q.express, start, 2*cost))
	}
	return done
}

func extend(until *atomic.Int64, start, cost time.Duration) time.Duration {
	for {
		old := until.Load()
		if next := max(time.Duration(old), start) + cost; until.CompareAndSwap(old, int64(next)) {
			return next
		}
	}
}

// backlog is bytes that occupy a buffer until known, rising times.
type backlog struct {
	parts []part
	bytes int
}

type part struct {
	until time.Duration
	bytes int
}

// add appends n bytes. Small parts merge, which bounds their number.
func (b *backlog) add(until time.Duration, n int) {
	b.bytes += n
	if last := len(b.parts) - 1; last >= 0 && b.parts[last].bytes+n <= expressBytes {
		b.parts[last] = part{until, b.parts[last].bytes + n}
		return
	}
	b.parts = append(b.parts, part{until, n})
}

// fallsTo returns the first time from at on when at most limit bytes are left.
func (b *backlog) fallsTo(limit int, at time.Duration) time.Duration {
	gone := 0
	for ; gone < len(b.parts) && b.parts[gone].until <= at; gone++ {
		b.bytes -= b.parts[gone].bytes
	}
	if gone > 0 {
		b.parts = b.parts[:copy(b.parts, b.parts[gone:])]
	}
	for i, left := 0, b.bytes; left > limit; i++ {
		at, left = b.parts[i].until, left-b.parts[i].bytes
	}
	return at
}
