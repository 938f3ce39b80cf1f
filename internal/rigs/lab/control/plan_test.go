package control_test

import (
	"io/fs"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/rigs/lab/control"
	"tidewater.example/tidewater/internal/rigs/lab/depth"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/scenarios"
)

func planOf(t *testing.T, file string) (*scenario.Scenario, control.Plan, []depth.Feed) {
	t.Helper()
	text, _ := scenarios.Files.ReadFile(file)
	s, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	plan := control.NewPlan(s)
	var feeds []depth.Feed
	for id, lanes := range plan {
		for lane, children := range lanes {
			for _, child := range children {
				feeds = append(feeds, depth.Feed{Lane: lane, From: scenario.ID(id), To: child})
			}
		}
	}
	return s, plan, feeds
}

func TestEveryNodeGetsEachLaneOnce(t *testing.T) {
	files, _ := fs.Glob(scenarios.Files, "*.yaml")
	for _, file := range files {
		s, _, feeds := planOf(t, file)
		receivers := 0
		for _, r := range s.Regions {
			receivers += r.Receivers
		}
		cores := s.Regions.Cores()
		if reached := len(depth.Chains(feeds, cores)); reached != control.Lanes*receivers || len(feeds) != control.Lanes*(receivers+cores-1) {
			t.Errorf("%s: %d feeds reach %d lanes of %d receivers", file, len(feeds), reached, receivers)
		}
	}
}

func TestTheFullSizeFitsItsUplinksEvenly(t *testing.T) {
	for file, streamMbit := range map[string]float64{"fleet-storm.yaml": 328, "fleet-broadband.yaml": 80} {
		t.Run(file, func(t *testing.T) { checkFit(t, file, streamMbit/control.Lanes) })
	}
}

func checkFit(t *testing.T, file string, laneMbit float64) {
	s, plan, feeds := planOf(t, file)
	world := scenario.NewWorld(s)
	for _, change := range world.Lines(scenario.View{}) {
		world.Apply(change)
	}
	for id, lanes := range plan {
		children := len(slices.Concat(lanes[:]...))
		if float64(children)*laneMbit > world.Line(scenario.ID(id)).UpMbit || id >= s.Regions.Cores() && children > 6 {
			t.Errorf("node %d has %d children", id, children)
		}
	}
	if deepest := slices.Max(depth.Chains(feeds, s.Regions.Cores())); deepest > 5 {
		t.Errorf("the depth is %d", deepest)
	}
}
