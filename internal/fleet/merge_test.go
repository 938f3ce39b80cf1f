package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

func TestOnlyProcessesThatOverlapAreDuplicates(t *testing.T) {
	seen := func(process uint64, uptime, age float64, live bool) *v1.Sighting {
		return &v1.Sighting{Status: &v1.NodeStatus{Name: "depot"}, Process: process, UptimeSeconds: uptime, AgeSeconds: age, Live: live}
	}
	for what, c := range map[string]struct {
		atOne, atOther *v1.Sighting
		running        int
	}{
		"two at once":                     {seen(1, 900, 1.9, true), seen(2, 5, 0.1, true), 2},
		"a restart":                       {seen(1, 900, 1, false), seen(2, 0.5, 0.1, true), 1},
		"a power cut and a quick restart": {seen(1, 900, 7, true), seen(2, 5, 0.1, true), 1},
		"a move to another core":          {seen(1, 900, 6, true), seen(1, 906, 0.1, true), 1},
		"a move and then a stop":          {seen(1, 900, 6, true), seen(1, 905, 1, false), 0},
	} {
		roster := []*v1.RosterEntry{{Receiver: "depot", Generation: 1}}
		picture := Merge([]*v1.FleetResponse{{Roster: roster, Sightings: []*v1.Sighting{c.atOne}}, {Sightings: []*v1.Sighting{c.atOther}}})
		if r := picture.Receivers["depot"]; len(r.Running) != c.running || r.Last != c.atOther {
			t.Errorf("%s: got %+v, want %d running", what, r, c.running)
		}
	}
}

func TestHistoryKeepsAnHourOfPeaks(t *testing.T) { synctest.Test(t, testHistoryKeepsAnHourOfPeaks) }

func testHistoryKeepsAnHourOfPeaks(t *testing.T) {
	v, src := testView("core", &metadata.State{}), &source{unrecorded: generations{}}
	report := func(lag float64) { v.take(src, &v1.Sighting{Status: &v1.NodeStatus{Name: "depot", LagSeconds: lag}}) }
	for range 2 * fleetSamples {
		report(0.5)
		time.Sleep(SampleEvery)
		v.sample()
	}
	report(0.5)
	report(30)
	report(1)
	time.Sleep(SampleEvery)
	v.sample()
	answer, err := v.Fleet(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	picture := Merge([]*v1.FleetResponse{answer.Msg})
	h, recent := picture.History, picture.Receivers["depot"].Last.GetRecentLagSeconds()
	if len(h) != fleetSamples || h[0].GetLate() != 0 || h[1].GetWorstLagSeconds() != 30 || h[1].GetWorst() != "depot" || h[1].GetLate() != 1 || h[2].GetWorstLagSeconds() != 0.5 {
		t.Errorf("%d samples, the newest %v", len(h), h[:3])
	}
	if len(recent) != receiverSamples || recent[1] != 30 {
		t.Errorf("the depot's own samples are %v", recent)
	}
}
