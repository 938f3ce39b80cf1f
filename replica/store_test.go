package replica_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/replica"
)

var errDatabase = errors.New("the database has gone away")

// database is a Store of a counter. Its fields are what it has committed.
type database struct {
	counter counter
	next    tidewater.Position
	applied []uint64
	loaded  []uint64
	// down fails each transaction, and losesAnswers fails it after its commit.
	down, losesAnswers bool
}

func (d *database) Position(context.Context) (tidewater.Position, error) { return d.next, nil }
func (d *database) Snapshot(w io.Writer) error                           { return d.counter.Snapshot(w) }

func (d *database) Apply(_ context.Context, commands []tidewater.Command) (verdicts []string, _ error) {
	if d.down {
		return nil, errDatabase
	}
	for _, command := range commands {
		verdicts, d.applied, d.next = append(verdicts, d.counter.Apply(command)), append(d.applied, command.Index), command.Next()
	}
	if d.losesAnswers {
		return nil, errDatabase
	}
	return verdicts, nil
}

func (d *database) Restore(_ context.Context, s tidewater.Snapshot, state io.Reader) error {
	if d.down {
		return errDatabase
	}
	var whole counter
	if err := json.NewDecoder(state).Decode(&whole); err != nil {
		return fmt.Errorf("%w: %w", tidewater.ErrSnapshotUnusable, err)
	}
	d.counter, d.next, d.loaded = whole, s.Next(), append(d.loaded, s.Index)
	return nil
}

func (s stage) open(d *database) *replica.Replica[string] {
	s.t.Helper()
	r, err := replica.StartStore(s.t.Context(), d, replica.Config{Application: "counter", Source: s.Subscriber(), Client: s.Client(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(r.Close)
	return r
}

func (s stage) runStore(d *database, to tidewater.Position) error {
	r := s.open(d)
	defer r.Close()
	return s.await(r, to)
}

func (s stage) await(r *replica.Replica[string], to tidewater.Position) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	return r.Await(ctx, func(p replica.Progress) bool { return p.Next.Index >= to.Index })
}

func TestAReplicaWithAPositionSkipsNoCommandThatTheLogHas(t *testing.T) {
	virtual.Test(t, testAReplicaWithAPositionSkipsNoCommandThatTheLogHas)
}

func testAReplicaWithAPositionSkipsNoCommandThatTheLogHas(t *testing.T) {
	s := newStage(t)
	from := s.publish("counter", `{"Count": 2}`)
	end := s.publish("counter", `{"Count": 4}`)
	for _, source := range s.sources() {
		state := &witness{counter: counter{Count: 2}}
		r := start(t, state, replica.Config{Application: "counter", Source: source, From: from})
		err := s.await(r, end)
		if r.Close(); err != nil || state.Count != 4 || state.applied != 2 {
			t.Errorf("%+v, %v", state, err)
		}
	}
}

func TestAStoreLoadsASnapshotOnlyWhenItIsNewOrTheLogIsGone(t *testing.T) {
	virtual.Test(t, testAStoreLoadsASnapshotOnlyWhenItIsNewOrTheLogIsGone)
}

func testAStoreLoadsASnapshotOnlyWhenItIsNewOrTheLogIsGone(t *testing.T) {
	s, d := newStage(t), new(database)
	expect := func(end tidewater.Position, loaded, applied []uint64) {
		t.Helper()
		if err := s.runStore(d, end); err != nil || d.next != end || d.counter.Count != end.Index-1 || !slices.Equal(d.loaded, loaded) || !slices.Equal(d.applied, applied) {
			t.Fatalf("%+v, %v", d, err)
		}
	}
	expect(s.publish("counter", `{"Count": 2}`), []uint64{2}, nil)
	expect(s.publish("counter", `{"Count": 4}`), []uint64{2}, []uint64{3, 4})
	s.trim(s.publish("counter", `{"Count": 6}`).Index)
	expect(s.publish("counter", `broken`), []uint64{2, 6}, []uint64{3, 4, 7, 8})
}

func TestAStoreThatFailsEndsItsReplicaAndThenGoesOnWithEachCommandOnce(t *testing.T) {
	virtual.Test(t, testAStoreThatFailsEndsItsReplicaAndThenGoesOnWithEachCommandOnce)
}

func testAStoreThatFailsEndsItsReplicaAndThenGoesOnWithEachCommandOnce(t *testing.T) {
	s, d := newStage(t), &database{down: true}
	end := s.publish("counter", `{"Count": 2}`)
	if err := s.runStore(d, end); !errors.Is(err, errDatabase) || errors.Is(err, tidewater.ErrSnapshotUnusable) {
		t.Fatalf("a failure in Restore: %v", err)
	}
	d.down = false
	for _, fault := range []*bool{&d.down, &d.losesAnswers} {
		r := s.open(d)
		submit(t, r, 1)
		_ = r.Read(t.Context(), func(replica.Progress) { *fault = true })
		if _, err := r.Submit(t.Context(), nil); !errors.Is(err, tidewater.ErrUnknown) || !errors.Is(err, errDatabase) || !errors.Is(r.Err(), errDatabase) {
			t.Fatalf("a failure in Apply: %v", err)
		}
		r.Close()
		*fault = false
	}
	r := s.open(d)
	last := submit(t, r, 1)
	if err := r.Publish(t.Context()); err != nil {
		t.Fatal(err)
	}
	if r.Close(); last.Index != 7 || !slices.Equal(d.applied, []uint64{3, 4, 5, 6, 7}) {
		t.Errorf("%+v after %+v", d, last)
	}
	other := new(database)
	if err := s.runStore(other, d.next); err != nil || other.counter != d.counter || other.applied != nil {
		t.Errorf("from its snapshot: %+v, %v", other, err)
	}
}

// tally is a state that may really be an empty JSON value.
type tally struct{ byData map[string]int }

func (*tally) Apply(tidewater.Command) string { return "" }
func (y *tally) Snapshot(w io.Writer) error   { return json.NewEncoder(w).Encode(y.byData) }
func (y *tally) Restore(r io.Reader) error    { return json.NewDecoder(r).Decode(&y.byData) }

func TestAnEmptyJSONValueIsLoadedOnlyIntoAStateThatWritesOne(t *testing.T) {
	virtual.Test(t, testAnEmptyJSONValueIsLoadedOnlyIntoAStateThatWritesOne)
}

func testAnEmptyJSONValueIsLoadedOnlyIntoAStateThatWritesOne(t *testing.T) {
	for _, blank := range []string{"null", "{}\r\n"} {
		s := newStage(t)
		s.publish("counter", `{"Count": 2}`)
		end, state := s.publish("counter", blank), new(witness)
		if err := s.run(state, "counter", s.Subscriber(), end); err != nil || state.Count != 4 {
			t.Errorf("%q: %+v, %v", blank, state, err)
		}
		s.trim(end.Index)
		if err := s.run(new(tally), "counter", s.Subscriber(), end); err != nil {
			t.Errorf("%q as a map: %v", blank, err)
		}
	}
}

func (d *database) Advance(_ context.Context, next tidewater.Position) error {
	d.next = next
	return nil
}

func TestAStoreOfSomeKeysOutlastsATrimThatItHadPassed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, d := newStage(t), &database{next: tidewater.From(1)}
		if _, err := s.Client().SubmitKeyed(t.Context(), "west/7", nil); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			s.publish("other", "a")
			end := s.publish("other", "b")
			r, err := replica.StartStore(t.Context(), d, replica.Config{Application: "west", Source: s.Subscriber().Keys("west/")})
			if err != nil {
				t.Fatal(err)
			}
			err = s.await(r, end)
			if r.Close(); err != nil || d.next.Index != end.Index || !slices.Equal(d.applied, []uint64{1}) {
				t.Fatalf("%+v, %v", d, err)
			}
			s.trim(end.Index)
		}
	})
}

func TestAStoreOfSomeKeysIsRefusedWithoutAdvance(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, store := newStage(t), struct{ replica.Store[string] }{&database{next: tidewater.From(1)}}
		_, err := replica.StartStore(t.Context(), store, replica.Config{Source: s.Subscriber().Keys("west/")})
		if err == nil || !strings.Contains(err.Error(), "Advance") {
			t.Errorf("with some keys: %v", err)
		}
		r, err := replica.StartStore(t.Context(), store, replica.Config{Source: s.Subscriber()})
		if err != nil {
			t.Fatalf("with all keys: %v", err)
		}
		r.Close()
	})
}
