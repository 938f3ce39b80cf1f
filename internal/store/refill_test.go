package store_test

import (
	"math/rand/v2"
	"testing"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/vfs/faultfs"
)

func TestAStartKnowsOfARefill(t *testing.T) {
	config := store.Config{FS: faultfs.NewMemory(rand.New(rand.NewPCG(1, 1))), Dir: "/data", MarkDir: "/mark", Identity: store.Identity{Cores: 1}}
	var stored record.Voter
	for _, next := range []record.Voter{{Refilling: true}, {Refilling: true, Lenders: 0b1000010}, {Whole: true}, {}} {
		log, state, err := store.Open(config)
		if err != nil || state.Voter != stored {
			t.Fatalf("stored %+v, and found %+v and %v", stored, state.Voter, err)
		}
		if err := log.Append([]record.Record{next}); err != nil {
			t.Fatal(err)
		}
		if stored = next; log.Close() != nil {
			t.Fatal("it does not close")
		}
	}
}
