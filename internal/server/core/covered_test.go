package core_test

import (
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/agree"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

// keepsCover never ends a cover. The tuned policy does once a witness has been silent for half a second, as on a busy machine.
type keepsCover struct{ paxos.Policy }

func (p keepsCover) Plan(v *paxos.View) paxos.Plan {
	plan := p.Policy.Plan(v)
	if v.Aside != 0 {
		plan.Benched, plan.Covered = v.Aside, v.Covered
	}
	return plan
}

func TestACoveredCoreWithAnEmptyDiskRecoversFromTheWitnesses(t *testing.T) {
	virtual.Test(t, testACoveredCoreWithAnEmptyDiskRecoversFromTheWitnesses)
}

func testACoveredCoreWithAnEmptyDiskRecoversFromTheWitnesses(t *testing.T) {
	c := newCluster(t, 5)
	for i := range 4 {
		c.stop(i)
		config := c.config(i)
		config.Policy = keepsCover{agree.New()}
		var err error
		c.cores[i], err = core.Start(c.ctx, config)
		c.must(err)
		c.awaitReady(i)
	}
	client := c.dial()
	c.stop(4)
	var covered []int
	c.await(0, "a region is covered", func(s *v1.NodeStatus) bool {
		covered = nil
		for i, seat := range s.GetAgreement().GetCores() {
			if seat.GetRole() == string(metadata.Covered) {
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
