package core_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestACoresStatusCountsItsCommits(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		client := c.dial()
		commits := func() (total uint64) {
			for _, count := range c.cores[0].Status().GetAgreement().GetCommitTimes().GetCounts() {
				total += count
			}
			return total
		}
		time.Sleep(enrolment)
		before := commits()
		c.submit(client, 1, 10)
		if after := commits(); after <= before {
			t.Errorf("it has counted %d before a commit, and %d after", before, after)
		}
	})
}
