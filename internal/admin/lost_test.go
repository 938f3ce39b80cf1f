package admin

import (
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

func TestALearnersLogEndsNoBlackout(t *testing.T) {
	blackout := func(running ...string) Report {
		r := Report{Cores: 3}
		for _, name := range running {
			agreement := &v1.Agreement{Whole: true, Generation: 1, Listed: true, Cores: []*v1.CorePeer{
				{Name: "a", Role: "voter"}, {Name: "b", Role: "voter"}, {Name: "c", Role: "voter"}, {Name: "d", Role: "learner"},
			}}
			status := &v1.NodeStatus{Epoch: 1, Format: uint32(stream.Format7), Agreement: agreement}
			r.Nodes = append(r.Nodes, Node{Name: name, Role: identity.Core, Address: name + ":7400", Detail: Detail{status}})
		}
		return r
	}
	if _, err := planLoss(blackout("a", "d"), []string{"b", "c"}); err == nil || !strings.Contains(err.Error(), "only 1 cores") {
		t.Errorf("with one voter and the learner: %v", err)
	}
	if _, err := planLoss(blackout("a", "b"), []string{"c"}); err == nil || !strings.Contains(err.Error(), "still wait for d") {
		t.Errorf("without the learner: %v", err)
	}
	if plan, err := planLoss(blackout("a", "b", "d"), []string{"c"}); err != nil || plan.mayBeOld != 0 {
		t.Errorf("with two voters, %d disks may be old: %v", plan.mayBeOld, err)
	}
}
