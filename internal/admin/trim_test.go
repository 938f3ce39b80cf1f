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

func TestNothingGoesForASubscriptionWhosePlaceIsNotKnown(t *testing.T) {
	report := func(next uint64, age float64, short bool) []*v1.Sighting {
		status := &v1.NodeStatus{Name: "r1", LastIndex: 99, Progress: []*v1.Progress{{Name: "billing", NextIndex: next, Short: short}}}
		return []*v1.Sighting{{Status: status, AgeSeconds: age, Live: age == 0}}
	}
	undone := report(120, 0, false)
	undone[0].GetStatus().GetProgress()[0].UndoneFrom = 100
	hidden := report(100, 0, false)
	hidden[0].GetStatus().GetProgress()[0].NeededIndex = new(uint64(10))
	unenrolled, visited := report(100, 0, false), report(100, 60, false)
	unenrolled[0].Status.Progress = append(unenrolled[0].Status.Progress, &v1.Progress{Name: "adopted"})
	visited[0].Status.Progress = append(visited[0].Status.Progress, &v1.Progress{Name: "maps", NextIndex: 10, Guest: true})
	for name, c := range map[string]struct {
		sightings []*v1.Sighting
		atCores   []string
		holds     string
	}{
		"a last report":                  {sightings: report(100, 60, false)},
		"an older one, before the trim":  {sightings: report(2, 600, false), holds: "r1/billing"},
		"an older one, before a rebuild": {sightings: report(100, 600, false), holds: "r1/billing"},
		"one that passes for the last":   {sightings: report(2, 61, false), holds: "r1/billing"},
		"a dead worker beside another":   {sightings: report(100, 0, true), holds: "r1/billing"},
		"a worker before the trim":       {sightings: report(1, 0, false), holds: "r1/billing"},
		"an undone worker":               {sightings: undone, holds: "r1/billing"},
		"a worker that is not shown":     {sightings: hidden, holds: "r1/billing"},
		"a name that no roster has yet":  {sightings: unenrolled, holds: "r1/adopted"},
		"a guest of a silent depot":      {sightings: visited, holds: "r1/maps"},
		"a core that is down":            {sightings: report(100, 0, false), atCores: []string{"c2/maps"}, holds: "c2/maps"},
	} {
		snapshot := &v1.SnapshotLine{Application: "other", Snapshots: []*v1.Snapshot{{Index: 99}}}
		core := &v1.NodeStatus{Name: "c1", OldestIndex: 10, LastIndex: 99, Agreement: &v1.Agreement{}, SnapshotLines: []*v1.SnapshotLine{snapshot}}
		roster := []*v1.RosterEntry{{Receiver: "r1", Generation: 1, AgeSeconds: new(60.0)}, {Receiver: "r1", Subscription: "billing", Generation: 1}}
		roster = append(roster, &v1.RosterEntry{Receiver: "core:c1", Subscription: "@@maps", Generation: 1}) // as v0.4.0 lists it
		r := Report{Voting: 1, LastIndex: 99, Nodes: []Node{{Name: "c1", Role: identity.Core, Detail: Detail{core}}}}
		r.addFleet([]answer{{view: &v1.FleetResponse{Sightings: c.sightings, Roster: roster, CoreSubscriptions: c.atCores}}})
		if warning := r.TrimWarning(100, false); !strings.Contains(warning, c.holds) || (warning == "") != (c.holds == "") {
			t.Errorf("%s: a trim asks %q", name, warning)
		}
		if first, whom := r.FirstNeeded(r.subscriptions, 10); (first == 10 && whom == c.holds) == (first == 100 && c.holds == "") {
			t.Errorf("%s: a retention stops at %d for %s", name, first, whom)
		}
	}
}

func TestStatusNamesTheWorkersOfARemovedCore(t *testing.T) {
	core := &v1.NodeStatus{Name: "c1", Agreement: &v1.Agreement{Cores: []*v1.CorePeer{{Name: "c1"}, {Name: "C2"}}}}
	r := Report{Nodes: []Node{{Name: "c1", Role: identity.Core, Detail: Detail{core}}}}
	view := &v1.FleetResponse{CoreSubscriptions: []string{"c1/maps", "c2/maps", "c3/maps"}}
	r.diagnoseRemovedCores([]answer{{view: view}, {}, {view: view}})
	if len(r.Problems) != 1 || !strings.HasPrefix(r.Problems[0], "c3/maps: ") {
		t.Errorf("the problems are %q", r.Problems)
	}
}
