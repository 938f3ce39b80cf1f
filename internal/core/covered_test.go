package core_test

import (
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/facts"
)

func TestACoveredCoreWithAnEmptyDiskRecoversFromTheWitnesses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	client := c.dial()
	c.stop(4)
	var covered []int
	c.await(0, "a region is covered", func(s *v1.NodeStatus) bool {
		covered = nil
		for i, core := range s.GetAgreement().GetCores() {
			if core.GetRole() == string(facts.Covered) {
				covered = append(covered, i)
			}
		}
		return covered != nil && c.cores[0].Seats().Frozen
	})
	c.submit(client, 10, 10)
	c.stop(covered...)
	c.disks[covered[0]].Replace(dataDir, nil)
	c.start(covered[0])
	c.awaitReady(covered[0])
	c.submit(client, 10, 10)
	c.check(covered[0], 1)
}
