package core

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/paxos"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs/faultfs"
)

func TestNoCoreIsAskedForABlockThatItHasTrimmed(t *testing.T) {
	h := newHistory(nil, &links{others: 0b1110}, nil, nil)
	h.bases[1].Store(7)
	h.bases[2].Store(6)
	if asked := h.mayHave(7); asked != 0b1100 {
		t.Errorf("asks %04b", asked)
	}
}

func TestBlocksThatNoCoreHasKeepNoOtherFromItsRepair(t *testing.T) {
	disk := faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
	log, _, err := store.Open(store.Config{FS: disk, Dir: "/data", MarkDir: "/mark", Identity: store.Identity{Cores: 1}})
	if err != nil {
		t.Fatal(err)
	}
	var last stream.Block
	for n := range uint64(2 * maxDamaged) {
		last = stream.Block{Header: stream.Header{Number: n + 1, FirstIndex: 1}, Body: []byte("body")}
		if err := log.Append([]record.Record{record.Block{Header: last.Header, Body: last.Body}}); err != nil {
			t.Fatal(err)
		}
	}
	for name, data := range disk.Snapshot("/data") {
		for at := 0; strings.HasSuffix(name, ".log") && at < len(data); at++ {
			disk.Spoil("/data/"+name, at)
		}
	}
	h := newHistory(log, &links{}, slog.New(slog.DiscardHandler), nil)
	for n := range last.Number {
		_, _ = h.ReadBlock(n + 1)
	}
	if waiting := h.askForRepair(); waiting != maxDamaged {
		t.Fatalf("%d blocks wait for repair", waiting)
	}
	h.repair(paxos.Block{Block: last})
	if _, err := log.ReadBlock(last.Number); err != nil {
		t.Fatal(err)
	}
}
