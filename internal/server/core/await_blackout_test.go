package core_test

import (
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestAwaitOutlastsBlackoutsThatLoseNothing(t *testing.T) {
	for name, prepare := range map[string]func(*cluster, *tidewater.Arrival){
		"a command of an earlier epoch than the last": func(c *cluster, _ *tidewater.Arrival) { c.advance() },
		"the epoch of a read index": func(c *cluster, a *tidewater.Arrival) {
			end, err := c.dial().ReadIndex(c.ctx)
			c.must(err)
			a.Epoch = end.Epoch
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t, 3)
				worker := c.startDispatcher(c.startDepot("depot", "").Reader)
				worker.stuckAt.Store(1)
				time.Sleep(enrolment)
				c.advance()
				c.blackout()
				a := tidewater.Arrival{Index: 1, Name: "dispatch", Timeout: time.Minute}
				prepare(c, &a)
				client := c.dial()
				var waiting sync.WaitGroup
				waiting.Go(func() { c.wantAwait(client, a, "yes at 1") })
				for range 2 {
					time.Sleep(time.Second)
					c.blackout()
					c.advance()
				}
				time.Sleep(time.Second)
				worker.stuckAt.Store(0)
				waiting.Wait()
			})
		})
	}
}
