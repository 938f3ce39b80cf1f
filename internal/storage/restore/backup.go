package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// ErrOutrun ends a backup before it can fill the disk of its core.
var ErrOutrun = errors.New("the core trims its log faster than it is copied, and its disk has no room to keep " +
	"the rest for this backup; back up to a faster disk, or under less load")

// Consent is asked about a log that is damaged or whose end is in doubt, before it is backed up or restored as far
// as it is good. Its error ends that.
type Consent func(store.Report) error

// Refuse is the Consent that is never given.
func Refuse(r store.Report) error { return cmp.Or(r.Err(), r.Doubt) }

func (c Consent) ask(r store.Report) error {
	err := r.Err()
	if errors.Is(err, store.ErrDamaged) || (err == nil && r.Doubt != nil) {
		return c(r)
	}
	return err
}

// Backup copies a data folder, which may be in use, to a new archive. That has all that the log had at the start.
type Backup struct {
	FS  vfs.FS
	Dir string
	To  archive.Store
	store.ViewOptions
	// Revocations are the folder's, in PEM.
	Revocations []byte
	Consent     Consent
	// Check, unless nil, may refuse the log before anything is written.
	Check func(store.Report) error
	// Progress and Checked, unless nil, are told how far it has copied, and verified.
	Progress, Checked func(done, end archive.Point)
}

// Run writes the backup and verifies it. If it fails, it removes what it wrote.
func (b Backup) Run(ctx context.Context) (store.Report, error) {
	view, err := store.OpenView(b.FS, b.Dir, b.ViewOptions)
	if err != nil {
		return store.Report{}, err
	}
	defer view.Close()
	to := &undoable{Store: b.To}
	err = b.check(ctx, view.Report())
	if err == nil {
		err = b.copy(ctx, view, to)
	}
	r := view.Report()
	r.Backup, r.Bounded, r.Current, r.Torn = true, true, r.Current || b.Current, false
	if err == nil {
		err = b.Consent.ask(r)
	}
	if err == nil {
		err = noteOf(view, r).write(ctx, to)
	}
	if err == nil {
		err = rehearse(ctx, to, r.End)
	}
	if err != nil {
		err = errors.Join(err, to.undo(context.WithoutCancel(ctx)))
		return store.Report{}, fmt.Errorf("back up %s to %s: %w", b.Dir, b.To, err)
	}
	return r, nil
}

func (b Backup) check(ctx context.Context, r store.Report) error {
	_, err := archive.Open(ctx, b.To)
	switch {
	case err == nil:
		return fmt.Errorf("%s %w", b.To, store.ErrNotEmpty)
	case !errors.Is(err, archive.ErrNoArchive):
		return err
	case b.Check != nil:
		return b.Check(r)
	default:
		return nil
	}
}

func (b Backup) copy(ctx context.Context, view *store.View, to archive.Store) error {
	ctx, stop := context.WithCancelCause(ctx)
	var watch sync.WaitGroup
	defer watch.Wait()
	defer stop(nil)
	var copied atomic.Uint64
	watch.Go(func() { stop(makeRoom(ctx, view, &copied)) })

	id := view.Report().Identity
	writer := archive.Writer{
		Store: to,
		Source: archive.LogSource{
			Log: view, Cluster: id.Cluster, Cores: id.Cores, Snapshots: view.GoodSnapshots(), Revocations: b.Revocations,
		},
		AcceptGap: func(archive.Gap, *archive.LackError) error { return nil }, // Consent is asked for all at once.
		Progress: func(done, end archive.Point) {
			copied.Store(done.Block)
			if b.Progress != nil {
				b.Progress(done, end)
			}
		},
	}
	if _, err := writer.Once(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	written, err := archive.Open(ctx, to)
	if err != nil {
		return err
	}
	found, err := written.Verify(ctx, b.Checked)
	if err == nil && found.Err() != nil {
		return fmt.Errorf("the copy is %w by the disk that it was written to; use another: %w", store.ErrDamaged, found.Err())
	}
	return err
}

// rehearse returns an error unless a restore from a backup would end at a block.
func rehearse(ctx context.Context, backup archive.Store, end stream.Header) error {
	history, err := archive.OpenHistory(ctx, backup, 0, nil)
	if err != nil {
		return err
	}
	source, err := OpenArchive(ctx, backup, history)
	if err != nil {
		return err
	}
	log, err := join(ctx, []*Source{source})
	if err != nil {
		return err
	}
	found, err := log.findEnding(ctx, Until{}, sequencer.Limits{})
	if err == nil && found.last != end {
		return fmt.Errorf("a restore from it would end at block %d, and the log does at %d", found.last.Number, end.Number)
	}
	return err
}

// makeRoom lets the core free what has been copied, until ctx ends or the rest takes too much of its disk.
func makeRoom(ctx context.Context, view *store.View, copied *atomic.Uint64) error {
	for wake.After(ctx, stream.DeliveryDeadline/2) == nil {
		crowds, err := view.Release(copied.Load())
		if crowds || err != nil {
			return cmp.Or(err, ErrOutrun)
		}
	}
	return nil
}

// undoable is a store that can take back what was written through it. Of several that begin an archive in one
// place, only one creates its first object, and the others write and delete nothing.
type undoable struct {
	archive.Store
	mu    sync.Mutex // Guards names.
	names []string
}

// note refuses a name if the archive is another's.
func (u *undoable) note(name string, created bool) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !created && len(u.names) == 0 {
		return fmt.Errorf("%s %w: another backup has begun there", u.Store, store.ErrNotEmpty)
	}
	u.names = append(u.names, name)
	return nil
}

func (u *undoable) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	if err := u.note(name, false); err != nil {
		return err
	}
	return u.Store.Put(ctx, name, content, size)
}

func (u *undoable) Delete(ctx context.Context, name string) error {
	if err := u.note(name, false); err != nil {
		return err
	}
	return u.Store.Delete(ctx, name)
}

func (u *undoable) Create(ctx context.Context, name string, content []byte) error {
	if err := u.Store.Create(ctx, name, content); err != nil {
		return err
	}
	stored, err := readText(ctx, u.Store, name)
	if err != nil {
		return err
	}
	return u.note(name, bytes.Equal(stored, content))
}

func (u *undoable) undo(ctx context.Context) (err error) {
	for _, name := range slices.Backward(u.names) {
		err = errors.Join(err, u.Store.Delete(ctx, name))
	}
	return err
}
