package admin

import (
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
)

func TestATrimNamesTheSubscriptionsOfASilentReceiver(t *testing.T) {
	snapshot := &v1.SnapshotLine{Application: "other", Snapshots: []*v1.Snapshot{{Index: 8}}}
	core := &v1.NodeStatus{Name: "c1", OldestIndex: 1, LastIndex: 9, Agreement: &v1.Agreement{}, SnapshotLines: []*v1.SnapshotLine{snapshot}}
	last := &v1.NodeStatus{Name: "r1", LastIndex: 9, Progress: []*v1.Progress{{Name: "billing", NextIndex: 2}, {Name: "maps", NextIndex: 10}}}
	view := &v1.FleetResponse{Sightings: []*v1.Sighting{{Status: last}}, Roster: []*v1.RosterEntry{{Receiver: "r1", Generation: 1}}}
	for name, generation := range map[string]uint64{"billing": 1, "maps": 1, "retired": 2, "unreported": 3} {
		view.Roster = append(view.Roster, &v1.RosterEntry{Receiver: "r1", Subscription: name, Generation: generation})
	}
	r := Report{Voting: 1, LastIndex: 9, Nodes: []Node{{Name: "c1", Role: identity.Core, Detail: Detail{core}}}}
	r.addFleet([]answer{{view: view}})
	// The cores refuse the second for the snapshot, unless a newer one comes first.
	for _, before := range []uint64{8, 10} {
		const want = "those who may still need these commands: r1/billing (its receiver is silent), r1/unreported (its receiver is silent)"
		if got := strings.Join(r.Stranded(before, false), "; "); got != want {
			t.Errorf("a trim before %d strands %q", before, got)
		}
	}
}
