package replica_test

import (
	"io"
	"testing"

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
