package admin_test

import (
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
)

// canRefill reports whether two cores of three, which have an epoch and do not vote, can refill the third.
func canRefill(readsFormat uint32, whole bool) bool {
	list := []*v1.CorePeer{{Name: "a", Role: "voter"}, {Name: "b", Role: "voter"}, {Name: "c", Role: "voter"}}
	detail := admin.Detail{NodeStatus: &v1.NodeStatus{ReadsFormat: readsFormat, Epoch: 70, Agreement: &v1.Agreement{Cores: list, Whole: whole}}}
	return admin.Report{Cores: 3, Nodes: []admin.Node{{Name: "b", Detail: detail}, {Name: "c", Detail: detail}}}.CanRefill("a")
}

func TestNoCoreIsPresumedWhole(t *testing.T) {
	if earlier, damaged, whole := canRefill(5, false), canRefill(6, false), canRefill(6, true); earlier || damaged || !whole {
		t.Errorf("cores of v0.4.0 give %v, damaged ones %v, and whole ones %v", earlier, damaged, whole)
	}
}
