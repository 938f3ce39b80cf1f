package replica_test

import (
	"crypto/rand"
	"encoding/gob"
	"io"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/virtual"
)

// stock is a counter with many encodings, since gob writes a map in any order.
type stock struct {
	counter
	Shelves map[int]int
	// stamped has each snapshot end with bytes of its own, and careless has Restore change it before it fails.
	stamped, careless bool
}

func shelves() map[int]int {
	all := map[int]int{}
	for i := range 50 {
		all[i] = 0
	}
	return all
}

func (s *stock) Snapshot(w io.Writer) error {
	if s.stamped {
		return gob.NewEncoder(w).Encode(rand.Text())
	}
	return gob.NewEncoder(w).Encode(s.Shelves)
}

func (s *stock) Restore(io.Reader) error {
	if s.careless {
		s.Shelves[7]++
	}
	return io.ErrUnexpectedEOF
}

func TestAStateWithManyEncodingsFallsBackFromABrokenSnapshot(t *testing.T) {
	virtual.Test(t, testAStateWithManyEncodingsFallsBackFromABrokenSnapshot)
}

func testAStateWithManyEncodingsFallsBackFromABrokenSnapshot(t *testing.T) {
	s := newStage(t)
	end := s.publish("counter", "broken")
	for _, stamped := range []bool{false, true} {
		state := &stock{Shelves: shelves(), stamped: stamped}
		if err := s.run(state, "counter", s.Subscriber(), end); err != nil || state.Count != 2 {
			t.Errorf("stamped %t: it counts %d, with the error %v", stamped, state.Count, err)
		}
	}
	err := s.run(&stock{Shelves: shelves(), careless: true}, "counter", s.Subscriber(), end)
	if err == nil || !strings.Contains(err.Error(), "changed the state") {
		t.Errorf("after a Restore that changed a map: %v", err)
	}
}

// fickle writes the same bytes twice and then others, as a small map under gzip may.
type fickle struct {
	stock
	written int
}

func (f *fickle) Snapshot(w io.Writer) error {
	f.written++
	f.stamped = f.written > 2
	return f.stock.Snapshot(w)
}

func TestAStateWhoseBytesVaryNowAndThenFallsBackFromABrokenSnapshot(t *testing.T) {
	virtual.Test(t, testAStateWhoseBytesVaryNowAndThenFallsBackFromABrokenSnapshot)
}

func testAStateWhoseBytesVaryNowAndThenFallsBackFromABrokenSnapshot(t *testing.T) {
	s := newStage(t)
	end := s.publish("counter", "broken")
	if err := s.run(new(fickle), "counter", s.Subscriber(), end); err != nil {
		t.Error(err)
	}
}
