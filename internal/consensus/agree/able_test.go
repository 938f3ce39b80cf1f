package agree_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/consensus/paxos"
)

func TestNoCoreStaysAsideBesideAWitnessWithABadDisk(t *testing.T) {
	for name, witness := range map[string]paxos.Status{"good": {}, "hung": {Hung: true}, "full": {Disk: paxos.Disk{Low: true}}} {
		s := newScene(0, 0, 1)
		s.silent, s.view.Aside, s.view.Covered = paxos.Only(6), paxos.Only(6), east
		s.view.Peers[4].Hung, s.view.Peers[4].Disk = witness.Hung, witness.Disk
		s.run(time.Second, nil)
		stays := s.plan.Benched != 0
		s.view.Aside, s.view.Covered = 0, 0
		s.run(31*time.Second, func(p paxos.Plan) bool { return p.Benched != 0 })
		if again, want := s.plan.Benched != 0, name == "good"; stays != want || again != want {
			t.Errorf("beside a %s disk, it stays aside: %v, and is set aside again: %v", name, stays, again)
		}
	}
}

func TestALeaderWhoseDiskHangsHandsOver(t *testing.T) {
	s := newScene(3, 3, 1)
	s.run(time.Second, nil)
	s.view.Me().Hung = true
	if s.run(2*time.Second, nominates); !s.plan.Nominate {
		t.Error("it keeps the lead")
	}
	s.view.Me().Hung = false
	if s.run(2*time.Second, nil); s.plan.Opinion.Fit {
		t.Error("it is fit before its next write could be found to hang")
	}
}

func TestALateCoreWithAFullDiskIsSetAside(t *testing.T) {
	for _, c := range []struct{ late, low bool }{{true, true}, {true, false}, {false, true}} {
		s := newScene(0, 0, 1)
		s.view.Peers[6].Opinion.Late, s.view.Peers[6].Disk.Low = c.late, c.low
		s.run(31*time.Second, func(p paxos.Plan) bool { return p.Benched != 0 })
		if aside := s.plan.Benched == paxos.Only(6); aside != (c.late && c.low) {
			t.Errorf("a core with %+v is set aside: %v", c, aside)
		}
	}
}
