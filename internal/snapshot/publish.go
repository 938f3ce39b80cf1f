package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/publish"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
	"tidewater.example/tidewater/internal/wake"
)

// source is where a snapshot's bytes come from.
type source interface {
	io.Reader
	// accept judges what was read.
	accept(stream.Snapshot) error
}

// upload is a snapshot on its way from a client.
type upload struct {
	body io.Reader
	// sha256 need only be set once the body has ended.
	sha256 *[]byte
	size   int64
	// only, unless zero, is the snapshot that the cluster has at this index.
	only stream.Snapshot
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.body.Read(p)
	if u.size += int64(n); u.size > stream.MaxSnapshotBytes {
		return 0, publish.ErrTooLarge
	}
	if err != nil && err != io.EOF { //nolint:errorlint // a wrapped EOF is a lost connection
		err = fmt.Errorf("the snapshot was cut short after %d bytes: %w", u.size, err)
	}
	return n, err
}

func (u *upload) accept(got stream.Snapshot) error {
	switch want := *u.sha256; {
	case len(want) != sha256.Size:
		return fmt.Errorf("%w: it ended after %d bytes without its SHA-256, so it may be cut short", publish.ErrInvalid, got.Size)
	case !bytes.Equal(want, got.Hash[:]):
		return fmt.Errorf("%w: it is cut short or changed, for the %d bytes that came have the SHA-256 %x, not %x", publish.ErrInvalid, got.Size, got.Hash, want)
	case u.only.Index == got.Index && u.only != got:
		return fmt.Errorf("%w, with other bytes, at index %d", publish.ErrOutdated, got.Index)
	}
	return nil
}

// check says why this core would not take a snapshot at an index of an epoch.
func (k *Keeper) check(ctx context.Context, index, epoch uint64) error {
	if index == 0 || epoch == 0 {
		return publish.ErrUnnamed
	}
	if index >= stream.FirstChunkNumber {
		return publish.ErrAhead
	}
	if why := k.Away(); why != "" {
		return errors.New(why)
	}
	reached := k.awaitLog(ctx, index)
	branch, err := k.Log.BranchOf(index)
	if err != nil {
		return err
	}
	current := k.Log.Epoch()
	if admitted, err := (subscribe.Position{Index: index + 1, Epoch: epoch}).Admits(current, branch); err != nil {
		return err
	} else if !admitted && reached {
		return &subscribe.EpochError{Was: epoch, Epoch: current.NumberBefore(branch, index+1), FirstIndex: 1}
	}
	if !reached {
		if last, why := k.LastIndex(), k.Away(); last < index && why == "" && ctx.Err() == nil {
			return fmt.Errorf("%w: it is at index %d, and the log ends at %d", publish.ErrAhead, index, last)
		}
		return errLogBehind
	}
	if newest := k.Log.Snapshot(); newest.Index > index {
		return fmt.Errorf("%w, at index %d", publish.ErrOutdated, newest.Index)
	}
	if oldest := k.Log.Oldest().FirstIndex; oldest > index+1 {
		return fmt.Errorf("no reader could go on from the snapshot: %w", &subscribe.TrimmedError{Index: index + 1, Oldest: oldest})
	}
	return nil
}

// publish takes a client's snapshot, and returns once a majority has committed it.
func (k *Keeper) publish(ctx context.Context, index, epoch uint64, u *upload) (subscribe.Snapshot, error) {
	if err := k.check(ctx, index, epoch); err != nil {
		return subscribe.Snapshot{}, err
	}
	select {
	case k.uploads <- struct{}{}:
		defer func() { <-k.uploads }()
	default:
		return subscribe.Snapshot{}, fmt.Errorf("this core is taking %d snapshots already", maxUploads)
	}
	u.only = k.Log.Snapshot()
	s, err := k.write(index, u)
	if err == nil {
		err = k.replicate(ctx, s, epoch)
	}
	if err != nil {
		return subscribe.Snapshot{}, err
	}
	branch, err := k.Log.BranchOf(index)
	return subscribe.Snapshot{Snapshot: s, Epoch: k.Log.Epoch().NumberBefore(branch, index+1)}, err
}

// replicate has a majority store a snapshot, and then commit it.
func (k *Keeper) replicate(ctx context.Context, s stream.Snapshot, epoch uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // it must linger however long the others take
		for wake.After(ctx, stream.Promise) == nil {
			k.use(s)
		}
	}()
	if err := k.fromMajority(ctx, k.life, hold, s); err != nil {
		return err
	}
	if err := k.check(ctx, s.Index, epoch); err != nil { // much may have happened meanwhile
		return err
	}
	if err := k.commit(ctx, s, ""); err != nil {
		return err
	}
	return k.fromMajority(ctx, k.life, commit, s)
}
