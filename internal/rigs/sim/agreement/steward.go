package agreement

// What the server's own steward and keeper run on here. Their calls to other cores take a time and may fail,
// but do not go through the simulated network.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/sim"
	"tidewater.example/tidewater/internal/server/snapshot"
	"tidewater.example/tidewater/internal/server/steward"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// slowestAnswer is how many beats a task or an answer may be held up.
const slowestAnswer = 8

// stewarding is part of a process.
type stewarding struct {
	seq       *sequencer.Sequencer
	tasks     *sim.Tasks
	steward   *steward.Steward
	inventory *snapshot.Inventory
	// rng is the tasks' own, so that a change to a chore draws no other network for a scene.
	rng *rand.Rand
	// killed is closed when the process is.
	killed chan struct{}
	// calls counts those of operators and publishers that have not returned.
	calls int
	// publishing has the latters' snapshots, without their lines' names.
	publishing []stream.Snapshot
	// checked is the count of the last metadata table that the checks were given.
	checked uint64
}

func (p *process) startSteward(seq *sequencer.Sequencer) {
	w := p.w
	p.seq, p.killed = seq, make(chan struct{})
	p.rng = rand.New(rand.NewPCG(uint64(p.node.View().Me().Run), 0))
	p.tasks = &sim.Tasks{
		Source: p.rng,
		Clock:  func() time.Time { return startTime.UTC().Add(p.clock.read(w.Now())) },
		After:  p.afterTime,
		Delay:  p.delay,
	}
	w.schedulers = append(w.schedulers, p.tasks)
	p.steward = steward.New(steward.Config{
		Tasks: p.tasks, Logger: slog.New(errorCheck{slog.DiscardHandler, p}), Log: p.log,
		Mutex: new(sync.Mutex), Machine: p.node, Sequencer: seq,
		Wake: func() { p.do(func() {}) }, Away: p.away, Founders: p.configured(),
		CheckConfiguredAlike: func(context.Context, []string) error { return nil },
	}, snapshot.Host{
		Self:      identity.Peer{Name: p.name(), Core: p.id, Ticket: p.ticket},
		Client:    func(context.Context) *http.Client { return &http.Client{Transport: p} },
		Cores:     p.peers,
		Announce:  func(stream.Catalog, bool) {},
		LingerFor: w.lingerFor,
	})
	p.steward.Keeper.Decide = p.decideLate
	p.inventory = p.steward.Keeper.Inventory()
	p.tasks.Go(func() { p.steward.Run(context.Background()) })
	if w.lines != nil {
		w.lines.metaTable(p.id, seq.MetaTable())
	}
	if w.lines != nil || w.check.rolledBack {
		p.steward.Keeper.CheckFiles()
		p.tasks.Go(func() { p.steward.Keeper.Run(context.Background()) })
	}
}

// afterTime gives the tasks an event. That calls for no poll.
func (p *process) afterTime(d time.Duration, event func()) {
	p.w.After(time.Duration(float64(d)/p.clock.rate), func() {
		event()
		p.resumeTasks()
	})
}

func (p *process) resumeTasks() {
	if p.alive() && p.pauses == 0 {
		p.tasks.Resume()
	}
}

// delay holds up a task now and then, so that others cross it.
func (p *process) delay() time.Duration {
	var most time.Duration
	if draw := p.rng.IntN(16); draw == 0 && p.w.faulty {
		most = slowestAnswer * p.w.shape.beat
	} else if draw <= 2 {
		most = p.disk.latency + p.disk.stall
	}
	// It is waited for by the core's clock, whose rate makes no disk slower.
	return time.Duration(float64(p.rng.Int64N(int64(most)+1)) * p.clock.rate)
}

// lingerFor returns how long bytes wait for a publisher or a reader. While the faults last
// they do not, as if all were slow, so that sweeps keep crossing them.
func (w *world) lingerFor() time.Duration {
	if w.faulty {
		return 0
	}
	return 2 * slowestAnswer * w.shape.beat
}

// away has fewer causes than the server's, since no promise may rest on the others.
func (p *process) away() string {
	if v := p.node.View(); !v.Me().Recovered || !p.node.Seated() || v.Learners.Has(p.id) {
		return "the core does not vote"
	}
	return ""
}

func (c *core) name() string {
	if c.ticket == 0 {
		return fmt.Sprint("core-", int(c.id))
	}
	return fmt.Sprint("added-", c.ticket)
}

// newAddress returns one that was never used. It leads to the latest machine of its name.
func (w *world) newAddress(name string) string { return fmt.Sprintf("%s.%x:1", name, w.rng.Uint64()) }

// configured returns the founders' addresses to a founder.
func (c *core) configured() (addresses []string) {
	for place := 0; c.ticket == 0 && place < c.w.shape.cores; place++ {
		addresses = append(addresses, fmt.Sprintf("core-%d.first:1", place))
	}
	return addresses
}

func (p *process) seats() metadata.Cores { return steward.SeatsOf(p.node, p.steward.Founders).Cores }

// peers is seats, for a keeper that is about to ask a majority of them.
func (p *process) peers() metadata.Cores {
	list := p.seats()
	for _, s := range p.publishing {
		p.w.lines.noteMajority(s, len(p.w.membersOf(&list))/2+1)
	}
	return list
}

// RoundTrip takes a keeper's call to another.
func (p *process) RoundTrip(r *http.Request) (*http.Response, error) {
	w, ctx := p.w, r.Context()
	// A fetch takes many calls, and publishers come far more often here than anywhere, so most calls are quick.
	if err := p.tasks.Sleep(ctx, w.upTo(w.shape.beat/8)); err != nil {
		return nil, err
	}
	name, _, _ := strings.Cut(r.URL.Host, ".")
	i := slices.IndexFunc(w.machines, func(c *core) bool { return c.name() == name })
	lost := w.faulty && w.options.Seed%3 == 0 && w.chance(0.25)
	if lost || i < 0 || w.machines[i].process == nil {
		return nil, syscall.ECONNREFUSED
	}
	peer, answer, answered := w.machines[i].process, httptest.NewRecorder(), make(chan struct{})
	peer.tasks.Go(func() {
		peer.steward.Keeper.ServePeer(answer, r)
		p.afterTime(0, func() { close(answered) })
	})
	if p.tasks.Select(answered, peer.killed, ctx.Done()) != 0 {
		return nil, syscall.ECONNRESET
	}
	if answer.Body.Len() == 0 && w.faulty && w.chance(0.25) { // A yes may outlive the disk that it speaks of.
		_ = p.tasks.Sleep(ctx, w.upTo(slowestAnswer*w.shape.beat)) // The asker meets its error.
	}
	return answer.Result(), nil
}

// call has the process serve an operator or a publisher.
func (p *process) call(what any, serve func(context.Context) error) {
	p.calls++
	p.tasks.Go(func() {
		err := serve(context.Background())
		p.w.tracef("core %d's %T%+v ends with %v", p.id, what, what, err)
		p.calls--
	})
}

// decide proposes a metadata change as it is, without the checks that the server makes first.
func (p *process) decide(m metadata.Change) {
	p.call(m, func(ctx context.Context) error { return p.steward.Decide(ctx, m) })
}

// decideLate holds up the retention's metadata changes while the faults last, so that snapshots overtake their plans.
func (p *process) decideLate(ctx context.Context, m metadata.Change) error {
	if _, expires := m.(metadata.Expire); expires && p.w.faulty {
		_ = p.tasks.Sleep(ctx, p.w.upTo(stream.DeliveryDeadline)) // Decide meets its error.
	}
	return p.steward.Decide(ctx, m)
}

// checkMetadata follows a poll.
func (p *process) checkMetadata() {
	w, metaTable := p.w, p.seq.MetaTable()
	w.check.deletedBefore = max(w.check.deletedBefore, metaTable.State.DeletedBefore())
	w.reseated(metaTable.State.Cores)
	if metaTable.Count != p.checked && w.lines != nil {
		w.lines.metaTable(p.id, metaTable)
	}
	p.checked = metaTable.Count
}

// errorCheck requires that a fault explains each error that a chore logs.
type errorCheck struct {
	slog.Handler
	p *process
}

func (errorCheck) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (h errorCheck) Handle(_ context.Context, r slog.Record) error {
	w, causes := h.p.w, h.p.faults()
	// Damage is what repairs and rereads are for, so it excuses none that fails.
	if strings.Contains(r.Message, "snapshot") || strings.Contains(r.Message, "trim") {
		causes = append(causes, h.p.lacks()...)
	}
	for attr := range r.Attrs {
		if err, failed := attr.Value.Any().(error); failed && !explains(causes, err) {
			w.After(0, func() { w.fail(NoFailure, "core %d: %s: %v", h.p.id, r.Message, err) })
		}
	}
	return nil
}

// faults returns the errors that the simulator has had this process's disk give.
func (p *process) faults() []error {
	if p.alive() && !p.disk.failing {
		return nil
	}
	return []error{syscall.ENOSPC, syscall.EIO, faultfs.ErrDead}
}

// lacks returns the errors for bytes that are not to be had. Damage needs a cause on this very disk.
func (p *process) lacks() []error {
	if p.disk.spoiled || p.disk.mayLack {
		return []error{snapshot.ErrUnsent, store.ErrDamaged}
	}
	return []error{snapshot.ErrUnsent}
}

// explains reports whether an error has one of some causes. Of those that errors.Join has put together, each must.
func explains(causes []error, err error) bool {
	for inner := err; inner != nil; inner = errors.Unwrap(inner) {
		joined, several := inner.(interface{ Unwrap() []error })
		if several && errors.Join(joined.Unwrap()...).Error() == inner.Error() {
			return all(joined.Unwrap(), func(part error) bool { return explains(causes, part) })
		}
	}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
