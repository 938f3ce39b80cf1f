package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/publish"
	"tidewater.example/tidewater/internal/store"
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

// check returns the branch for a snapshot at an index of an epoch, or why this core would not take one.
func (k *Keeper) check(ctx context.Context, index, epoch uint64) (none stream.Branch, _ error) {
	if index == 0 || epoch == 0 {
		return none, publish.ErrUnnamed
	}
	if index >= stream.FirstChunkNumber {
		return none, publish.ErrAhead
	}
	if why := k.Away(); why != "" {
		return none, errors.New(why)
	}
	reached := k.awaitLog(ctx, index)
	branch, err := k.branchFor(index, epoch, reached)
	if err != nil {
		return none, err
	}
	if !reached {
		return none, k.whyUnreached(ctx, index)
	}
	if newest := k.Log.Snapshot(); newest.Index > index {
		return none, fmt.Errorf("%w, at index %d", publish.ErrOutdated, newest.Index)
	}
	if oldest := k.Log.Oldest().FirstIndex; oldest > index+1 {
		return none, fmt.Errorf("no reader could go on from the snapshot: %w", &subscribe.TrimmedError{Index: index + 1, Oldest: oldest})
	}
	return branch, nil
}

// branchFor returns the log's branch at an index, unless that rules out the command's epoch.
func (k *Keeper) branchFor(index, epoch uint64, reached bool) (stream.Branch, error) {
	branch, err := k.Log.BranchOf(index)
	if err != nil {
		return branch, err
	}
	current := k.Log.Epoch()
	admitted, err := subscribe.Position{Index: index + 1, Epoch: epoch}.Admits(current, branch)
	if err == nil && !admitted && reached {
		err = &subscribe.EpochError{Was: epoch, Epoch: current.NumberBefore(branch, index+1), FirstIndex: 1}
	}
	return branch, err
}

// whyUnreached tells an index that no command has from one that only this core lacks. A core
// may be behind and not know it. But an acknowledged command was accepted by a majority, so it
// is among those that this core has once it has applied all that any majority has accepted.
func (k *Keeper) whyUnreached(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, stream.Promise)
	defer cancel()
	own, err := k.lastAccepted()
	if err != nil {
		return err
	}
	awaitSlot := func(slot uint64) error {
		if !await(ctx, func() bool { return k.Progress().Applied >= slot }) {
			return errLogBehind
		}
		return nil
	}
	current := k.fromMajority(ctx, func(peer string) error {
		slot, err := call(ctx, k, peer, request{step: accepted}, (*codec.Reader).Uint)
		if err != nil {
			return err
		}
		return awaitSlot(slot)
	}) == nil && awaitSlot(own) == nil
	if last := k.Progress().LastIndex; current && last < index {
		return fmt.Errorf("%w: it is at index %d, and the log ends at %d", publish.ErrAhead, index, last)
	}
	return errLogBehind
}

// lastAccepted returns the core's highest slot, unless it may have forgotten a vote.
func (k *Keeper) lastAccepted() (uint64, error) {
	if p := k.Progress(); p.Sure {
		return p.Accepted, nil
	}
	return 0, errors.New("the core is recovering")
}

// publish takes a client's snapshot, and returns once a majority has committed it.
func (k *Keeper) publish(ctx context.Context, index, epoch uint64, u *upload) (subscribe.Snapshot, error) {
	if _, err := k.check(ctx, index, epoch); err != nil {
		return subscribe.Snapshot{}, err
	}
	select {
	case k.uploads <- struct{}{}:
		defer func() { <-k.uploads }()
	default:
		return subscribe.Snapshot{}, fmt.Errorf("this core is taking %d snapshots already", maxUploads)
	}
	u.only = k.Log.Snapshot().Snapshot
	s, err := k.write(index, u)
	if err != nil {
		return subscribe.Snapshot{}, err
	}
	committed, err := k.replicate(ctx, s, epoch)
	return subscribe.Snapshot{Snapshot: s, Epoch: k.epochOf(committed)}, err
}

// replicate has a majority store a snapshot, and then commit it.
func (k *Keeper) replicate(ctx context.Context, s stream.Snapshot, epoch uint64) (_ store.Commit, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // it must linger however long the others take
		for wake.After(ctx, stream.Promise) == nil {
			k.use(s)
		}
	}()
	c := store.Commit{Snapshot: s}
	if err := k.tellMajority(ctx, k.life, hold, c); err != nil {
		return c, err
	}
	if c.Branch, err = k.check(ctx, s.Index, epoch); err != nil { // much may have happened meanwhile
		return c, err
	}
	if err := k.commit(ctx, c, ""); err != nil {
		return c, err
	}
	return c, k.tellMajority(ctx, k.life, commit, c)
}
