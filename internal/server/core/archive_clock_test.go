package core_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
	"tidewater.example/tidewater/internal/stream"
)

// The stream's time stands still once a fast clock is set right, and a restore takes it back.
func TestACloneThatLacksReportedCommandsReleasesNoneAfterAFastClock(t *testing.T) {
	for _, name := range []string{"a right clock", "set right", "restored"} {
		virtual.Run(t, name, func(t *testing.T) {
			c, original := newCoreIn(t, stream.Format6), new(archivetest.Store)
			c.submitApart(c.dial(), 1)
			c.archiveOnce(original)
			backup := c.backUp()
			var lead atomic.Int64
			if name != "a right clock" {
				lead.Store(int64(24 * time.Hour))
			}
			c.stop(0)
			config := c.config(0)
			config.Node.Listen = c.addresses[0]
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
			started, err := core.Start(c.ctx, config)
			c.must(err)
			c.cores[0] = started
			c.awaitReady(0)
			c.archiveOnce(original)
			lead.Store(0)
			if name == "restored" {
				c.stop(0)
				c.restore(backup, 0)
				c.awaitReady(0)
			}
			c.archiveOnce(original)
			cloned := clone{copyOf(original), original, ""}
			c.submitApart(c.dial(), 3)
			c.archiveOnce(original)
			c.submitApart(c.dial(), 3)
			_ = c.trim(7, true) // It waits for a writer.
			if err := c.archiveAs("archiver", "", cloned); !isOutdated(err) {
				t.Errorf("the clone's writer says %v", err)
			}
			_ = c.trim(7, true)
			_ = c.archiveAs("archiver", "", cloned) // It has been judged.
			if err := c.wrongExpiry(); err != nil {
				t.Errorf("%v: the log begins at %d", err, c.cores[0].Status().GetOldestIndex())
			}
			c.archiveOnce(original)
		})
	}
}
