package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

func TestAFetchEndsWhenItsSnapshotNoLongerCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := Host{LingerFor: func() time.Duration { return LingerFor }}
		k := &Keeper{Config: Config{Tasks: task.System, Host: host}, inventory: &Inventory{}} // No fetch gets anywhere.
		setLine := func(line ...metadata.Snapshot) {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.inventory.metaTable.State.Lines = map[string]metadata.Line{"": line}
		}
		at := func(index uint64) metadata.Snapshot {
			return metadata.Snapshot{Snapshot: stream.Snapshot{Index: index}}
		}
		setLine(at(2), at(1))
		ended := make(chan error, 1)
		go func() { ended <- k.fetchKept(t.Context(), at(1)) }()
		if time.Sleep(stream.DeliveryDeadline); len(ended) > 0 {
			t.Fatalf("the fetch of a snapshot that counts ended with %v", <-ended)
		}
		setLine(at(3), at(2))
		if time.Sleep(stream.DeliveryDeadline); len(ended) == 0 {
			t.Fatal("the fetch of a replaced snapshot goes on")
		}
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	})
}
