package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	routePrefix = "route/"
	routes      = 100_000
)

// A store is a cluster with conditional writes. A value begins with the number of the call that wrote it.
type store interface {
	// get is a current read.
	get(ctx context.Context, caller int, key string) (reading, error)
	// swap writes if the key is unchanged since a reading. It returns the write's position, or 0 if it lost.
	swap(ctx context.Context, caller int, key string, value []byte, since reading) (uint64, error)
	// follow hands on all writes in order, each with the reading that it gives, until ctx ends.
	follow(ctx context.Context, each func(key string, r reading)) error
}

// A reading is a key's value, and what a condition needs. It is zero for a key of an empty store.
type reading struct {
	// writer is the number of the call that wrote the value, at position, or 0.
	writer, position uint64
	// asOf is the point in the history that was read, for a store whose conditions take one.
	asOf any
}

func writerOf(value []byte) uint64 {
	if len(value) != commandBytes {
		return math.MaxUint64 // No call has that number.
	}
	return binary.LittleEndian.Uint64(value)
}

// drawRoute follows Zipf's law: the busiest key gets 6% of the calls, and the 316 busiest get half.
func drawRoute(random *rand.Rand) string {
	return fmt.Sprint(routePrefix, int(math.Pow(routes, random.Float64())))
}

// A contest is a store with one follower, and the record of all calls.
type contest struct {
	store
	rig     *rig
	began   time.Time
	numbers atomic.Uint64

	mu     sync.RWMutex // guards the fields below
	calls  []call
	writes []write
	cache  map[string]reading
	asOf   any
}

// compete starts a system, runs some work on it, and checks every call.
func compete(ctx context.Context, s system, dir string, limit time.Duration, work func(context.Context, *contest) ([]string, error)) (row []string, err error) {
	rig, err := newRig(trial{receivers: 1, depots: 3, patience: calm}, dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, slack+limit)
	var following sync.WaitGroup
	defer func() {
		cancel()
		following.Wait()
		err = errors.Join(err, rig.close())
	}()
	started, err := s.start(ctx, rig)
	if err != nil {
		return nil, fmt.Errorf("start: %w", err)
	}
	c := &contest{store: started.(store), rig: rig, began: time.Now(), cache: map[string]reading{}}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	following.Go(func() { fail(fmt.Errorf("the follower stopped: %w", c.follow(ctx, c.apply))) })
	if err := c.drain(ctx); err != nil {
		return nil, err
	}
	if row, err = work(ctx, c); err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	if err := c.drain(ctx); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return row, checkCalls(c.calls, c.writes)
}

func (c *contest) apply(key string, r reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writes, c.cache[key], c.asOf = append(c.writes, write{key, r.writer, r.position}), r, r.asOf
}

func (c *contest) cached(key string) reading {
	c.mu.RLock()
	defer c.mu.RUnlock()
	r := c.cache[key]
	r.asOf = c.asOf
	return r
}

// drain writes a key that nobody else does, and waits until the follower has that.
func (c *contest) drain(ctx context.Context) error {
	const key = routePrefix + "end"
	if err := retry(ctx, func(ctx context.Context) error { _, err := c.get(ctx, 0, key); return err }); err != nil {
		return err
	}
	last, err := c.call(ctx, 0, key, getAndSwap, make([]byte, commandBytes))
	if err != nil {
		return err
	}
	c.keep([]call{last})
	for c.cached(key).writer != last.Number && sleep(ctx, 10*time.Millisecond) {
	}
	return context.Cause(ctx)
}

func (c *contest) keep(calls []call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls = append(c.calls, calls...)
}

// A habit is what a caller does with each key.
type habit int

const (
	getOnly habit = iota
	getAndSwap
	// swapOnly stands on what the follower has seen.
	swapOnly
)

func (c *contest) call(ctx context.Context, caller int, key string, h habit, value []byte) (made call, err error) {
	made = call{Key: key, Current: h != swapOnly, Began: time.Since(c.began)}
	var seen reading
	if h == swapOnly {
		seen = c.cached(key)
	} else if seen, err = c.get(ctx, caller, key); err != nil {
		return made, err
	}
	if made.Seen = seen.writer; h != getOnly {
		made.Number = c.numbers.Add(1)
		binary.LittleEndian.PutUint64(value, made.Number)
		made.Position, err = c.swap(ctx, caller, key, value, seen)
	}
	made.Ended = time.Since(c.began)
	return made, err
}

// load keeps some callers busy. It returns the calls that ended in the last three quarters of the time.
func (c *contest) load(ctx context.Context, callers int, h habit, length time.Duration) (tally, error) {
	from := time.Since(c.began)
	all := make([][]call, callers)
	var group errgroup.Group
	for caller := range callers {
		group.Go(func() error {
			var seed [32]byte
			binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
			source, value := rand.NewChaCha8(seed), make([]byte, commandBytes)
			for random := rand.New(source); time.Since(c.began) < from+length; {
				if h != getOnly {
					_, _ = source.Read(value) // It cannot fail.
				}
				made, err := c.call(ctx, caller%clients, drawRoute(random), h, value)
				if err != nil {
					return err
				}
				all[caller] = append(all[caller], made)
			}
			return nil
		})
	}
	err := group.Wait()
	calls := slices.Concat(all...)
	c.keep(calls)
	return count(calls, from, length), err
}
