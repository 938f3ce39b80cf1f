package admin

import (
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
