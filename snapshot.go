package tidewater

import (
	"context"
	"errors"
	"fmt"
	"io"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/publish"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
)

// MaxSnapshotBytes is the size of the largest snapshot.
const MaxSnapshotBytes = stream.MaxSnapshotBytes

// Snapshot names an application's state as of a command.
type Snapshot struct {
	// Index is that of the last command that the state includes, in the history Epoch.
	Index, Epoch uint64
	// Size is the state's, in bytes, and Hash its SHA-256.
	Size int64
	Hash [32]byte
}

// Next returns the position of an application that has loaded s.
func (s Snapshot) Next() Position { return Position{Index: s.Index + 1, Epoch: s.Epoch} }

func snapshotOf(s subscribe.Snapshot) Snapshot {
	return Snapshot{Index: s.Index, Epoch: s.Epoch, Size: s.Size, Hash: s.Hash}
}

// Why [Client.PublishSnapshot] refuses a snapshot, apart from an [*EpochError] for
// one of another history, and a [*TrimmedError] for one whose next command is gone.
var (
	// ErrSnapshotOutdated means that the cluster has another snapshot at that index
	// or a later one. Applications that all publish now and then can ignore it.
	ErrSnapshotOutdated = publish.ErrOutdated
	// ErrSnapshotAhead means that no command has the snapshot's index yet.
	ErrSnapshotAhead = publish.ErrAhead
	// ErrSnapshotTooLarge means more than [MaxSnapshotBytes].
	ErrSnapshotTooLarge = publish.ErrTooLarge
)

// PublishSnapshot gives the cluster the state of an application that stands at
// next, which is the Next of the last command that it applied. It returns once the
// state and the commit of its hash are on a majority's disks. From then on, the
// cores keep every command after it until there is a newer snapshot.
//
// It waits through an outage for as long as ctx lasts. If a core fails midway, it
// starts again at another, provided that state is an [io.Seeker]. It is always
// safe to publish the same state again.
func (c *Client) PublishSnapshot(ctx context.Context, next Position, state io.Reader) (Snapshot, error) {
	s, err := c.publisher.Publish(ctx, subscribe.Position(next), state)
	return snapshotOf(s), err
}

// A RestoreFunc replaces all of an application's state by a snapshot's. It runs on
// the goroutine of the subscription's loop, between commands, and the next command
// is that at s.Next(). Its error ends the subscription.
//
// A core has signed every byte that state yields. But reading may fail midway, as
// when a newer snapshot has replaced s. So return that error, and put the new state
// in force only after the last byte. The subscription then goes on if it can.
type RestoreFunc func(s Snapshot, state io.Reader) error

// FromSnapshot has subscriptions start from the newest snapshot, if there is one
// that includes the first index wanted. After that it acts as SnapshotIfTrimmed.
func (r Reader) FromSnapshot(restore RestoreFunc) Reader {
	r.use, r.restore = v1.SnapshotUse_SNAPSHOT_USE_NEWEST, restore
	return r
}

// SnapshotIfTrimmed has subscriptions go on from the newest snapshot whenever their
// next index is trimmed. One still ends with a [*TrimmedError] if no snapshot bridges
// the gap, and with an [*EpochError] if its position is of another history.
func (r Reader) SnapshotIfTrimmed(restore RestoreFunc) Reader {
	r.use, r.restore = v1.SnapshotUse_SNAPSHOT_USE_IF_TRIMMED, restore
	return r
}

var errSnapshotReplaced = errors.New("tidewater: the snapshot was replaced while it was being read")

// nextCommands returns a subscription's next run of commands. It hands any
// snapshot before that to restore.
func nextCommands(ctx context.Context, subscription *subscribe.Subscription, restore RestoreFunc) (subscribe.Run, error) {
	run, err := subscription.Next(ctx)
	for err == nil && run.Chunk != nil {
		if restore == nil {
			return run, errors.New("tidewater: there is a snapshot to load, and the RestoreFunc is nil")
		}
		s, state := snapshotOf(run.Chunk.Snapshot), &stateReader{ctx: ctx, subscription: subscription, run: run}
		if err = restore(s, state); err == nil {
			_, err = io.Copy(io.Discard, state) // what it has left unread
		}
		switch {
		case errors.Is(state.err, errSnapshotReplaced):
			run, err = state.run, nil
		case state.err != nil:
			err = state.err
		case err != nil:
			err = fmt.Errorf("restoring the snapshot at index %d: %w", s.Index, err)
		default:
			subscription.Applied(s.Index + 1)
			run, err = subscription.Next(ctx)
		}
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
