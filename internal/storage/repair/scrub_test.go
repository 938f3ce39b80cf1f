package repair_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/storage/repair"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// swapForDamaged puts a copy with one bad block in place of its file. Whoever has that open goes on with the good one.
func swapForDamaged(t *testing.T, disk *faultfs.Memory, body string) {
	for name, data := range disk.Snapshot("/data") {
		at := bytes.Index(data, []byte(body))
		if at < 0 {
			continue
		}
		data[at]++
		file, err := disk.Create("/data/copy")
		must(t, err)
		must(t, file.WriteAt(0, data))
		must(t, file.Sync())
		must(t, file.Close())
		must(t, disk.Rename("/data/copy", "/data/"+name))
	}
}

func TestAScrubFindsDamageThatAnOpenFileHides(t *testing.T) {
	for _, start := range []uint64{0, 3, math.MaxUint64} {
		disk := faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
		config := store.Config{FS: disk, Dir: "/data", MarkDir: "/mark", SegmentBytes: 1, Identity: store.Identity{Cores: 1}}
		log, _, err := store.Open(config)
		must(t, err)
		for n := uint64(1); n <= 6; n++ {
			block := record.Block{Header: stream.Header{Number: n, FirstIndex: 1}, Body: fmt.Appendf(nil, "body %d", n)}
			must(t, log.Append([]record.Record{block}))
		}
		_, err = log.ReadBlock(2)
		must(t, err)
		swapForDamaged(t, disk, "body 2")
		_, err = log.ReadBlock(2)
		must(t, err)

		noRest := func(float64) error { return nil }
		must(t, repair.Scrub{Log: log, Logger: slog.New(slog.DiscardHandler), Start: start, Rest: noRest}.Run())
		if holes := log.Holes(); holes.Blocks() != 1 || holes[0].First != 2 {
			t.Errorf("a scrub from %d leaves the holes %v, want block 2", start, holes)
		}
	}
}

func TestAScrubFailsIfItLearnsNothingAboutABlock(t *testing.T) {
	disk := &faultfs.Worn{FS: faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))}
	log, _, err := store.Open(store.Config{FS: disk, Dir: "/data", MarkDir: "/mark", Identity: store.Identity{Cores: 1}})
	must(t, err)
	must(t, log.Append([]record.Record{record.Block{Header: stream.Header{Number: 1, FirstIndex: 1}}}))
	disk.FailReads(".log", syscall.EACCES)
	err = repair.Scrub{Log: log, Logger: slog.New(slog.DiscardHandler), Rest: func(float64) error { return nil }}.Run()
	if !errors.Is(err, repair.ErrUnread) || len(log.Holes()) > 0 {
		t.Errorf("got %v, and the holes %v", err, log.Holes())
	}
}
