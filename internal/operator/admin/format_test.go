package admin

import (
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

func TestOnlyCoresThatVoteTellTheFormatInForce(t *testing.T) {
	r := Report{Nodes: make([]Node, 2)}
	r.Nodes[0].Detail.NodeStatus = &v1.NodeStatus{Format: 5, ReadsFormat: 6, Agreement: &v1.Agreement{Voting: true}}
	r.Nodes[1].Detail.NodeStatus = &v1.NodeStatus{Format: 6, ReadsFormat: 6, Agreement: &v1.Agreement{}} // formatted by mistake
	if r.addFormat(); r.Format != 5 || len(r.Warnings) != 1 {
		t.Errorf("the format is %d, with the warnings %q", r.Format, r.Warnings)
	}
}

func TestAMissingWorkerMayNotReadTheNextFormat(t *testing.T) {
	for _, others := range []uint32{0, 6} {
		name := &v1.Progress{Name: "billing", NextIndex: 7, ReadsFormat: others}
		r := Report{Nodes: []Node{{Name: "depot", Detail: Detail{NodeStatus: &v1.NodeStatus{ReadsFormat: 6, Progress: []*v1.Progress{name}}}}}}
		whole := r.CannotRead(6)
		name.Short = true
		if short := r.CannotRead(6); len(short) != len(whole)+1 || !strings.Contains(short[len(whole)], "tidewater retire depot/billing") {
			t.Errorf("the check says %q with all workers, and %q without one", whole, short)
		}
	}
}
