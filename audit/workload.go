package main

import (
	"context"
	"errors"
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
	operator string
	// limited is that of the client east, if there is one.
	limited string
	// program is for submitting and reading through the command line, if it is given.
	program program
	// mixed is whether some nodes may be of an earlier release.
	mixed            bool
	cores, receivers []string
	// depots are the receivers that keep the latest commands of the hot keys, and take submits.
	depots  []string
	address func(party, node string) string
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
	Seed  uint64 `default:"1" help:"Seeds the load and the choice of faults."`
	Rate  int    `default:"3000" help:"Commands a second from the pipelining clients."`
	Trim  bool   `default:"true" negatable:"" help:"Trim the log now and then."`
	Heavy bool   `help:"Let some floods be of empty commands, and some of 170 MB."`
	Crowd bool   `help:"Register more clients than the cores remember."`
}

// workload is the cluster's users, and the record of what they see.
type workload struct {
	target
	loadFlags
	// streams has connections of its own, for gRPC.
	api, streams *jsonAPI
	// epoch is the record's first, once the cores have founded it. After a restore, parent is
	// the last epoch before it, kept the backup's last index, and keptEpoch that command's epoch.
	epoch                   atomic.Uint64
	epochs                  epochs
	parent, kept, keptEpoch uint64
	// revoked are credentials files that no node may accept. One goroutine at a time uses it.
	revoked []string
	// Writers start no command once offering ends. Nobody waits once ctx ends.
	ctx, offering    context.Context
	cancel, stopLoad context.CancelFunc
	writers, readers sync.WaitGroup
	users            uint64

	commands     atomic.Uint64 // how many have been made
	acknowledged atomic.Uint64 // how many attempts were committed
	highest      atomic.Uint64 // the highest index that was acknowledged
	quiet        atomic.Bool   // whether writers are to begin no command for now
	// followed holds the position of each follower, by its name.
	followed sync.Map
	// removed holds the names of cores that are being removed or run on a former machine, and whose credentials a reader may therefore refuse.
	removed sync.Map
	// replicas holds the last index that each holder of locks or leases has applied.
	replicas [6]atomic.Uint64
	// lastLookup is a view's latest answer, and undoneLookup one that the record's restore has undone, if any.
	lastLookup   atomic.Pointer[lookup]
	undoneLookup *lookup
	// wins counts the answers to conditional groups of several that won, and lastWin is the index of a recent one.
	wins, losses, lastWin atomic.Uint64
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

// newWorkload waits for the cores, and starts no user.
func newWorkload(ctx context.Context, flags loadFlags, t target) (*workload, error) {
	api, apiErr := newJSONAPI(t, t.operator)
	streams, streamsErr := newJSONAPI(t, t.operator)
	if err := errors.Join(apiErr, streamsErr); err != nil {
		return nil, err
	}
	w := &workload{target: t, loadFlags: flags, api: api, streams: streams, record: history.History{Cores: t.cores}, ctx: ctx}
	if err := w.awaitReady(t.cores); err != nil {
		return nil, err
	}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.learnEpoch()
	w.offering, w.stopLoad = context.WithCancel(w.ctx)
	return w, nil
}

// learnEpoch waits until the first core is in an epoch that is new to the workload.
func (w *workload) learnEpoch() {
	w.eventually("the founding of an epoch", func() error {
		status := w.api.status(w.ctx, w.cores[0])
		if status.Epoch == 0 || w.epoch.Swap(status.Epoch) == status.Epoch {
			return fmt.Errorf("%s: %+v", w.cores[0], status)
		}
		return nil
	})
}

// startWorkload starts all users of a cluster in which nothing is committed yet.
func startWorkload(ctx context.Context, flags loadFlags, t target) (*workload, error) {
	w, err := newWorkload(ctx, flags, t)
	if err != nil {
		return nil, err
	}
	w.startAll()
	return w, nil
}

func (w *workload) startAll() {
	w.startFollowers()
	w.startUsers()
	if w.embed.Credentials != "" {
		w.spawn(&w.readers, func(r *rand.Rand) { w.runApplication(r, "the embedding application", w.startEmbedded) })
	}
	if len(w.receivers) > 0 {
		w.spawn(&w.readers, func(r *rand.Rand) { w.runApplication(r, "the patient application", w.subscribePatiently) })
	}
}

func (w *workload) startFollowers() {
	for _, receiver := range w.receivers {
		w.startFollower(history.Reading{Reader: "the reader of " + receiver, Live: receiver}, w.only(receiver))
	}
}

func (w *workload) startFollower(r history.Reading, open func() (source, error)) {
	w.followed.Store(r.Reader, tidewater.Position{})
	w.readers.Go(func() { w.follow(r, open) })
}

func (w *workload) startUsers() {
	for i, site := range sites {
		w.spawn(&w.writers, func(r *rand.Rand) { w.pipeline(r, site, i == 0) })
		w.spawn(&w.writers, func(r *rand.Rand) { w.holdLocks(r, site, i) })
		w.spawn(&w.writers, func(r *rand.Rand) { w.holdLeases(r, site, &w.replicas[len(sites)+i]) })
		w.spawn(&w.writers, w.submitNamed)
	}
	users := []func(*rand.Rand){w.submitImpatiently, w.submitNameless, w.resendOld, w.readPages, w.followPages, w.flood, w.submitPipelined, w.submitAhead, w.dip}
	users = append(users, w.publishSnapshots, w.loadSnapshots, w.countSnapshots)
	w.writers.Go(w.watchRecorder)
	if w.Trim {
		users = append(users, w.trim)
	}
	if w.Crowd {
		users = append(users, w.crowd)
	}
	if w.program != "" {
		users = append(users, w.submitLines, w.survey)
	}
	if w.limited != "" {
		users = append(users, w.submitKeyed, w.submitKeyedInJSON, w.selectKeys, w.selectKeys)
	}
	if !w.mixed {
		w.writers.Go(w.askWhatIsCurrent)
		users = append(users, w.resendOther)
	}
	if len(w.depots) > 0 {
		w.startRacers()
	}
	for _, user := range users {
		w.spawn(&w.writers, user)
	}
	w.spawn(&w.readers, func(r *rand.Rand) { w.runApplication(r, "the subscribing application", w.subscribeAnyhow) })
}

// watchRecorder notes how long this process was held up, which makes deliveries look late.
func (w *workload) watchRecorder() {
	const nap = 20 * time.Millisecond
	for from := now(); sleep(w.offering, nap); from = now() {
		over := now() - from - nap
		w.write(func(h *history.History) { h.LongestStall = max(h.LongestStall, over) })
	}
}

// pace sleeps, and also waits out a lull. It reports whether the load goes on.
func (w *workload) pace(d time.Duration) bool {
	for sleep(w.offering, d) && w.quiet.Load() {
		d = 10 * time.Millisecond
	}
	return w.offering.Err() == nil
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

// eventually gives up the whole run if try does not succeed in time.
func (w *workload) eventually(what string, try func() error) bool {
	var err error
	if await(w.ctx, patience, func() bool { err = try(); return err == nil }) {
		return true
	}
	if w.ctx.Err() == nil {
		w.giveUp(fmt.Sprintf("%s (%v)", what, err))
	}
	return false
}

// mustRefuse makes a call that its credentials do not allow. A failed handshake is no answer.
func (w *workload) mustRefuse(credentials, node, method string, request any) {
	api, err := newJSONAPI(w.target, credentials)
	if err != nil {
		w.trouble("%v", err)
		return
	}
	defer api.client.CloseIdleConnections()
	if code := api.call(w.ctx, time.Second, node, method, request, &struct{}{}); code != "permission_denied" && code != noAnswer {
		w.trouble("%s answered %s with the code %q, for %s", node, method, code, credentials)
	}
}

// finish ends the load on a cluster that is whole again. Every writer must get its
// answers. After lastFault, every reader must reach the end, and every node must
// serve all that is not trimmed.
func (w *workload) finish(lastFault func()) {
	defer w.api.client.CloseIdleConnections()
	defer w.streams.client.CloseIdleConnections()
	defer w.cancel()
	if len(w.depots) > 0 {
		w.awaitRaces()
	}
	w.stopLoad()
	w.within("the writers' last commands", w.writers.Wait)
	lastFault()
	if err := w.awaitReady(w.nodes()); err != nil {
		w.trouble("%v", err)
		w.cancel()
	}
	var views sync.WaitGroup
	for _, node := range w.depots {
		w.spawn(&views, func(random *rand.Rand) { w.mustServeLatest(node, random) })
	}
	views.Wait()
	// One more command shows where the order ends, and wakes the readers. Two are
	// needed, since a reader may pass the first before last is set.
	w.within("a last command", func() {
		w.last.Store(w.submitOne() + 1)
		w.submitOne()
	})
	for _, node := range w.nodes() {
		w.readers.Go(func() { w.follow(history.Reading{Reader: "the last reader of " + node}, w.only(node)) })
		w.readers.Go(func() { w.watchIdleTime(node) })
		w.readers.Go(func() { w.mustServeSnapshot(node) })
		for _, file := range w.revoked {
			w.mustRefuse(file, node, "StatusService/Status", struct{}{})
		}
	}
	w.within("the readers", w.readers.Wait)
	w.write(func(h *history.History) { h.CutShort = w.ctx.Err() != nil })
}

// within gives up the whole run if wait takes too long.
func (w *workload) within(what string, wait func()) {
	defer time.AfterFunc(patience, func() { w.giveUp(what) }).Stop()
	wait()
}

func (w *workload) giveUp(what string) {
	w.trouble("%s did not finish within %v, at %s", what, patience, time.Now().UTC().Format(time.TimeOnly))
	for _, node := range w.nodes() {
		w.trouble("%s: %+v", node, w.api.status(w.ctx, node))
	}
	w.cancel()
}
