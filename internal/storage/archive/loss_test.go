package archive_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/storage/archive"
)

// cutting is a store that ends the nth download of any bytes half way.
type cutting struct {
	archive.Store
	left atomic.Int64
	with error
	// met says that a reader has come to the cut.
	met atomic.Bool
}

func (c *cutting) Read([]byte) (int, error) {
	c.met.Store(true)
	return 0, c.with
}

func (c *cutting) Get(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	content, size, err := c.Store.Get(ctx, name)
	if size > 0 && c.left.Add(-1) == 0 {
		content = io.NopCloser(io.MultiReader(io.LimitReader(content, size/2), c))
	}
	return content, size, err
}

func TestAReadThatFailsProvesNothing(t *testing.T) {
	b := newFullBed(t)
	b.write()
	for _, failure := range []error{io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist, syscall.EIO} {
		for nth, cut := int64(1), true; cut; nth++ {
			store := &cutting{Store: b.store, with: failure}
			store.left.Store(nth)
			report, err := must(archive.Open(t.Context(), store))(t).Verify(t.Context(), nil)
			cut = store.left.Load() <= 0
			if (err != nil) != store.met.Load() || report.Err() != nil {
				t.Fatalf("download %d ended with %v: verify failed with %v, and found %v", nth, failure, err, report.Err())
			}
		}
	}
}

// unsized is a store that does not know how long its objects are.
type unsized struct{ archive.Store }

func (u unsized) Get(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	content, _, err := u.Store.Get(ctx, name)
	return content, -1, err
}

func TestADownloadNeedsNoLength(t *testing.T) {
	b := newFullBed(t)
	b.write()
	if err := must(must(archive.Open(t.Context(), unsized{b.store}))(t).Verify(t.Context(), nil))(t).Err(); err != nil {
		t.Error(err)
	}
}

func lastError(ctx context.Context, h *archive.History) (err error) {
	for _, err = range h.Blocks(ctx, h.First) {
	}
	return err
}

func TestWhatTheRetentionTakesDuringAReadIsExpired(t *testing.T) {
	for name, restore := range map[string]bool{"a cut": false, "a whole epoch": true} {
		t.Run(name, func(t *testing.T) {
			b, snapshots := newAgedBed(t)
			h := b.history()
			checkpoints := must(h.Checkpoints(t.Context()))(t)
			if restore {
				b.log = b.log.Restore(90)
				b.log.Grow(50, "b")
			}
			b.write(retaining(30 * time.Second))
			_, checkpointErr := h.Checkpoint(t.Context(), checkpoints[0])
			_, snapshotErr := h.Snapshot(t.Context(), snapshots[0])
			for _, err := range []error{lastError(t.Context(), h), checkpointErr, snapshotErr} {
				if !isA[*archive.ExpiredError](err) {
					t.Error(err)
				}
			}
		})
	}
}

func TestAStoreThatIsUnmountedDuringAReadHasLostNothing(t *testing.T) {
	b := newFullBed(t)
	b.write()
	h := b.history()
	b.store.SetObjects(nil)
	if err := lastError(t.Context(), h); !errors.Is(err, archive.ErrNoArchive) {
		t.Error(err)
	}
}

func TestADoubtfulEndReachesEveryReaderThatGetsThere(t *testing.T) {
	b := newFullBed(t)
	b.write()
	for _, name := range append(b.names("/blocks/")[3:], b.names("/end")...) {
		b.set(name, nil)
	}
	for q, fails := range map[archive.Query]bool{
		{}: true, {From: 17}: true, {Since: second(15)}: true, {Until: second(15)}: true, {Until: second(6)}: false,
	} {
		if got, err := b.read(b.log, 0, q); isA[*archive.DamageError](err) != fails {
			t.Errorf("%+v: read %v: %v", q, got, err)
		}
	}
	if err := lastError(t.Context(), b.history()); !isA[*archive.DamageError](err) {
		t.Error(err)
	}
}

func TestADamagedSnapshotDoesNotHideItsGoodCopy(t *testing.T) {
	b := newFullBed(t)
	b.log.Publish("yard_7", []byte("state"))
	b.write()
	b.log = b.log.Restore(21)
	snapshot := b.log.Publish("yard_7", []byte("state"))
	b.write()
	b.set(b.names("200/snapshots/")[0], []byte("rot"))
	if got, err := io.ReadAll(must(b.history().Snapshot(t.Context(), snapshot))(t)); string(got) != "state" || err != nil {
		t.Errorf("read %q: %v", got, err)
	}
}
