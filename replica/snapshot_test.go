package replica_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/core/coretest"
	"tidewater.example/tidewater/replica"
)

// witness is a counter that also counts what it has applied itself.
type witness struct {
	counter
	applied int
}

func (w *witness) Apply(command tidewater.Command) string {
	w.applied++
	return w.counter.Apply(command)
}

func submit(t *testing.T, r *replica.Replica[string], count int) (last replica.Result[string]) {
	t.Helper()
	for range count {
		var err error
		if last, err = r.Submit(t.Context(), []byte("it")); err != nil {
			t.Fatal(err)
		}
	}
	return last
}

func TestANewReplicaStartsFromTheNewestSnapshot(t *testing.T) {
	cluster := coretest.Start(t)
	first := start(t, new(counter), replica.Config{Source: cluster.Subscriber(), Client: cluster.Client()})
	for range 2 { // with nothing applied, and then with nothing new
		if err := errors.Join(first.Publish(t.Context()), first.Publish(t.Context())); err != nil {
			t.Fatal(err)
		}
		submit(t, first, 5)
	}
	receiver, err := tidewater.StartReceiver(t.Context(), cluster.ReceiverConfig("depot"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	for i, source := range []replica.Source{receiver.Named("app"), cluster.Subscriber()} {
		state := new(witness)
		r := start(t, state, replica.Config{Source: source, Client: cluster.Client()})
		got := submit(t, r, 1)
		if r.Close(); state.Count != got.Index || state.applied != 6+i {
			t.Errorf("%+v after %+v", state, got)
		}
	}
}

func TestAReplicaPublishesByItself(t *testing.T) {
	cluster := coretest.Start(t)
	config := replica.Config{Source: cluster.Subscriber(), Client: cluster.Client(), PublishEvery: 10 * time.Millisecond}
	last := submit(t, start(t, new(counter), config), 20)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for state := (&witness{applied: 1}); state.applied > 0; time.Sleep(10 * time.Millisecond) {
		state = new(witness)
		r := start(t, state, replica.Config{Source: config.Source})
		err := r.Await(ctx, func(p replica.Progress) bool { return p.Next.Index > last.Index })
		if r.Close(); err != nil || state.Count != last.Index {
			t.Fatalf("%+v, %v", state, err)
		}
	}
}

// unsaved cannot write a snapshot.
type unsaved struct{ counter }

func (*unsaved) Snapshot(io.Writer) error { return io.ErrShortWrite }

func TestErrorsOfSnapshotAndRestoreAreReported(t *testing.T) {
	cluster := coretest.Start(t)
	client := cluster.Client()
	r := start(t, new(unsaved), replica.Config{Source: cluster.Subscriber(), Client: client})
	submit(t, r, 1)
	if err := r.Publish(t.Context()); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("publishing: %v", err)
	}
	var next tidewater.Position
	if err := r.Read(t.Context(), func(p replica.Progress) { next = p.Next }); err != nil {
		t.Fatal(err)
	}
	if _, err := client.PublishSnapshot(t.Context(), next, strings.NewReader("another application's")); err != nil {
		t.Fatal(err)
	}
	r = start(t, new(counter), replica.Config{Source: cluster.Subscriber()})
	if err := r.Await(t.Context(), func(p replica.Progress) bool { return p.Next.Index > 1 }); err == nil || !strings.Contains(err.Error(), "snapshot at index 1") {
		t.Errorf("restoring: %v", err)
	}
}
