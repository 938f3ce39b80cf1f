package core_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

func TestACoreServesNothingUntilOthersHaveConfirmedItsHistory(t *testing.T) {
	t.Parallel()
	for name, reboots := range map[string]bool{"after a reboot": true, "after a plain restart": false} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.submit(c.dial(), 1, 10)
			c.check(2, 1)
			c.stop(0, 1, 2)
			if reboots {
				c.disks[2].PowerCut()
			}
			// For all that it knows, the others have been restored since, with a spare in its place.
			c.start(2)
			for until := time.Now().Add(stream.Promise * 5 / 4); time.Now().Before(until) && !t.Failed(); time.Sleep(stream.Promise / 10) {
				c.refusesReads(2)
			}
			c.start(0)
			c.check(2, 1)
			c.stop(0)
			c.check(2, 1)
		})
	}
}
