// Package sim is the kernel of the simulators: virtual time and a queue of
// events, run on one thread in an order that depends on nothing but the calls.
package sim

import "time"

// Queue holds events of type E until their time comes. Events that are due at
// the same time come out in the order they went in. The zero value is ready.
//
// The heap is written out, and holds only keys, because container/heap would
// allocate for each of the billion events in a large run.
type Queue[E any] struct {
	now    time.Duration
	added  uint64
	heap   []key
	events []E
	free   []int // unused places in events
}

type key struct {
	at    time.Duration
	order uint64
	place int
}

func (a key) before(b key) bool { return a.at < b.at || a.at == b.at && a.order < b.order }

const heapArity = 4

// Now returns the virtual time.
func (q *Queue[E]) Now() time.Duration { return q.now }

// Len returns the number of waiting events.
func (q *Queue[E]) Len() int { return len(q.heap) }

// After schedules e for d from now.
func (q *Queue[E]) After(d time.Duration, e E) { q.At(q.now+d, e) }

// At schedules e for the given time, or for now if that has passed.
func (q *Queue[E]) At(at time.Duration, e E) {
	q.added++
	k := key{at: max(at, q.now), order: q.added, place: len(q.events)}
	if n := len(q.free); n > 0 {
		k.place, q.free = q.free[n-1], q.free[:n-1]
		q.events[k.place] = e
	} else {
		q.events = append(q.events, e)
	}
	i := len(q.heap)
	q.heap = append(q.heap, k)
	for i > 0 && k.before(q.heap[(i-1)/heapArity]) {
		q.heap[i] = q.heap[(i-1)/heapArity]
		i = (i - 1) / heapArity
	}
	q.heap[i] = k
}

// Next moves the time to the earliest event and returns it. If none is due by
// until, it moves the time to until and returns false.
func (q *Queue[E]) Next(until time.Duration) (E, bool) {
	var none E
	if len(q.heap) == 0 || q.heap[0].at > until {
		q.now = max(q.now, until)
		return none, false
	}
	first := q.heap[0]
	q.removeFirst()
	e := q.events[first.place]
	q.events[first.place] = none
	q.free = append(q.free, first.place)
	q.now = first.at
	return e, true
}

func (q *Queue[E]) removeFirst() {
	h, i := q.heap, 0
	n := len(h) - 1
	for {
		least := n
		for c := i*heapArity + 1; c < min((i+1)*heapArity+1, n); c++ {
			if h[c].before(h[least]) {
				least = c
			}
		}
		h[i] = h[least]
		if least == n {
			break
		}
		i = least
	}
	q.heap = h[:n]
}

// Kernel is a Queue of functions.
type Kernel struct{ Queue[func()] }

// RunUntil runs every function that is due by the given time.
func (k *Kernel) RunUntil(until time.Duration) {
	for f, ok := k.Next(until); ok; f, ok = k.Next(until) {
		f()
	}
}
