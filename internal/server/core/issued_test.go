package core_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestARestoreExpectsEveryDepotThatMayHaveJoinedSinceItsBackup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		folder := c.authorityFolder()
		c.must(folder.Issue(identity.Request{Role: identity.Receiver, Validity: time.Hour}, []string{"reopened", "moved", "damaged"}, false))
		c.must(folder.Issue(identity.Request{Role: identity.Client, Validity: time.Hour}, []string{"client"}, false))
		c.must(os.Remove(folder.CredentialsFile("moved")))
		c.must(os.Remove(folder.CredentialsFile("client")))
		c.must(os.WriteFile(folder.CredentialsFile("damaged"), nil, 0o600))
		c.startDispatcher(c.startDepot("steady", "").Reader)
		c.expect("reopened")
		c.retire("reopened")
		time.Sleep(enrolment)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()
		c.stop(0, 1, 2)
		c.restore(backup, 0, 1, 2)
		client := c.dial()
		c.submit(client, 1, 10)
		expects := func(want ...string) {
			t.Helper()
			added, err := c.operator().ExpectIssued(c.ctx, folder, c.addresses, time.Minute)
			if slices.Sort(added); err != nil || !slices.Equal(added, want) {
				t.Fatalf("it has added %v, want %v: %v", added, want, err)
			}
		}
		expects("damaged", "moved", "reopened")
		c.retire("damaged")
		c.retire("moved")
		expects()
		c.wantAwait(client, arrival(2, ""), "[{reopened silent 0}]")
	})
}
