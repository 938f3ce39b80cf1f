package fleet

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

func testView(name string, state *metadata.State) *View {
	v := &View{
		name: name, started: time.Now(), news: wake.New(), sources: map[string][]*source{},
		hour: newHour(), sampleFrom: sampleOf(time.Now()), ending: func() []identity.Peer { return nil },
		arrivals: map[string]arrival{},
		config:   ViewConfig{Metadata: func() (metadata.State, <-chan struct{}) { return *state, nil }},
	}
	v.SetCores(Cores{})
	return v
}

func wantAttendance(t *testing.T, v *View, want *metadata.Attend) {
	t.Helper()
	if got := v.attendance(v.roster()); !reflect.DeepEqual(got, want) {
		t.Errorf("%s proposes %+v, want %+v", v.name, got, want)
	}
}

type times = map[string]int64

func TestADepotThatWentWithItsCoreIsDatedWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &metadata.State{Roster: metadata.Roster{"depot": {Generation: 1, ReportsTo: "east", Heard: time.Now().Unix()}}}
		west := testView("west", state)
		time.Sleep(24 * time.Hour)
		west.noteContacts([]*v1.CorePeer{{Name: "East", Connected: true}})
		dark := time.Now().Unix()
		west.noteContacts([]*v1.CorePeer{{Name: "East"}})
		wantAttendance(t, west, nil) // a short absence is not worth a metadata change
		time.Sleep(time.Hour)
		wantAttendance(t, west, &metadata.Attend{Core: "west", Came: times{}, Left: times{"east": dark}})
		state.Roster["east"] = metadata.Member{Heard: dark}

		west = testView("west", state)
		if heard := west.lastHeard(state.Roster, "depot"); heard != dark {
			t.Errorf("a core that does not know the other dates the depot %d, want %d", heard, dark)
		}
		west.noteContacts([]*v1.CorePeer{{Name: "East"}})
		answer, err := west.Fleet(t.Context(), nil)
		if p := Merge([]*v1.FleetResponse{answer.Msg}); err != nil || p.MissingCores["east"] != 3600 || *p.Receivers["depot"].AgeSeconds != 3600 {
			t.Errorf("after a restart, a core has %+v, %v", p, err)
		}
		wantAttendance(t, testView("east", state), &metadata.Attend{Core: "east", Came: times{}, Left: times{"depot": dark}, Back: true})
	})
}

func TestTwoProcessesOfOneNameDoNotTakeTurnsInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &metadata.State{}
		east, came := testView("east", state), &metadata.Attend{Core: "east", Came: times{"depot": time.Now().Unix()}, Left: times{}}
		east.take(&source{unrecorded: generations{}}, &v1.Sighting{Status: &v1.NodeStatus{Name: "Depot"}})
		for _, step := range []struct {
			reportsTo string
			want      *metadata.Attend
		}{{"west", came}, {"east", nil}, {"west", nil}, {"", came}} {
			state.Roster = metadata.Roster{"depot": {Generation: 1, ReportsTo: step.reportsTo}}
			wantAttendance(t, east, step.want)
		}
	})
}
