package core_test

import (
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestACoreThatWasSetAsideStandsInForARegion(t *testing.T) {
	virtual.Test(t, testACoreThatWasSetAsideStandsInForARegion)
}

func TestARegionOutlastsAPowerCutWhileAnotherCoresDiskHangs(t *testing.T) {
	long.Test(t)
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		syncs := &virtual.Gate{}
		c.restartOn(6, heldDisk(c.disks[6], syncs))
		syncs.Shut()
		defer syncs.Open()
		c.submit(c.dial(), 10, 10)
		time.Sleep(40 * time.Second)

		c.stop(0, 1, 2)
		for i := range 3 {
			c.disks[i].PowerCut()
			c.start(i)
		}
		for i := range 6 {
			c.awaitReady(i)
		}
		c.submit(c.dial(), 10, 10)
		c.check(0, 1)

		syncs.Open()
		c.await(0, "the core is back", func(s *v1.NodeStatus) bool { return s.GetAgreement().GetCores()[6].GetRole() == string(metadata.Voter) })
		c.check(6, 1)
	})
}

func testACoreThatWasSetAsideStandsInForARegion(t *testing.T) {
	c := newCluster(t, 7)
	client := c.dial()
	c.must(c.cores[6].Close())
	var region []int
	c.await(0, "a region is covered", func(s *v1.NodeStatus) bool {
		for i, core := range s.GetAgreement().GetCores() {
			if core.GetRole() == string(metadata.Covered) {
				region = append(region, i)
			}
		}
		return region != nil
	})
	c.submit(client, 10, 10)
	for _, i := range region {
		c.must(c.cores[i].Close())
	}
	c.start(6)
	c.submit(client, 10, 10)
	c.check(6, 1)
}
