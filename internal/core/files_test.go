package core

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs/faultfs"
)

func TestALostBlockEndsNoHopeForTheRestOfItsFile(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
	log, _, err := store.Open(store.Config{FS: disk, Dir: "/data", MarkDir: "/mark", Identity: store.Identity{Cores: 1}, SegmentBytes: 1000})
	must(err)
	block := func(n uint64) stream.Block {
		return stream.Block{Header: stream.Header{Number: n, FirstIndex: 1}, Body: []byte("body")}
	}
	const blocks = 100
	for n := uint64(1); n <= blocks; n++ {
		must(log.Append([]record.Record{record.Block{Header: block(n).Header, Body: block(n).Body}}))
	}
	must(disk.Remove("/data/0000000001-1-1.log"))
	_, err = log.CheckFiles()
	must(err)
	h := newHistory(log, &links{}, slog.New(slog.DiscardHandler), nil)
	h.lacks.Store(&lacks{runs: []blockRun{{1, 2}}})
	if h.tendMissing(); !h.hoping.Load() {
		t.Fatal("all is beyond repair, though only the first block is lost")
	}
	for n := uint64(2); n <= blocks; n++ {
		must(log.Repair(block(n)))
	}
	for range 10_000 {
		h.tendMissing()
	}
	if h.hoping.Load() || !h.missing.Load() {
		t.Fatalf("with only the lost block left, hoping is %v and missing %v", h.hoping.Load(), h.missing.Load())
	}
}
