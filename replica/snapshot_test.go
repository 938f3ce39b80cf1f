package replica_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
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
	virtual.Test(t, testANewReplicaStartsFromTheNewestSnapshot)
}

func testANewReplicaStartsFromTheNewestSnapshot(t *testing.T) {
	cluster := coretest.Start(t)
	first := start(t, new(counter), replica.Config{Application: "counter", Source: cluster.Subscriber(), Client: cluster.Client()})
	for range 2 { // with nothing applied, and then with nothing new
		if err := errors.Join(first.Publish(t.Context()), first.Publish(t.Context())); err != nil {
			t.Fatal(err)
		}
		submit(t, first, 5)
	}
	receiver, err := tidewater.StartReceiver(t.Context(), cluster.ReceiverConfig("depot"), coretest.ReceiverOn(cluster.Network))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	for i, source := range []replica.Source{receiver.Named("app"), cluster.Subscriber()} {
		state := new(witness)
		r := start(t, state, replica.Config{Application: "counter", Source: source, Client: cluster.Client()})
		got := submit(t, r, 1)
		if r.Close(); state.Count != got.Index || state.applied != 6+i {
			t.Errorf("%+v after %+v", state, got)
		}
	}
}

func TestAReplicaPublishesByItself(t *testing.T) {
	virtual.Test(t, testAReplicaPublishesByItself)
}

func testAReplicaPublishesByItself(t *testing.T) {
	cluster := coretest.Start(t)
	config := replica.Config{Application: "counter", Source: cluster.Subscriber(), Client: cluster.Client(), PublishEvery: 10 * time.Millisecond}
	last := submit(t, start(t, new(counter), config), 20)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for state := (&witness{applied: 1}); state.applied > 0; time.Sleep(10 * time.Millisecond) {
		state = new(witness)
		r := start(t, state, replica.Config{Application: "counter", Source: config.Source})
		err := r.Await(ctx, func(p replica.Progress) bool { return p.Next.Index > last.Index })
		if r.Close(); err != nil || state.Count != last.Index {
			t.Fatalf("%+v, %v", state, err)
		}
	}
}

// unsaved cannot write a snapshot.
type unsaved struct{ counter }

func (*unsaved) Snapshot(io.Writer) error { return io.ErrShortWrite }

func TestAnErrorOfSnapshotIsReported(t *testing.T) {
	virtual.Test(t, testAnErrorOfSnapshotIsReported)
}

func testAnErrorOfSnapshotIsReported(t *testing.T) {
	cluster := coretest.Start(t)
	client := cluster.Client()
	r := start(t, new(unsaved), replica.Config{Application: "counter", Source: cluster.Subscriber(), Client: client})
	submit(t, r, 1)
	if err := r.Publish(t.Context()); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("publishing: %v", err)
	}
}

// stage is a cluster with one replica of "counter", which does not publish by itself.
type stage struct {
	*coretest.Cluster
	t      *testing.T
	client *tidewater.Client
	first  *replica.Replica[string]
}

func newStage(t *testing.T) stage {
	s := stage{Cluster: coretest.Start(t), t: t}
	s.client = s.Client()
	s.first = start(t, new(counter), replica.Config{Application: "counter", Source: s.Subscriber(), Client: s.client})
	return s
}

// publish submits two commands, and then publishes any bytes as the state after them.
func (s stage) publish(application, state string) (next tidewater.Position) {
	s.t.Helper()
	submit(s.t, s.first, 2)
	err := s.first.Read(s.t.Context(), func(p replica.Progress) { next = p.Next })
	if err == nil && application == "" {
		_, err = s.client.PublishSnapshot(s.t.Context(), next, strings.NewReader(state))
	} else if err == nil {
		_, err = s.client.PublishSnapshotFor(s.t.Context(), application, next, strings.NewReader(state))
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return next
}

func (s stage) trim(before uint64) {
	s.t.Helper()
	operator := admin.Client{Credentials: s.Credentials(identity.Operator, "operator"), Network: s.Network}
	if err := operator.Trim(s.t.Context(), s.Addresses, before, false)[0].Err; err != nil {
		s.t.Fatal(err)
	}
}

// sources returns a subscriber, and a receiver that gets all by gossip.
func (s stage) sources() []replica.Source {
	s.t.Helper()
	receiver, err := tidewater.StartReceiver(s.t.Context(), s.ReceiverConfig(fmt.Sprint("depot-", rand.Uint32())), coretest.ReceiverOn(s.Network))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = receiver.Close() })
	return []replica.Source{s.Subscriber(), receiver}
}

// run runs a new replica until it has got to a position.
func (s stage) run(state replica.State[string], application string, source replica.Source, to tidewater.Position) error {
	r := start(s.t, state, replica.Config{Application: application, Source: source, Logger: slog.New(slog.DiscardHandler)})
	defer r.Close()
	return s.await(r, to)
}

func TestAReplicaLoadsOnlyItsOwnApplicationsSnapshot(t *testing.T) {
	virtual.Test(t, testAReplicaLoadsOnlyItsOwnApplicationsSnapshot)
}

func testAReplicaLoadsOnlyItsOwnApplicationsSnapshot(t *testing.T) {
	s := newStage(t)
	s.publish("counter", `{"Count": 2}`)
	s.publish("locks", `{"Count": 100}`)
	end := s.publish("", `{"Count": 200}`)
	for _, source := range s.sources() {
		for application, applied := range map[string]int{"counter": 4, "new": 6, "": 6} {
			state := new(witness)
			if err := s.run(state, application, source, end); err != nil || state.Count != 6 || state.applied != applied {
				t.Errorf("%q: %+v, %v", application, state, err)
			}
		}
	}
}

func TestAReplicaWithoutANameSaysSoWhereItWouldPublishOrLoad(t *testing.T) {
	virtual.Test(t, testAReplicaWithoutANameSaysSoWhereItWouldPublishOrLoad)
}

func testAReplicaWithoutANameSaysSoWhereItWouldPublishOrLoad(t *testing.T) {
	s := newStage(t)
	end := s.publish("", `{"Count": 2}`)
	s.trim(end.Index)
	config := replica.Config{Source: s.Subscriber(), Client: s.client, From: end}
	published := start(t, new(counter), config).Publish(t.Context())
	config.PublishEvery = time.Hour
	_, started := replica.Start(new(counter), config)
	for _, err := range []error{published, started, s.run(new(counter), "", config.Source, end)} {
		if !errors.Is(err, tidewater.ErrNoApplication) || !strings.Contains(err.Error(), "set Application") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAReplicaFallsBackFromABrokenSnapshot(t *testing.T) {
	virtual.Test(t, testAReplicaFallsBackFromABrokenSnapshot)
}

func testAReplicaFallsBackFromABrokenSnapshot(t *testing.T) {
	s := newStage(t)
	expect := func(end tidewater.Position, applied int) {
		t.Helper()
		for _, source := range s.sources() {
			state := new(witness)
			if err := s.run(state, "counter", source, end); err != nil || state.Count != end.Index-1 || state.applied != applied {
				t.Errorf("at %+v: %+v, %v", end, state, err)
			}
		}
	}
	expect(s.publish("counter", ""), 2) // to the log
	s.trim(s.publish("counter", `{"Count": 4}`).Index)
	end := s.publish("counter", strings.Repeat("broken", 200_000))
	expect(end, 2) // to the one before

	s.trim(end.Index)
	err := s.run(new(counter), "counter", s.Subscriber(), end)
	if _, trimmed := errors.AsType[*tidewater.TrimmedError](err); !trimmed || !strings.Contains(err.Error(), "snapshot at index 6") {
		t.Errorf("with nothing to fall back on: %v", err)
	}
}

func TestTheLogIsNotReplayedOntoHalfASnapshot(t *testing.T) {
	virtual.Test(t, testTheLogIsNotReplayedOntoHalfASnapshot)
}

func testTheLogIsNotReplayedOntoHalfASnapshot(t *testing.T) {
	s := newStage(t)
	end := s.publish("counter", `{"Count": 7, "count": "which the decoder fails on"}`)
	if err := s.run(new(counter), "counter", s.Subscriber(), end); err == nil || !strings.Contains(err.Error(), "changed the state") {
		t.Errorf("got %v", err)
	}
}

func TestTheLoserAtOneIndexCanTellAndGoesOn(t *testing.T) {
	virtual.Test(t, testTheLoserAtOneIndexCanTellAndGoesOn)
}

func testTheLoserAtOneIndexCanTellAndGoesOn(t *testing.T) {
	s := newStage(t)
	const other = `{ "Count": 2 }`
	s.publish("counter", other)
	conflict, ok := errors.AsType[*tidewater.SnapshotConflictError](s.first.Publish(t.Context()))
	if !ok || conflict.Winner.Hash != sha256.Sum256([]byte(other)) {
		t.Errorf("got %v", conflict)
	}
	if submit(t, s.first, 1); s.first.Publish(t.Context()) != nil {
		t.Error("it cannot publish a later state")
	}
}

// slowLoader calls meanwhile in each Restore.
type slowLoader struct {
	witness
	meanwhile func()
}

func (s *slowLoader) Restore(r io.Reader) error {
	s.meanwhile()
	return s.witness.Restore(r)
}

func TestASlowLoaderOutlastsTheTrimsThatPassIt(t *testing.T) {
	virtual.Test(t, testASlowLoaderOutlastsTheTrimsThatPassIt)
}

func testASlowLoaderOutlastsTheTrimsThatPassIt(t *testing.T) {
	s := newStage(t)
	end := s.publish("counter", `{"Count": 2}`)
	// A receiver's own cache could hide a trim, so this reads from the core.
	source, loads := s.Subscriber(), 0
	state := &slowLoader{meanwhile: func() {
		if loads++; loads > 1 {
			return
		}
		for range 3 {
			end = s.publish("counter", fmt.Sprintf(`{"Count": %d}`, end.Index+1))
		}
		// Once the loader is sent more than its connection buffers, it has read what came before.
		const padding = 24
		for i := range uint64(padding) {
			if _, err := s.first.Submit(t.Context(), dispatch.Noise(i, tidewater.MaxCommandBytes)); err != nil {
				t.Error(err)
			}
		}
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
			if s.Server.Status().GetCounters().GetWireBytesOut() > 2*padding*tidewater.MaxCommandBytes { // to both replicas
				break
			}
		}
		s.trim(end.Index)
	}}
	if err := s.run(state, "counter", source, tidewater.From(9)); err != nil || loads != 1 || state.Count != uint64(2+state.applied) {
		t.Errorf("%+v after %d loads: %v", state.witness, loads, err)
	}
}

// slowLoad is a counter whose Restore waits for a gate.
type slowLoad struct {
	counter
	reached, gate chan struct{}
}

func (s *slowLoad) Restore(state io.Reader) error {
	close(s.reached)
	<-s.gate
	return s.counter.Restore(state)
}

func TestAReplicaOfLeasesKeepsTheCommandsThatATrimTakesDuringItsLoad(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, state := newStage(t), &slowLoad{reached: make(chan struct{}), gate: make(chan struct{})}
		submit(t, s.first, 1)
		if err := s.first.Publish(t.Context()); err != nil {
			t.Fatal(err)
		}
		r := start(t, state, replica.Config{Application: "counter", Source: s.Subscriber().Keys("tidewater/lease/")})
		<-state.reached
		for range 3 {
			submit(t, s.first, 1)
			time.Sleep(time.Second)
		}
		end := s.publish("counter", "never loaded")
		time.Sleep(time.Second)
		s.trim(end.Index)
		close(state.gate)
		if err := s.await(r, end); err != nil {
			t.Error(err)
		}
	})
}

// cutShort is a source whose snapshots fail after 100 bytes.
type cutShort struct{ replica.Source }

func (s cutShort) FromSnapshot(restore tidewater.RestoreFunc) tidewater.Reader {
	return s.Source.FromSnapshot(func(snapshot tidewater.Snapshot, state io.Reader) error {
		return restore(snapshot, io.MultiReader(io.LimitReader(state, 100), iotest.ErrReader(errors.New("replaced"))))
	})
}

// careless is a counter whose Restore takes any error for the end.
type careless struct{ counter }

func (c *careless) Restore(state io.Reader) error {
	for values := json.NewDecoder(state); values.More(); {
		if err := values.Decode(&c.counter); err != nil {
			return err
		}
	}
	return nil
}

func TestAReplicaEndsIfRestoreIgnoresAnErrorOfItsReader(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newStage(t)
		end := s.publish("counter", `{"Count": 1}`+strings.Repeat(" ", 100)+`{"Count": 2}`)
		state := new(careless)
		if err := s.run(state, "counter", cutShort{s.Subscriber()}, end); err == nil || !strings.Contains(err.Error(), "ignored an error") {
			t.Errorf("the replica has %+v, and the error %v", state, err)
		}
	})
}
