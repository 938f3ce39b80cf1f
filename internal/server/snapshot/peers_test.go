package snapshot

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/storage/store"
)

// A publisher's core waits for every answer that could make its majority, also that of a core which has been removed.
func TestACoreAnswersWhetherOrNotItCatchesUp(t *testing.T) {
	for reached, want := range map[uint64]error{6: errBehind, 7: nil} {
		synctest.Test(t, func(t *testing.T) {
			k := &Keeper{Config: Config{Tasks: task.System, Log: &store.Log{}}, inventory: &Inventory{}}
			answered := make(chan error, 1)
			go func() { answered <- k.awaitMetaChanges(t.Context(), 7) }()
			time.Sleep(patience - pollEvery)
			k.mu.Lock()
			k.inventory.metaTable.Count = reached
			k.mu.Unlock()
			time.Sleep(2 * pollEvery)
			if len(answered) == 0 {
				t.Fatalf("a core with %d of 7 metadata changes keeps its asker waiting", reached)
			}
			err := <-answered
			if !errors.Is(err, want) {
				t.Fatalf("a core with %d of 7 metadata changes answers %v, want %v", reached, err, want)
			}
		})
	}
}
