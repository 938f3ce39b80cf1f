package lab

import (
	"fmt"
	"testing"

	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/lab/worker"
)

func TestEveryMachinePicksTheLeaderThatItsCoresReport(t *testing.T) {
	cfg := configure(t, lightLoad+"duration: 1s")
	members := cfg.Scenario.Members()
	placed := make([]int, len(members))
	placed[1], placed[2] = 1, 1
	for _, leader := range members[:3] {
		for cfg.Place = range 2 {
			r := &run{Config: cfg, members: members, placed: placed, cores: make([]string, 3)}
			r.network = &network{run: &run{}}
			r.network.sent = append(r.network.sent, nil)
			d := &director{run: r, world: scenario.NewWorld(cfg.Scenario), nodeOf: map[scenario.ID]*node{}}
			for _, core := range r.own(scenario.Core) {
				d.nodeOf[core.ID] = &node{}
				d.nodeOf[core.ID].report.Store(&worker.Report{Leader: leader.Name, Ballot: 2})
			}
			if cfg.Place == 1 { // One of its two cores has missed the election.
				d.nodeOf[1+leader.ID%2].report.Store(&worker.Report{Leader: fmt.Sprint("core-", (leader.ID+1)%3+1), Ballot: 1})
			}
			if view, leaderless := d.view(); leaderless || view.Leader != leader.ID {
				t.Errorf("machine %d takes member %d for the leader, which is %s", cfg.Place, view.Leader, leader.Name)
			}
		}
	}
}
