package admin

import (
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

func TestStatusWarnsOfLessRoomThanAnOrdinaryFleetHas(t *testing.T) {
	credentials := identitytest.New(t, 1).Credentials(identity.Monitor, "watcher")
	for want, change := range map[string]func(i int, r *v1.Room){
		"All is well.": func(int, *v1.Room) {},
		"warning: The uplinks together carry 1.41 times": func(_ int, r *v1.Room) { r.UplinkBytesPerSecond = 1.31e6 },
		"warning: The uplinks of 11 of 20 receivers carry less than the stream of 1.0 MB/s": func(i int, r *v1.Room) {
			if i == 10 {
				r.UplinkBytesPerSecond = 0.9e6
			}
		},
		"warning: depot-0000: fed over a round trip of more than 150ms": func(i int, r *v1.Room) { r.ParentSeconds = 0.151 - 0.001*float32(i)*2 },
		"warning: depot-0000, depot-0001, depot-0002: no neighbor within a round trip of 20ms": func(i int, r *v1.Room) {
			if i == 2 {
				r.NearestSeconds = 0.021
			}
		},
	} {
		view := &v1.FleetResponse{}
		for i := range 20 { // just within the terms, with one that makes up a backlog and two alone in their regions
			r := &v1.Room{UplinkBytesPerSecond: 3e6, StreamBytesPerSecond: 1e6, NearestSeconds: 0.019, ParentSeconds: 0.149}
			if i < 10 {
				r.UplinkBytesPerSecond = 0.2e6
			}
			if i < 2 {
				r.NearestSeconds, r.StreamBytesPerSecond = 0.1, 9e6
			}
			change(i, r)
			view.Roster = append(view.Roster, &v1.RosterEntry{Receiver: depotName(i), Generation: 1})
			view.Sightings = append(view.Sightings, &v1.Sighting{Status: &v1.NodeStatus{Name: depotName(i)}, Live: true, Room: r})
		}
		core := &v1.NodeStatus{
			Name: "core-1", Agreement: &v1.Agreement{Leader: "core-1", Leading: true, Voting: true},
			Readings: []*v1.Reading{{Basis: "uplink_bytes_per_second", BasisValue: 2e6}},
		}
		r := newReport(credentials, []answer{{Target: Target{Role: identity.Core}, status: core, view: view}}, time.Now())
		if wantText(t, table(t, r), want); len(r.Problems) > 0 || len(r.Warnings) != strings.Count(want, "warning") {
			t.Errorf("for %q, the problems are %q and the warnings %q", want, r.Problems, r.Warnings)
		}
	}
}
