package faultfs_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
)

func TestVirtualTimePassesWhileCallsWaitBehindAHookThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
		disk.SetHook(func(faultfs.Op, string) error { time.Sleep(time.Second); return nil })
		began := time.Now()
		var calls sync.WaitGroup
		for _, name := range []string{"/a", "/b"} {
			calls.Go(func() {
				if _, err := disk.Create(name); err != nil {
					t.Error(err)
				}
			})
		}
		if calls.Wait(); time.Since(began) != 2*time.Second {
			t.Errorf("two calls in turn took %v", time.Since(began))
		}
	})
}
