package snapshot

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/task"
	"tidewater.example/tidewater/internal/consensus/metadata"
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

// silentPeers take every request, and never answer.
type silentPeers struct{}

func (silentPeers) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAMajorityIsAwaitedOnlyWhileItsCoresAreMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var removed atomic.Bool
		cores := func() metadata.Cores {
			list := metadata.Founders("test", "a:1", "b:1", "c:1")
			if removed.Load() {
				list.Seats[2] = metadata.Seat{}
			}
			return list
		}
		k := &Keeper{Config: Config{Host: Host{Cores: cores}, Tasks: task.System, Log: &store.Log{}}, http: &http.Client{Transport: silentPeers{}}}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		ended := make(chan error, 1)
		go func() { ended <- k.askMajority(ctx, ctx, request{Step: Hold}, 0) }()
		if time.Sleep(10*patience + patience/2); len(ended) > 0 {
			t.Fatalf("it gives slow members up: %v", <-ended)
		}
		removed.Store(true)
		if time.Sleep(patience); len(ended) == 0 || <-ended == nil {
			t.Error("the request does not fail, though a core that it waits for has left")
		}
	})
}
