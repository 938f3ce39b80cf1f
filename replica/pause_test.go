package replica_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/replica"
)

// frozenCounter calls meanwhile before it writes its snapshot.
type frozenCounter struct {
	counter
	meanwhile func()
}

func (c *frozenCounter) Freeze() func(io.Writer) error {
	frozen := c.counter
	return func(w io.Writer) error { c.meanwhile(); return frozen.Snapshot(w) }
}

func TestAFreezerGivesVerdictsDuringItsSnapshot(t *testing.T) {
	virtual.Test(t, testAFreezerGivesVerdictsDuringItsSnapshot)
}

func testAFreezerGivesVerdictsDuringItsSnapshot(t *testing.T) {
	cluster := coretest.Start(t)
	config := replica.Config{Source: cluster.Subscriber(), Client: cluster.Client(), Application: "counter"}
	state := new(frozenCounter)
	r := start(t, state, config)
	submit := func(to *replica.Replica[string], want string) {
		if got, err := to.Submit(t.Context(), []byte("x")); err != nil || got.Verdict != want {
			t.Errorf("got %+v, %v; want %q", got, err, want)
		}
	}
	submit(r, "x is number 1")
	state.meanwhile = func() { submit(r, "x is number 2") }
	if err := r.Publish(t.Context()); err != nil {
		t.Fatal(err)
	}
	// The snapshot goes by the index of its freezing.
	submit(start(t, new(counter), config), "x is number 3")
}

func TestTheReplicaOfAPauseIsNoWorker(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cluster := coretest.Start(t)
		receiver, err := tidewater.StartReceiver(t.Context(), cluster.ReceiverConfig("depot"), coretest.ReceiverOn(virtual.Network(t)))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = receiver.Close() }()
		r := start(t, new(counter), replica.Config{Source: receiver.Named("dispatch"), Client: cluster.Client(), Application: "counter"})
		var second *replica.Replica[string]
		r.OnPause(func(config replica.Config) { second = start(t, new(counter), config) })
		_, err = r.Submit(t.Context(), []byte("x"))
		if err = errors.Join(err, r.Publish(t.Context())); err != nil {
			t.Fatal(err)
		}
		_, err = second.Submit(t.Context(), []byte("x"))
		second.Close()
		last, failure := r.Submit(t.Context(), []byte("x"))
		_, late := cluster.Client().Await(t.Context(), tidewater.Arrival{Index: last.Index, Name: "dispatch", Timeout: 10 * time.Second})
		if err = errors.Join(err, failure, late); err != nil {
			t.Error(err)
		}
	})
}
