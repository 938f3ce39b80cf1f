package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/stream"
)

func TestAFetchEndsWhenItsSnapshotNoLongerCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := Host{LingerFor: func() time.Duration { return LingerFor }}
		k := &Keeper{Config: Config{Tasks: task.System, Host: host}, inventory: &Inventory{}} // No fetch gets anywhere.
		setLine := func(line ...facts.Snapshot) {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.inventory.docket.State.Lines = map[string]facts.Line{"": line}
		}
		at := func(index uint64) facts.Snapshot { return facts.Snapshot{Snapshot: stream.Snapshot{Index: index}} }
		setLine(at(2), at(1))
		ended := make(chan error, 1)
		go func() { ended <- k.fetchKept(t.Context(), at(1)) }()
		if time.Sleep(stream.Promise); len(ended) > 0 {
			t.Fatalf("the fetch of a snapshot that counts ended with %v", <-ended)
		}
		setLine(at(3), at(2))
		if time.Sleep(stream.Promise); len(ended) == 0 {
			t.Fatal("the fetch of a replaced snapshot goes on")
		}
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	})
}
