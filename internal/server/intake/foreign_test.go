package intake_test

import (
	"testing"
	"testing/synctest"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

func TestAClientIsToldThatAnIDBelongsToAnotherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, sequencer.DefaultLimits)
		owner := c.registered()
		c.serve()
		stranger := c.client(submit.Config{
			Session: &v1.OpenRequest{Session: "billing", Client: owner.ID()}, Open: c.cores[0].Opener("other"),
		})
		expectError(t, (<-c.send(stranger, "foreign")).Err, submit.ErrForeign)
		expectCommit(t, <-c.send(owner, "own"), 1, 1)
		c.expectLog("own")
	})
}
