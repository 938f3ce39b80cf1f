package admin

import (
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func TestTheFleetsViewCountsTheNodesOfEachZone(t *testing.T) {
	virtual.Test(t, testTheFleetsViewCountsTheNodesOfEachZone)
}

func testTheFleetsViewCountsTheNodesOfEachZone(t *testing.T) {
	f := newFleetRig(t, 1)
	var last member
	for i, zone := range []string{"east", "\x1b[2J", "west", "west"} {
		last = f.depot(depotName(i), func(s *v1.NodeStatus) { s.Zone = zone })
	}
	f.await("zones: 2 in none that is known, 1 in east, 2 in west\n")
	last.stop()
	f.await("1 in east, 2 in west (1 in trouble)")
}
