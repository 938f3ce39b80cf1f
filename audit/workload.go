package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/audit/history"
)

// patience is how long a whole cluster may take to recover before it counts as stuck.
const patience = 90 * time.Second

// sites are where Go clients sit. A cut can part them from nodes.
var sites = numbered("site", 3)

// target is a cluster as its users know it.
type target struct {
	// operator is a credentials file.
	operator         string
	cores, receivers []string
	address          func(party, node string) string
	// embed describes the receiver inside the recorder, but for its seeds. Without
	// credentials there is none.
	embed tidewater.ReceiverConfig
}

func (t target) nodes() []string { return slices.Concat(t.cores, t.receivers) }

func (t target) addresses(party string, nodes []string) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, t.address(party, node))
	}
	return addresses
}

type loadFlags struct {
	Seed uint64 `default:"1" help:"Seeds the load and the choice of faults."`
	Rate int    `default:"3000" help:"Commands a second from the pipelining clients."`
	Trim bool   `default:"true" negatable:"" help:"Trim the log now and then."`
}

// workload is the cluster's users, and the record of what they see.
type workload struct {
	target
	loadFlags
	api *jsonAPI
	// Writers start no command once offering ends. Nobody waits once ctx ends.
	ctx, offering    context.Context
	cancel, stopLoad context.CancelFunc
	writers, readers sync.WaitGroup
	users            uint64

	commands     atomic.Uint64 // how many have been made
	acknowledged atomic.Uint64 // how many attempts were committed
	// replicas holds the last index that each lock holder has applied.
	replicas [3]atomic.Uint64
	// last is the index at which readers stop, or 0 while there is none.
	last atomic.Uint64

	mu     sync.Mutex // guards record until finish has returned
	record history.History
}

var began = time.Now()

// now follows the monotonic clock, so that a step of the system's cannot reorder a record.
func now() history.Time { return history.Time(began.UnixNano()) + time.Since(began) }

// sleep reports whether ctx still lasts.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// await reports whether done came true in time.
func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); !done(); {
		if time.Now().After(end) || !sleep(ctx, 20*time.Millisecond) {
			return false
		}
	}
	return true
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func shuffled(random *rand.Rand, names []string) []string {
	names = slices.Clone(names)
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}

// startWorkload waits for a cluster in which nothing is committed yet, and starts its users.
func startWorkload(ctx context.Context, flags loadFlags, t target) (*workload, error) {
	api, err := newJSONAPI(t)
	if err != nil {
		return nil, err
	}
	w := &workload{target: t, loadFlags: flags, api: api, record: history.History{Cores: t.cores}, ctx: ctx}
	if err := w.awaitReady(t.cores); err != nil {
		return nil, err
	}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.offering, w.stopLoad = context.WithCancel(w.ctx)
	for i, site := range sites {
		w.spawn(&w.writers, func(r *rand.Rand) { w.pipeline(r, site, i == 0) })
		w.spawn(&w.writers, func(r *rand.Rand) { w.holdLocks(r, site, i) })
		w.spawn(&w.writers, w.submitNamed)
	}
	w.spawn(&w.writers, w.submitImpatiently)
	w.spawn(&w.writers, w.submitNameless)
	w.spawn(&w.writers, w.resendOld)
	w.spawn(&w.writers, w.readPages)
	if flags.Trim {
		w.spawn(&w.writers, w.trim)
	}
	for _, receiver := range t.receivers {
		w.readers.Go(func() { w.follow(history.Reading{Reader: "the reader of " + receiver, Live: receiver}, receiver) })
	}
	w.spawn(&w.readers, func(r *rand.Rand) { w.runApplication(r, "the subscribing application", w.subscribeAnywhere) })
	if t.embed.Credentials != "" {
		w.spawn(&w.readers, func(r *rand.Rand) { w.runApplication(r, "the embedding application", w.startEmbedded) })
	}
	w.spawn(&w.writers, w.flood)
	return w, nil
}

// spawn starts a user with a random source of its own.
func (w *workload) spawn(group *sync.WaitGroup, user func(*rand.Rand)) {
	w.users++
	random := rand.New(rand.NewPCG(w.Seed, w.users))
	group.Go(func() { user(random) })
}

func (w *workload) write(change func(*history.History)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.record)
}

func (w *workload) trouble(format string, args ...any) {
	w.write(func(h *history.History) { h.Troubles = append(h.Troubles, fmt.Sprintf(format, args...)) })
}

func (w *workload) awaitReady(nodes []string) error {
	for _, node := range nodes {
		var status nodeStatus
		if !await(w.ctx, patience, func() bool { status = w.api.status(w.ctx, node); return status.WaitingFor == "" }) {
			return fmt.Errorf("%s is not ready after %v: %s", node, patience, status.WaitingFor)
		}
	}
	return nil
}

// finish ends the load on a cluster that is whole again. Every writer must get its
// answers. After lastFault, every reader must reach the end, and every node must
// serve all that is not trimmed.
func (w *workload) finish(lastFault func()) {
	defer w.api.client.CloseIdleConnections()
	defer w.cancel()
	w.stopLoad()
	w.within("the writers' last commands", w.writers.Wait)
	lastFault()
	if err := w.awaitReady(w.nodes()); err != nil {
		w.trouble("%v", err)
		w.cancel()
	}
	// One more command shows where the order ends, and wakes the readers. Two are
	// needed, since a reader may pass the first before last is set.
	w.within("a last command", func() {
		w.last.Store(w.submitOne() + 1)
		w.submitOne()
	})
	for _, node := range w.nodes() {
		w.readers.Go(func() { w.follow(history.Reading{Reader: "the last reader of " + node}, node) })
	}
	w.within("the readers", w.readers.Wait)
}

// within gives up the whole run if wait takes too long.
func (w *workload) within(what string, wait func()) {
	defer time.AfterFunc(patience, func() {
		w.trouble("%s did not finish within %v of the last fault", what, patience)
		for _, node := range w.nodes() {
			w.trouble("%s: %+v", node, w.api.status(w.ctx, node))
		}
		w.cancel()
	}).Stop()
	wait()
}
