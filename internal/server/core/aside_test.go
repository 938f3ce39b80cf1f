package core_test

import (
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestACoreThatWasSetAsideStandsInForARegion(t *testing.T) {
	virtual.Test(t, testACoreThatWasSetAsideStandsInForARegion)
}

func testACoreThatWasSetAsideStandsInForARegion(t *testing.T) {
	c := newCluster(t, 7)
	client := c.dial()
	c.must(c.cores[6].Close())
	var region []int
	c.await(0, "a region is covered", func(s *v1.NodeStatus) bool {
		for i, core := range s.GetAgreement().GetCores() {
			if core.GetRole() == string(facts.Covered) {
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
