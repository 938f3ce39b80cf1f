package tidewater

import (
	"context"
	"errors"
	"fmt"
	"io"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// MaxSnapshotBytes is the size of the largest snapshot.
const MaxSnapshotBytes = stream.MaxSnapshotBytes

// Snapshot names an application's state as of a command.
type Snapshot struct {
	// Application is whose state it is. It is empty in the unnamed line.
	Application string
	// Index is that of the last command that the state includes, in the history Epoch.
	Index, Epoch uint64
	// Size is the state's, in bytes, and Hash its SHA-256.
	Size int64
	Hash [32]byte
	// Proof is that of the position after it.
	Proof string
}

// Next returns the position of an application that has loaded s.
func (s Snapshot) Next() Position {
	return Position{Index: s.Index + 1, Epoch: s.Epoch, Proof: s.Proof}
}

func snapshotOf(s subscribe.Snapshot) Snapshot {
	return Snapshot{Application: s.Application, Index: s.Index, Epoch: s.Epoch, Size: s.Size, Hash: s.Hash, Proof: s.Proof}
}

// Why [Client.PublishSnapshotFor] refuses a snapshot, apart from an [*EpochError] for
// one of another history, an [*UnknownHistoryError] if the cluster cannot tell, and a [*TrimmedError] for one whose next command is gone.
var (
	// ErrSnapshotOutdated means that the application has another snapshot at that index
	// or a later one. Applications that all publish now and then can ignore it.
	ErrSnapshotOutdated = publish.ErrOutdated
	// ErrSnapshotAhead means that no command has the snapshot's index yet.
	ErrSnapshotAhead = publish.ErrAhead
	// ErrSnapshotTooLarge means more than [MaxSnapshotBytes].
	ErrSnapshotTooLarge = publish.ErrTooLarge
	// ErrMayNotPublish means that the credentials were issued without the right to publish.
	ErrMayNotPublish = publish.ErrNotAllowed
)

// ErrNoApplication means that a snapshot was to be published or loaded for an empty name.
var ErrNoApplication = errors.New("a snapshot needs its application's name, and none is given")

// ErrSnapshotUnusable is for a [RestoreFunc] to wrap, if it can make nothing of a snapshot
// and has left the state as it was.
var ErrSnapshotUnusable = errors.New("the snapshot is unusable")

// SnapshotConflictError is the [ErrSnapshotOutdated] of a publisher who has lost to other
// bytes at the same index. Its field Winner has their Size and Hash. Other bytes alone do
// not prove that replicas have diverged: one state may have many encodings.
type SnapshotConflictError = publish.ConflictError

// PublishSnapshotFor gives the cluster the state of an application that stands at
// next, which is the Next of the last command that it applied. It returns once the
// state and the commit of its hash are on a majority's disks. From then on, the
// cores keep every command after it until the application has a newer snapshot, or an
// operator retires it. The application's name is 1 to 63 letters, digits, '.', '_' or '-'.
//
// It waits through an outage for as long as ctx lasts. If a core fails midway, it
// starts again at another, provided that state is an [io.Seeker]. It is always
// safe to publish the same state again.
func (c *Client) PublishSnapshotFor(ctx context.Context, application string, next Position, state io.Reader) (Snapshot, error) {
	if application == "" {
		return Snapshot{}, ErrNoApplication
	}
	s, err := c.publishing().Publish(ctx, application, subscribe.Position(next), state)
	return snapshotOf(s), err
}

// PublishSnapshot publishes to the unnamed line, which suits only a cluster with one
// application. Prefer [Client.PublishSnapshotFor].
func (c *Client) PublishSnapshot(ctx context.Context, next Position, state io.Reader) (Snapshot, error) {
	s, err := c.publishing().Publish(ctx, "", subscribe.Position(next), state)
	return snapshotOf(s), err
}

// ForApplication has FromSnapshot and SnapshotIfTrimmed load the snapshots of that
// application, and no others. Without it they load only those of the unnamed line.
// With an empty name they load none, and fail with [ErrNoApplication] where they need one.
func (r Reader) ForApplication(name string) Reader {
	r.application = &name
	return r
}

// A RestoreFunc replaces all of an application's state by a snapshot's. It runs on
// the goroutine of the subscription's loop, between commands, and the next command
// is that at s.Next(). Its error ends the subscription, unless it wraps
// [ErrSnapshotUnusable]: the subscription then tries the snapshot before, and then the log.
//
// A core has signed every byte that state yields. But reading may fail midway, as
// when a newer snapshot has replaced s. So return that error, and put the new state
// in force only after the last byte. The subscription then goes on if it can. It ends if the error is ignored.
type RestoreFunc func(s Snapshot, state io.Reader) error

// FromSnapshot has subscriptions start from the newest snapshot, if there is one
// that includes the first index wanted. After that it acts as SnapshotIfTrimmed.
func (r Reader) FromSnapshot(restore RestoreFunc) Reader {
	r.use, r.restore, r.beyond = v1.SnapshotUse_SNAPSHOT_USE_NEWEST, restore, 0
	return r
}

// SnapshotIfTrimmed has subscriptions go on from the newest snapshot whenever their
// next index is trimmed. One still ends with a [*TrimmedError] if no snapshot bridges
// the gap, and with an [*EpochError] if its position is of another history.
func (r Reader) SnapshotIfTrimmed(restore RestoreFunc) Reader {
	r.use, r.restore, r.beyond = v1.SnapshotUse_SNAPSHOT_USE_IF_TRIMMED, restore, 0
	return r
}

// SnapshotIfBehind is SnapshotIfTrimmed, and also has subscriptions leap to the newest snapshot if that spares them
// at least so many commands. They look at the start, and every ten seconds while their commands are over 2 s old.
func (r Reader) SnapshotIfBehind(commands uint64, restore RestoreFunc) Reader {
	r = r.FromSnapshot(restore)
	r.beyond = max(commands, 1)
	return r
}

var errSnapshotReplaced = errors.New("tidewater: the snapshot was replaced while it was being read")

// restorer reads a subscription's commands, and hands any snapshot between them to restore.
type restorer struct {
	subscription *subscribe.Subscription
	restore      RestoreFunc
	// whyNone, unless nil, is why no snapshot will bridge a gap in the log.
	whyNone error
}

func (r Reader) withSnapshots(subscription *subscribe.Subscription) (*restorer, error) {
	commands, application := &restorer{subscription: subscription, restore: r.restore}, ""
	if r.application != nil && r.use != v1.SnapshotUse_SNAPSHOT_USE_UNSPECIFIED {
		if application = *r.application; application == "" {
			commands.whyNone = ErrNoApplication
			return commands, nil
		}
		commands.whyNone = fmt.Errorf("no snapshot of %s bridges the gap; see \"tidewater snapshots\", where an operator can also name unnamed ones", application)
	}
	subscription.UseSnapshots(r.snapshots, application, r.use)
	subscription.LeapBeyond(r.beyond)
	subscription.KeepBacklog()
	return commands, stream.CheckApplication(application)
}

// next returns the next run of commands.
func (r *restorer) next(ctx context.Context) (subscribe.Run, error) {
	run, err := r.subscription.Next(ctx)
	for err == nil && run.Chunk != nil {
		if r.restore == nil {
			return run, errors.New("tidewater: there is a snapshot to load, and the RestoreFunc is nil")
		}
		s, state := snapshotOf(run.Chunk.Snapshot), &stateReader{ctx: ctx, subscription: r.subscription, run: run}
		if err = r.restore(s, state); err == nil && state.err != nil {
			return run, fmt.Errorf("tidewater: the RestoreFunc has ignored an error, and may have kept a part of the snapshot at index %d: %w", s.Index, state.err)
		} else if err == nil {
			_, err = io.Copy(io.Discard, state) // what it has left unread
		} else {
			err = fmt.Errorf("restoring the snapshot at index %d: %w", s.Index, err)
		}
		switch {
		case errors.Is(state.err, errSnapshotReplaced):
			run, err = state.run, nil
		case state.err != nil:
			err = state.err
		case errors.Is(err, ErrSnapshotUnusable):
			r.whyNone = err
			r.subscription.TurnDown()
			run, err = r.subscription.Next(ctx)
		case err == nil:
			r.subscription.Applied(s.Index + 1)
			run, err = r.subscription.Next(ctx)
		}
	}
	_, trimmed := errors.AsType[*TrimmedError](err)
	if _, lost := errors.AsType[*LostError](err); (trimmed || lost) && r.whyNone != nil {
		err = fmt.Errorf("%w: %w", err, r.whyNone)
	}
	return run, err
}

// stateReader reads the chunks of one snapshot.
type stateReader struct {
	ctx          context.Context
	subscription *subscribe.Subscription
	run          subscribe.Run // the latest
	read         int           // of its chunk
	err          error
}

func (r *stateReader) Read(p []byte) (int, error) {
	if r.err == nil && r.read == len(r.run.Chunk.Data) {
		if r.run.Chunk.Last() {
			return 0, io.EOF
		}
		r.run, r.err = r.subscription.Next(r.ctx)
		if r.read = 0; r.err == nil && (r.run.Chunk == nil || r.run.Chunk.Offset == 0) {
			r.err = errSnapshotReplaced
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.run.Chunk.Data[r.read:])
	r.read += n
	return n, nil
}
