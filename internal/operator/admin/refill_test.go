package admin_test

import (
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/operator/admin"
)

func TestCoresOfAnEarlierReleaseCanRefillAnotherAfterABlackout(t *testing.T) {
	for _, c := range []struct {
		reads uint32
		epoch uint64
		want  bool
	}{{5, 70, true}, {5, 0, false}, {6, 70, false}} {
		list := []*v1.CorePeer{{Name: "a", Role: "voter"}, {Name: "b", Role: "voter"}, {Name: "c", Role: "voter"}}
		detail := admin.Detail{NodeStatus: &v1.NodeStatus{ReadsFormat: c.reads, Epoch: c.epoch, Agreement: &v1.Agreement{Cores: list}}}
		report := admin.Report{Cores: 3, Nodes: []admin.Node{{Name: "b", Detail: detail}, {Name: "c", Detail: detail}}}
		if report.CanRefill("a") != c.want {
			t.Errorf("want %+v", c)
		}
	}
}
