package core_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/archivetest"
)

const earlierLook = "Trims that overlap, or calls of `Trim` within 1 s, can delete what an archive's store has lost"

// The first run can read only the store that is lost during its one call, which takes 6 s.
// The second begins after that loss, shortly before or after the first one's end.
func TestATrimGoesByNoLookOfARunThatItOverlaps(t *testing.T) {
	for name, delay := range map[string]time.Duration{"overlapping": 5500 * time.Millisecond, "apart": 6500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
				away, lost, _ := c.twoArchivesToTrim()
				second := make(chan error, 1)
				c.callBesideOnly(lost, func() {
					time.AfterFunc(time.Second, func() { lost.SetObjects(nil) })
					time.AfterFunc(delay, func() {
						_, err := c.trimAmong(map[string]archive.Store{"/far": lost, "s3://history": away}, 3)
						second <- err
					})
				})
				if failure := c.wrongTrim(<-second); name == "apart" {
					c.must(failure)
				} else {
					knownbug.Always(t, earlierLook, failure)
				}
			})
		})
	}
}

// The last call begins some 20 s after the loss, and the other archive's writer answers it.
func TestACallOfTrimGoesByNoLookForAnEarlierCall(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * facts.RepeatWithin} {
		t.Run(fmt.Sprint("after ", pause), func(t *testing.T) {
			beforeAndAfterFinalize(t, func(t *testing.T, c *cluster) {
				away, lost, _ := c.twoArchivesToTrim()
				c.callBesideOnly(lost, func() {})
				lost.SetObjects(nil)
				for range 3 {
					c.mustBeUnseen(c.trim(3, true))
				}
				time.Sleep(pause)
				ran := make(chan error, 1)
				time.AfterFunc(time.Second, func() { _, err := c.archiver(away).Once(c.ctx); ran <- err })
				failure := c.wrongTrim(c.trim(3, true))
				c.must(<-ran)
				if pause > 0 {
					c.must(failure)
				} else {
					knownbug.Always(t, earlierLook, failure)
				}
			})
		})
	}
}

// callBesideOnly runs a trim that can read only the far archive, and ends after one call. It tells when that begins.
func (c *cluster) callBesideOnly(far archive.Store, begins func()) {
	c.t.Helper()
	_, err := c.lookAmong(map[string]archive.Store{"/far": far, "s3://history": new(archivetest.Store)}, 3, func(context.Context) error {
		begins()
		c.mustBeUnseen(c.trim(3, true))
		return nil
	})
	c.must(err)
}

// wrongTrim takes the outcome of a trim beside an empty store, and returns an error if commands were deleted.
func (c *cluster) wrongTrim(outcome error) error {
	c.t.Helper()
	if oldest := c.cores[0].Status().GetOldestIndex(); oldest > 1 {
		return fmt.Errorf("with one store empty, the trim succeeds: %t, and the log begins at %d", outcome == nil, oldest)
	}
	c.mustBeUnseen(outcome)
	return nil
}
