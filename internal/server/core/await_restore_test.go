package core_test

// Await, where a restore has taken the roster back.

import (
	"os"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// expectIssued does the part of "tidewater found" that follows the signature, for an authority without receivers.
func (c *cluster) expectIssued() {
	c.t.Helper()
	_, err := c.operator().ExpectIssued(c.ctx, c.authorityFolder(), c.addresses, time.Minute)
	c.must(err)
}

// completeRestore also declares that no other name reads at a core.
func (c *cluster) completeRestore() {
	c.t.Helper()
	c.expectIssued()
	c.expect(c.cores[0].Status().GetName())
}

func (c *cluster) expect(name string) {
	c.t.Helper()
	c.must(c.operator().ChangeRoster(c.ctx, c.addresses[:1], &v1.ChangeRosterRequest{Expect: []string{name}})[0].Err)
}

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
		c.completeRestore()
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

func TestAwaitSaysNoYesAfterARestoreUntilItHasTheAuthoritysReceivers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		folder := c.authorityFolder()
		c.must(folder.Issue(identity.Request{Role: identity.Receiver, Validity: time.Hour}, []string{"joiner"}, false))
		c.startDispatcher(c.startDepot("steady", "").Reader)
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		joiner := c.startDepot("joiner", "")
		c.startDispatcher(joiner.Reader)
		time.Sleep(enrolment)
		c.must(joiner.Close())
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, ""), "the restored roster may lack depots")
		_, err := c.operator().ExpectIssued(c.ctx, folder, c.addresses, time.Minute)
		c.must(err)
		c.wantAwait(client, arrival(2, ""), "[{joiner silent 0}]")
		c.startDepot("joiner", "")
		c.startDepot("newcomer", "")
		c.wantAwait(client, arrival(2, ""), "[{joiner unknown 0}]")
	})
}

func TestAwaitMissesASubscriptionThatNeitherTheBackupNorItsReceiverRecalls(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.startDispatcher(c.startDepot("steady", "").Reader)
		diskless := c.startDepot("diskless", "")
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()

		c.startDispatcher(diskless.Reader)
		time.Sleep(enrolment)
		c.must(diskless.Close())
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		c.completeRestore()
		client := c.dial()
		c.submit(client, 1, 10)
		c.wantAwait(client, arrival(2, ""), "[{diskless silent 0}]")
		diskless = c.startDepot("diskless", "")
		c.wantAwait(client, arrival(2, ""), "[{diskless unknown 0}]")
		time.Sleep(2 * enrolment)
		c.wantAwait(client, arrival(2, ""), "[{diskless unknown 0}]")
		c.startDispatcher(diskless.Reader) // It may have had a second worker.
		c.wantAwait(client, arrival(2, ""), "[{diskless unknown 0}]")
		c.expect("diskless")
		c.wantAwait(client, arrival(2, ""), "yes at 2")
	})
}

func TestAwaitMissesASubscriptionThatTheBackupAndAnOldDataFolderLack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, folder, oldCopy := newCluster(t, 3), t.TempDir(), t.TempDir()
		c.startDispatcher(c.startDepot("steady", "").Reader)
		c.startDepot("relay", "")
		depot := c.startDepotWith("depot", tidewater.ReceiverConfig{DataDir: folder}, c.net)
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()
		c.must(os.CopyFS(oldCopy, os.DirFS(folder)))

		c.startDispatcher(depot.Reader)
		time.Sleep(enrolment)
		c.must(depot.Close())
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		c.completeRestore()
		client := c.dial()
		c.submit(client, 1, 10)
		c.startDepotWith("depot", tidewater.ReceiverConfig{DataDir: oldCopy}, c.net)
		c.wantAwait(client, arrival(2, ""), "[{depot unknown 0}]")
		c.expect("depot")
		c.wantAwait(client, arrival(2, ""), "yes at 1")
	})
}

func TestANameThatTheBackupHasRetiredStaysSoAfterARestore(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { awaitANameThatTheBackupHasRetired(t, false, "yes at 1") })
}

func TestAwaitMissesARetiredNameThatWasUsedAgainAfterTheBackup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { awaitANameThatTheBackupHasRetired(t, true, "[{depot unattended 0}]") })
}

func awaitANameThatTheBackupHasRetired(t *testing.T, resumes bool, want string) {
	c, withDisk := newCluster(t, 3), tidewater.ReceiverConfig{DataDir: t.TempDir()}
	c.startDispatcher(c.startDepot("steady", "").Reader)
	depot := c.startDepotWith("depot", withDisk, c.net)
	c.expect("depot/dispatch")
	c.retire("depot/dispatch")
	time.Sleep(enrolment)
	c.submit(c.dial(), 1, 10)
	backup := c.backUp()

	if resumes {
		c.startDispatcher(depot.Reader)
	}
	time.Sleep(2 * enrolment)
	c.must(depot.Close())
	c.stop(0, 1, 2)
	c.restore(backup, 0, 1, 2)
	c.completeRestore()
	client := c.dial()
	c.submit(client, 1, 10)
	c.startDepotWith("depot", withDisk, c.net)
	if !resumes {
		c.wantAwait(client, arrival(2, ""), "[{depot unknown 0}]")
		c.expect("depot")
	}
	c.wantAwait(client, arrival(2, ""), want)
}
