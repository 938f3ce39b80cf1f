package core_test

// Await, where a restore has taken the roster back.

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

func TestAwaitMissesADepotThatChangedItsZoneAfterTheBackup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.startDispatcher(c.startDepot("steady", "west").Reader)
		c.startDispatcher(c.startDepot("other", "east").Reader)
		moved := c.startDepot("moved", "east")
		c.startDispatcher(moved.Reader)
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		c.must(moved.Close())
		moved = c.startDepot("moved", "west")
		time.Sleep(enrolment)
		c.must(moved.Close())
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, "west"), "[{moved silent 0}]")

		// One round of changes to the roster ends the doubt, so it must bring the zone.
		time.Sleep(enrolment)
		moved = c.startDepot("moved", "west")
		time.Sleep(500 * time.Millisecond)
		c.must(moved.Close())
		c.wantAwait(client, arrival(2, "west"), "[{moved silent 0}]")
		c.wantAwait(client, arrival(2, "east"), "yes at 1")
	})
}

func TestAwaitMissesALateJoinerAfterARestoreThatWasSignedAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		folder := c.authorityFolder()
		for _, name := range []string{"closed", "Joiner", "steady"} {
			c.must(folder.Issue(identity.Request{Role: identity.Receiver, Validity: time.Hour}, []string{name}, false))
		}
		c.startDispatcher(c.startDepot("steady", "").Reader)
		closed := c.startDepot("closed", "")
		time.Sleep(enrolment)
		c.must(closed.Close())
		c.retire("closed")
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		joiner := c.startDepot("Joiner", "")
		c.startDispatcher(joiner.Reader)
		time.Sleep(enrolment)
		c.must(joiner.Close())
		c.stop(0, 1, 2)
		for i := range c.cores {
			config := c.config(i)
			config.Node.Listen = c.addresses[i]
			c.draftFrom(backup, i)
			c.must(folder.LeaveIssued(config.Node.DataDir))
			c.sign(i)
			started, err := core.Start(c.ctx, config)
			c.must(err)
			c.cores[i] = started
		}
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, ""), "[{joiner silent 0}]")
	})
}
