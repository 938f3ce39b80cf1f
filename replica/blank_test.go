package replica_test

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"testing"

	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/replica"
)

// replacing restores as docs/state.md has it: into a new value, which then replaces the old.
type replacing struct{ counter }

func (r *replacing) Restore(state io.Reader) error {
	var fresh counter
	err := json.NewDecoder(state).Decode(&fresh)
	if err == nil {
		r.counter = fresh
	}
	return err
}

func TestAReplicaWithAStateFallsBackFromABlankSnapshot(t *testing.T) {
	virtual.Test(t, testAReplicaWithAStateFallsBackFromABlankSnapshot)
}

func testAReplicaWithAStateFallsBackFromABlankSnapshot(t *testing.T) {
	s := newStage(t)
	from := s.publish("counter", `{"Count": 2}`)
	s.trim(s.publish("counter", `{"Count": 4}`).Index)
	end := s.publish("counter", `{}`)
	state := &replacing{counter{Count: 2}}
	r := start(t, state, replica.Config{Application: "counter", Source: s.Subscriber(), From: from, Logger: slog.New(slog.DiscardHandler)})
	err := s.await(r, end)
	if r.Close(); err != nil || state.Count != 6 {
		t.Errorf("%+v, %v", state, err)
	}
}

func TestNobodyReadsWhatAFailedRestoreHasLeft(t *testing.T) {
	t.Parallel() // in real time, since its reader must spin to meet the moment
	s := newStage(t)
	s.publish("counter", `{"Count": 7, "count": "which the decoder fails on"}`)
	for round := range 20 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			t.Parallel()
			state := new(counter)
			r := start(t, state, replica.Config{Application: "counter", Source: s.Subscriber()})
			for r.Read(t.Context(), func(replica.Progress) {
				if state.Count != 0 {
					t.Fatalf("a reader sees %+v", state)
				}
			}) == nil {
				runtime.Gosched()
			}
		})
	}
}
