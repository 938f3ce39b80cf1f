// Package replica keeps a copy of an application's state up to date from the
// stream. The application gives the rules, as a [State] in memory or a [Store] in a database.
// A [Replica] starts it from the application's newest snapshot or its own position, applies each
// command once, publishes snapshots, and tells a submitter what became of its own command.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/stream"
)

// State is what every replica holds alike. V is the type of a command's verdict.
// No two of its methods run at once, or beside a function given to [Replica.Await].
type State[V any] interface {
	// Apply obeys or rejects a command. What it does must follow from the state and
	// the command alone: take the time from the command, and never depend on the order
	// of a map. The command's Data is lent until Apply returns.
	Apply(tidewater.Command) V
	// Snapshot writes the whole state.
	Snapshot(io.Writer) error
	// Restore replaces the whole state with what Snapshot wrote. If it fails, it must
	// leave the state as it was: the replica then tries the snapshot before, or the log.
	Restore(io.Reader) error
}

// Source is a [tidewater.Receiver] or a [tidewater.Subscriber], or what their Named or Keys returns.
// With the key of any lease, a replica gets the requests for all leases, and every command from before v0.4.0.
// One that reads only some keys needs an Application of its own, since its snapshots hold only a part of
// the state. If it keeps leases, include "tidewater/lease/".
type Source interface {
	FromSnapshot(tidewater.RestoreFunc) tidewater.Reader
}

// Config describes a replica. Only Source is required.
type Config struct {
	Source Source
	// Application names the state, so that no other application's snapshot is taken for
	// it: 1 to 63 letters, digits, '.', '_' or '-'. Without it the replica reads only the
	// log, and fails with [tidewater.ErrNoApplication] where it would publish or must load.
	Application string
	// Client is for Submit and for publishing. Other code may use it too.
	Client *tidewater.Client
	// From is the position of a state that the application has kept itself. The replica then
	// applies every command from there, and loads a snapshot only if the log no longer has them.
	From tidewater.Position
	// LeapBeyond, unless 0, has a replica that is behind load the newest snapshot if that spares it so many
	// commands, at its start or later. It then never applies those.
	LeapBeyond uint64
	// PublishEvery, unless 0, is how often the replica publishes its state, if that has
	// moved. A cluster needs only two or three replicas that do.
	// Nothing is applied while Snapshot writes to a file in TMPDIR, unless the state is a [Freezer].
	PublishEvery time.Duration
	// Logger is told when publishing or restoring fails. It defaults to [slog.Default].
	Logger *slog.Logger
}

// Progress is how far a replica has got.
type Progress struct {
	// Next is the position after all that is applied.
	Next tidewater.Position
	// Time is the stream's time: no command from Next on has an earlier one. It also
	// advances while the stream is idle. It is zero until the first update.
	Time time.Time
	// LeaseTime is likewise, as in [tidewater.Command]. If a restore takes the cluster's back, this one stands
	// still until that has caught up. A command that comes meanwhile ends the replica with a [*tidewater.EpochError].
	LeaseTime time.Time
	// Restores is as in [tidewater.Command], and rises at a restore even if no command follows.
	Restores uint64
}

var (
	// ErrClosed is why a closed replica has ended.
	ErrClosed = errors.New("the replica is closed")

	errNoClient = errors.New("the replica's Config has no Client")
	errNoName   = fmt.Errorf("%w: set Application in the replica's Config", tidewater.ErrNoApplication)
)

// Replica runs a State. Its methods may be called concurrently.
type Replica[V any] struct {
	config     Config
	keys       stream.Prefixes // that it reads
	life       context.Context
	end        context.CancelCauseFunc
	tasks      sync.WaitGroup
	verdicts   verdicts[V]
	pauseHooks pauseHooks

	// turn has a token while nobody uses the fields below. It is a mutex that can be
	// given up on, since a snapshot may take minutes to load.
	turn     chan struct{}
	state    rules[V]
	freezer  Freezer // or nil
	progress Progress
	changed  chan struct{} // closed at the next change
	// published is the first index that no snapshot is known to include.
	published uint64
}

// Start begins to keep state up to date, until Close. It does not wait for the
// cluster. From now on, touch the state only inside Await or Read.
func Start[V any](state State[V], config Config) (*Replica[V], error) {
	freezer, _ := state.(Freezer)
	return run(&inMemory[V]{State: state, empty: config.From.Index <= 1}, freezer, config)
}

func run[V any](state rules[V], freezer Freezer, config Config) (*Replica[V], error) {
	switch {
	case config.Source == nil:
		return nil, errors.New("a replica needs a Source")
	case config.PublishEvery < 0:
		return nil, errors.New("a replica's PublishEvery must not be negative")
	case config.PublishEvery > 0 && config.Client == nil:
		return nil, errors.New("a replica that publishes needs a Client")
	case config.PublishEvery > 0 && config.Application == "":
		return nil, errNoName
	}
	if err := stream.CheckApplication(config.Application); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	r := &Replica[V]{config: config, state: state, freezer: freezer, turn: make(chan struct{}, 1), changed: make(chan struct{})}
	r.progress.Next = config.From
	r.progress.Next.Index = max(config.From.Index, 1)
	r.life, r.end = context.WithCancelCause(context.Background())
	r.published = 1
	r.keys = widenForLeases(r.reader(config.From).Prefixes())
	r.yieldTurn()
	r.tasks.Go(func() { r.end(r.follow()) })
	if config.PublishEvery > 0 {
		r.tasks.Go(func() { r.publishEvery(config.PublishEvery) })
	}
	return r, nil
}

func (r *Replica[V]) yieldTurn() { r.turn <- struct{}{} }

// reader returns the one for a subscription from a position.
func (r *Replica[V]) reader(from tidewater.Position) tidewater.Reader {
	reader := r.config.Source.FromSnapshot(r.restore).ForApplication(r.config.Application)
	if r.config.LeapBeyond > 0 {
		reader = reader.SnapshotIfBehind(r.config.LeapBeyond, r.restore)
	} else if from.Index > 0 {
		reader = reader.SnapshotIfTrimmed(r.restore)
	}
	return reader
}

func (r *Replica[V]) follow() error {
	for update, err := range r.updates {
		if errors.Is(err, tidewater.ErrNoApplication) {
			return fmt.Errorf("%w: set Application in the replica's Config", err)
		}
		if err == nil {
			err = r.apply(update)
		}
		if err != nil {
			return err
		}
	}
	return ErrClosed
}

func (r *Replica[V]) apply(update tidewater.Update) error {
	<-r.turn
	defer r.yieldTurn()
	// If a snapshot's stream fails after Restore has all that it needs, the subscription
	// can go on from where it was, with commands that the state includes.
	next := r.progress.Next.Index
	if err := r.store(update, next); err != nil {
		err = fmt.Errorf("applying the commands from index %d: %w", next, err)
		r.end(err) // before anybody reads, since a commit that failed may have taken effect
		return err
	}
	if update.Next.Index >= next {
		r.advance(Progress{Next: update.Next, Time: update.Time, LeaseTime: update.LeaseTime, Restores: update.Restores})
	}
	return nil
}

// store takes the state from an index to an update's end. The caller has the turn.
func (r *Replica[V]) store(update tidewater.Update, next uint64) error {
	if first := slices.IndexFunc(update.Commands, func(c tidewater.Command) bool { return c.Index >= next }); first >= 0 {
		if err := r.judge(update.Commands[first:]); err != nil {
			return err
		}
		next = update.Commands[len(update.Commands)-1].Index + 1
	}
	if advancer, is := r.state.(Advancer); is && update.Next.Index > next {
		return advancer.Advance(r.life, update.Next)
	}
	return nil
}

// judge applies commands, and passes on the verdicts on the client's own. The caller has the turn.
func (r *Replica[V]) judge(commands []tidewater.Command) error {
	verdicts, err := r.state.Apply(r.life, commands)
	if err == nil && len(verdicts) != len(commands) {
		err = fmt.Errorf("the store's Apply returned %d verdicts for %d commands", len(verdicts), len(commands))
	}
	if err != nil || r.config.Client == nil {
		return err
	}
	self := r.config.Client.ID()
	for i, command := range commands {
		if command.Client == self {
			r.verdicts.applied(Result[V]{Verdict: verdicts[i], Index: command.Index, Time: command.Time, LeaseTime: command.LeaseTime})
		}
	}
	return nil
}

// advance tells all who wait. The caller has the turn.
func (r *Replica[V]) advance(to Progress) {
	r.progress = to
	r.verdicts.passed(to.Next.Index)
	close(r.changed)
	r.changed = make(chan struct{})
}

// Await calls ready now and after each change, until it returns true. Nothing is
// applied while it runs, so it may read the state, and should be brief. Await
// fails if ctx or the replica ends first.
func (r *Replica[V]) Await(ctx context.Context, ready func(Progress) bool) error {
	for {
		changed, err := r.try(ctx, ready)
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.Done():
			return r.Err()
		}
	}
}

// try returns what to wait for before the next try, or nil if there is to be none.
func (r *Replica[V]) try(ctx context.Context, ready func(Progress) bool) (<-chan struct{}, error) {
	select {
	case <-r.turn:
		defer r.yieldTurn()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The state of a replica that has ended is stale, or of a history that was undone.
	if err := r.Err(); err != nil || ready(r.progress) {
		return nil, err
	}
	return r.changed, nil
}

// Read calls read once, as Await does. The state may lag behind the cores; it
// includes every command for which this replica's Submit has returned a verdict.
func (r *Replica[V]) Read(ctx context.Context, read func(Progress)) error {
	return r.Await(ctx, func(p Progress) bool { read(p); return true })
}

// Done is closed when the replica has ended.
func (r *Replica[V]) Done() <-chan struct{} { return r.life.Done() }

// Err is nil while the replica runs. Then it is [ErrClosed], or what ended
// the subscription, or the error of a Store. After a [*tidewater.EpochError] or a [*tidewater.UnknownHistoryError],
// start anew from an empty state, with a new Client.
func (r *Replica[V]) Err() error { return context.Cause(r.life) }

// Close ends the replica. The state is then the caller's again. It closes neither
// the Source nor the Client.
func (r *Replica[V]) Close() {
	r.end(ErrClosed)
	r.tasks.Wait()
}
