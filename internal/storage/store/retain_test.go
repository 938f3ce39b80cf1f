package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func TestAgeIsThatOfTheCommands(t *testing.T) {
	const age = 24 * time.Hour
	start := time.Unix(1e9, 0)
	at := func(hour int) time.Time { return start.Add(time.Duration(hour) * time.Hour) }
	check := func(r *rig, hour int) { // The block with the number n was cut at the hour n.
		r.t.Helper()
		r.retain(store.Retention{Age: age}, at(hour))
		if oldest := int(r.log.Oldest().Number); oldest > max(hour-24, 1) || oldest < hour-24-6 {
			r.t.Fatalf("at hour %d, the commands are kept from hour %d", hour, oldest)
		}
	}
	t.Run("being refilled", func(t *testing.T) {
		r := newRig(t, 1)
		r.useOneSegment()
		before := r.files(".log")
		for hour := 1; hour <= 100; hour++ {
			r.appendBlock("x", stream.TimeOf(at(hour)))
			r.must(r.log.EndStaleSegment(age, at(100)))
		}
		if after := r.files(".log"); slices.Max(after) != slices.Max(before) {
			t.Fatalf("the segments were %v, and are %v", before, after)
		}
	})
	t.Run("refilled", func(t *testing.T) {
		r := newRig(t, 1)
		r.fs.SetTime(at(100))
		for hour := 1; hour <= 100; hour++ {
			r.appendBlock(strings.Repeat("x", 400), stream.TimeOf(at(hour)))
		}
		check(r, 100)
	})
	t.Run("quiet", func(t *testing.T) {
		r := newRig(t, 1)
		r.useOneSegment()
		for hour := 1; hour <= 100; hour++ {
			r.fs.SetTime(at(hour))
			r.appendBlock("x", stream.TimeOf(at(hour)))
			check(r, hour)
		}
	})
}

// A byte here stands for 1 kB. The most clients, sessions and keys make a table of 11 MB, whatever they have sent.
func TestLargeClientTableStaysWithinTheRetention(t *testing.T) {
	const mb = 1000
	const encodingBlocks = 24 // A checkpoint is stored once it is encoded, about a second of stream later.
	r := newRig(t, 1)
	r.config.SegmentBytes = 128 * mb
	r.restart()
	most, table := int64(0), make([]byte, 11*mb)
	for i := range 1000 {
		last := r.appendBlock(strings.Repeat("x", 5*mb), 0).Header
		if i%40 == 39 {
			r.must(r.log.AddCheckpoint(record.Checkpoint{Header: r.blocks[last.Number-encodingBlocks].Header, Table: func() []byte { return table }}))
		}
		r.retain(store.Retention{Bytes: 100 * mb}, time.Time{})
		used, _, err := r.log.Space()
		r.must(err)
		most = max(most, used)
	}
	if most > 1000*mb {
		t.Errorf("with a retention of 100 MB, the log took %d MB", most/mb)
	}
}
