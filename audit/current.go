package main

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// The first few receivers have a dispatcher: an application with a named subscription.
const dispatchers, dispatch = 3, "dispatch"

// newRandom returns a source for a user that spawn does not start.
func (w *workload) newRandom(user int) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, ^uint64(user)))
}

// askWhatIsCurrent calls for read indexes, and awaits the dispatchers.
func (w *workload) askWhatIsCurrent() {
	var users sync.WaitGroup
	defer users.Wait()
	passed := map[string]*atomic.Uint64{}
	for _, receiver := range w.receivers[:min(dispatchers, len(w.receivers))] {
		own := new(atomic.Uint64)
		own.Store(w.kept)
		passed[receiver] = own
		users.Go(func() { w.runDispatcher(receiver, own) })
	}
	users.Go(func() { w.readIndexes(w.newRandom(len(sites))) })
	w.awaitDispatchers(w.newRandom(len(sites)+1), passed)
}

// readIndexes asks any node in JSON. A call may wait at a node that is paused or cut off, while others go on.
func (w *workload) readIndexes(random *rand.Rand) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for sleep(w.offering, upTo(random, 100*time.Millisecond)) {
		read := history.IndexRead{Node: pick(random, w.nodes()), Call: now()}
		calls.Go(func() {
			var answer jsonCommand
			if w.api.call(w.offering, time.Second, read.Node, "IndexService/ReadIndex", struct{}{}, &answer) == "" {
				read.Return, read.Index = now(), answer.Index
				w.write(func(h *history.History) { h.IndexReads = append(h.IndexReads, read) })
			}
		})
	}
}

// lockView is a holder's replica, as of an index.
type lockView struct {
	mu      sync.Mutex // guards the fields below
	applied uint64
	holders map[int]int
}

// lookAtLocks reads who holds a lock from a replica, once that has reached a read index.
func (w *workload) lookAtLocks(ctx context.Context, from *tidewater.Subscriber, view *lockView, holder int) {
	for random := w.newRandom(holder); sleep(ctx, upTo(random, 100*time.Millisecond)); {
		op := history.LockOp{Lock: random.IntN(lockCount), Look: true, Call: now()}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		next, err := from.ReadIndex(brief)
		for going := err == nil; going; going = !op.Answered && sleep(brief, 5*time.Millisecond) {
			view.mu.Lock()
			op.Holder, op.OK = view.holders[op.Lock]
			op.Answered, op.Return = view.applied+1 >= next.Index, now()
			view.mu.Unlock()
		}
		cancel()
		if op.Answered {
			w.write(func(h *history.History) { h.Locks = append(h.Locks, op) })
		}
	}
}

// dispatcherSource now and then sleeps on a command, and notes each index that it is past.
type dispatcherSource struct {
	*tidewater.Subscriber
	passed *atomic.Uint64
}

func (s dispatcherSource) Subscribe(ctx context.Context, at tidewater.Position) iter.Seq2[tidewater.Command, error] {
	return func(yield func(tidewater.Command, error) bool) {
		s.passed.Store(max(s.passed.Load(), at.Index-1))
		napAt := time.Now()
		var failure error
		for c, err := range s.Named(dispatch).Subscribe(ctx, at) {
			if err != nil {
				failure = err
				break
			}
			if time.Now().After(napAt) {
				sleep(ctx, rand.N(500*time.Millisecond))
				napAt = time.Now().Add(rand.N(2 * time.Second))
			}
			if !yield(c, nil) {
				return
			}
			s.passed.Store(max(s.passed.Load(), c.Index))
		}
		// The reader subscribes again while it handles the error. If this one were still open, it would be the slowest.
		yield(tidewater.Command{}, failure)
	}
}

// runDispatcher begins late, so that after a restore the receiver has only its position in the old history.
func (w *workload) runDispatcher(receiver string, passed *atomic.Uint64) {
	sleep(w.offering, time.Second)
	r := history.Reading{Reader: "the dispatcher of " + receiver, From: w.kept + 1}
	w.readOnce(w.offering, r, func() (source, error) {
		subscriber, err := w.subscribe(outside, []string{receiver})
		return dispatcherSource{subscriber, passed}, err
	})
}

// awaitDispatchers waits for a recent index, or one that is to come: in JSON at any core, or in Go.
func (w *workload) awaitDispatchers(random *rand.Rand, passed map[string]*atomic.Uint64) {
	client := w.dial(sites[0])
	if client == nil {
		return
	}
	defer client.Close()
	for sleep(w.offering, upTo(random, 100*time.Millisecond)) {
		op := history.Await{Index: max(w.highest.Load(), w.kept+1) + random.Uint64N(20), Call: now()}
		timeout := upTo(random, time.Second)
		var answered bool
		if random.IntN(2) == 0 {
			answered = w.awaitInJSON(pick(random, w.cores), timeout, &op)
		} else {
			answered = w.awaitInGo(client, timeout, &op)
		}
		op.Passed = map[string]uint64{}
		for receiver, index := range passed {
			op.Passed[receiver] = index.Load()
		}
		if answered {
			w.write(func(h *history.History) { h.Awaits = append(h.Awaits, op) })
		}
	}
}

func (w *workload) awaitInJSON(core string, timeout time.Duration, op *history.Await) (answered bool) {
	var answer struct {
		Applied    bool
		Expected   int
		Stragglers []struct{ Receiver string }
	}
	request := map[string]any{"index": op.Index, "name": dispatch, "declared": true, "timeoutMs": timeout.Milliseconds()}
	code := w.api.call(w.offering, timeout+time.Second, core, "AwaitService/Await", request, &answer)
	op.Yes, op.Expected = answer.Applied, answer.Expected
	for _, s := range answer.Stragglers {
		op.Stragglers = append(op.Stragglers, s.Receiver)
	}
	return code == "" || code == "not_found"
}

func (w *workload) awaitInGo(client *tidewater.Client, timeout time.Duration, op *history.Await) (answered bool) {
	depots, err := client.Await(w.offering, tidewater.Arrival{Index: op.Index, Name: dispatch, Declared: true, Timeout: timeout})
	op.Yes, op.Expected = err == nil, depots
	late, isLate := errors.AsType[*tidewater.StragglersError](err)
	if !isLate {
		return op.Yes || errors.Is(err, tidewater.ErrNotExpected)
	}
	op.Expected = late.Expected
	for _, s := range late.Stragglers {
		op.Stragglers = append(op.Stragglers, s.Depot)
	}
	return true
}
