package archive_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

// bed is a log, a store to archive it in, and the cluster's Registry.
type bed struct {
	*testing.T
	cluster  *identitytest.Cluster
	core     *identity.Credentials
	operator *identity.Credentials
	log      *archivetest.Log
	store    *archivetest.Store

	mu      sync.Mutex
	reach   stream.Header
	problem string
}

func newBed(t *testing.T) *bed {
	cluster := identitytest.New(t, 3)
	return &bed{
		T: t, cluster: cluster, core: cluster.Core(0), operator: cluster.Credentials(identity.Operator, "writer"),
		log: archivetest.NewLog(), store: new(archivetest.Store),
	}
}

// newFullBed has a log with something of every kind.
func newFullBed(t *testing.T) *bed {
	b := newBed(t)
	b.log.Grow(10, "a")
	b.log.Publish("yard_7", bytes.Repeat([]byte("state"), 60_000))
	b.log.MakeCheckpoint()
	b.log.Grow(11, "a")
	must(b.core.AddRevocations(must(b.cluster.Revoke("thief", time.Now()))(t)))(t)
	return b
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func isA[E error](err error) bool {
	_, is := errors.AsType[E](err)
	return is
}

func (b *bed) Admit(context.Context, string, archive.Marking) (uint64, error) {
	reach, _ := b.reported()
	return reach.NextIndex(), nil
}

func (b *bed) Standing(context.Context, string) (archive.Standing, error) {
	reach, _ := b.reported()
	return archive.Standing{Claimed: reach.NextIndex()}, nil
}

func (b *bed) PassToken(context.Context, string, string, string) error { return nil }

func (b *bed) ConfirmOthers(context.Context, string) (bool, error) { return false, nil }

func (b *bed) Confirm(context.Context, metadata.Question, archive.Finding) error {
	return errors.New("nothing was asked")
}

func (b *bed) Caller() *identity.Credentials { return b.operator }

func (b *bed) NoteCopies(context.Context, string, []stream.Snapshot) error {
	return errors.New("none was replaced")
}

// Report fails the test if a writer claims more than the store has.
func (b *bed) Report(ctx context.Context, _ string, epoch uint64, reach stream.Header, problem string) error {
	stored := new(archivetest.Store)
	stored.SetObjects(b.store.Objects())
	var header stream.Header
	_, err := openHistory(ctx, stored, 0)
	if err == nil {
		header, err = archive.HeaderIn(ctx, stored, epoch, reach.Number)
	}
	if header != reach && !isA[*archive.DamageError](err) { // Only tests do damage.
		b.Errorf("the cluster was told of block %d, which the archive lacks: %v", reach.Number, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reach, b.problem = reach, problem
	return nil
}

func (b *bed) reported() (reach stream.Header, problem string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reach, b.problem
}

func (b *bed) writer(options ...func(*archive.Writer)) *archive.Writer {
	w := &archive.Writer{Store: b.store, Source: b.log.Source(b.core), Registry: b}
	for _, set := range options {
		set(w)
	}
	return w
}

func (b *bed) once(options ...func(*archive.Writer)) error {
	_, err := b.writer(options...).Once(b.Context())
	return err
}

func (b *bed) write(options ...func(*archive.Writer)) {
	b.Helper()
	if err := b.once(options...); err != nil {
		b.Fatal(err)
	}
}

func repairing(w *archive.Writer) { w.Repair = true }

func acceptingGaps(w *archive.Writer) {
	w.AcceptGap = func(archive.Gap, *archive.LackError) error { return nil }
}

func retaining(d time.Duration) func(*archive.Writer) {
	return func(w *archive.Writer) { w.Retain = d }
}

// follow runs a writer until the test ends.
func (b *bed) follow(options ...func(*archive.Writer)) {
	var running sync.WaitGroup
	w := b.writer(options...)
	running.Go(func() {
		if err := w.Follow(b.Context()); err != nil {
			b.Error(err)
		}
	})
	b.Cleanup(running.Wait)
}

// live grows the log by a block a second.
func (b *bed) live(seconds int) {
	for range seconds {
		b.log.Grow(1, "a")
		time.Sleep(time.Second)
	}
}

func openHistory(ctx context.Context, store archive.Store, epoch uint64) (*archive.History, error) {
	return archive.OpenHistory(ctx, store, epoch, nil)
}

func (b *bed) history() *archive.History {
	b.Helper()
	return must(openHistory(b.Context(), b.store, 0))(b)
}

func (b *bed) verify() archive.Report {
	b.Helper()
	return must(must(archive.Open(b.Context(), b.store))(b).Verify(b.Context(), nil))(b)
}

// read returns which commands a query yields, and fails the test unless they are a log's, with no gap.
func (b *bed) read(log *archivetest.Log, epoch uint64, q archive.Query) (got stream.Indexes, _ error) {
	b.Helper()
	h, err := openHistory(b.Context(), b.store, epoch)
	if err != nil {
		return got, err
	}
	for block, err := range h.Read(b.Context(), q) {
		if err != nil {
			return got, err
		}
		want := log.Block(block.Number)
		if block.Header != want.Header || !bytes.Equal(block.Body, want.Body) || (got.Next != 0 && got.Next != block.FirstIndex) {
			b.Fatalf("after index %d came block %+v", got.Next-1, block.Header)
		}
		if got.First == 0 {
			got.First = block.FirstIndex
		}
		got.Next = block.NextIndex()
	}
	return got, nil
}

// hasAllFrom fails the test unless the archive is sound, and has the log from an index to its end.
func (b *bed) hasAllFrom(first uint64) {
	b.Helper()
	got, err := b.read(b.log, 0, archive.Query{})
	if want := (stream.Indexes{First: first, Next: b.log.Last().NextIndex()}); err != nil || got != want {
		b.Fatalf("read %v, want %v: %v", got, want, err)
	}
	if err := b.verify().Err(); err != nil {
		b.Fatal(err)
	}
}

// names returns those of the objects that have a part in theirs, in order.
func (b *bed) names(part string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.store.Objects())), func(name string) bool { return !strings.Contains(name, part) })
}

// set replaces an object, or deletes it if content is nil.
func (b *bed) set(name string, content []byte) {
	b.Helper()
	err := b.store.Delete(b.Context(), name)
	if content != nil {
		err = b.store.Put(b.Context(), name, bytes.NewReader(content), -1)
	}
	if err != nil {
		b.Fatal(err)
	}
}
