package core_test

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestASecondRestoreOfOneBackupIsCounted(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()
		for range 2 {
			c.stop(0)
			c.restore(backup, 0)
			c.awaitReady(0)
		}
		c.submit(c.dial(), 1, 10)
		command, err := c.first(c.subscriber(c.addresses...).Reader, tidewater.From(2))
		if c.must(err); command.Restores != 2 {
			err = fmt.Errorf("after two restores the count is %d", command.Restores)
		}
		knownbug.Always(t, "`Restores` leaves out a restore that a later one has undone", err)
	})
}
