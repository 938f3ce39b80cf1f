package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

var errDiskHangs = errors.New("this core's disk does not take the snapshot")

// upload is a snapshot on its way from a client.
type upload struct {
	tasks task.Scheduler
	body  io.Reader
	// sha256 need only be set once the body has ended.
	sha256 *[]byte
	size   int64
	// admit says why the cluster has no place for it.
	admit func(stream.Snapshot) error

	// reading is held during a Read, and guards the rest. readAt is when the last one ended.
	reading   sync.Mutex
	readAt    time.Time
	abandoned bool
}

func (u *upload) Read(p []byte) (int, error) {
	u.reading.Lock()
	defer u.reading.Unlock()
	if u.abandoned {
		return 0, errDiskHangs
	}
	n, err := u.body.Read(p)
	u.readAt = u.tasks.Now()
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
	}
	return u.admit(got)
}

// storeUnlessStuck calls store, which reads the upload. If that stays with the disk for long, it is left to end
// by itself, so that the publisher can turn to another core. The publisher itself may be as slow as it likes.
func (k *Keeper) storeUnlessStuck(ctx context.Context, a Heading, u *upload) (metadata.Snapshot, error) {
	var s metadata.Snapshot
	var err error
	done := make(chan struct{})
	u.readAt = k.Tasks.Now()
	k.Tasks.Go(func() {
		s, err = k.store(ctx, a, u)
		close(done)
	})
	for !u.abandonIfStuck() {
		if k.waitAtMost(context.WithoutCancel(ctx), choresEvery, done) {
			return s, err
		}
	}
	return metadata.Snapshot{}, errDiskHangs
}

func (u *upload) abandonIfStuck() bool {
	if !u.reading.TryLock() {
		return false
	}
	defer u.reading.Unlock()
	u.abandoned = u.tasks.Now().Sub(u.readAt) > patience+choresEvery // a check that times out says why itself
	return u.abandoned
}
