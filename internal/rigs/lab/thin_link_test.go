//go:build !race

// Seventeen processes under the race detector need more than a small machine has.

package lab

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

var lagAtTheLoadsEnd = regexp.MustCompile(`slowest node (\d+) behind.*\n.*the load has ended`)

// This is scenarios/known-late/cores-return.yaml with a tenth of its load and its link, so that any machine carries it.
// The cores were away for 3 s, and have 10 to catch up.
func TestCoresThatReturnBehindAThinLinkCatchUp(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	s, err := scenario.Read("../../../scenarios/known-late/cores-return.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.Load.Rate[0].PerS /= 10
	*s.Links[2].Mbit /= 10
	var story strings.Builder
	cfg := configFor(t, s)
	cfg.Progress = &story
	if _, err := Run(t.Context(), cfg); err != nil {
		t.Fatal(err, story.String())
	}
	var behind error
	result := merged(t, cfg, cfg.Out)
	for _, v := range result.Violations {
		if v.Rule == "an owed command is delivered within 2 s" {
			behind = fmt.Errorf("a delivery took %.0f ms", result.DeliveryMs.Max)
		} else {
			t.Errorf("%+v", v)
		}
	}
	if found := lagAtTheLoadsEnd.FindStringSubmatch(story.String()); found != nil {
		if lag, _ := strconv.ParseFloat(found[1], 64); lag > 2*s.Load.Rate[0].PerS {
			behind = errors.Join(behind, fmt.Errorf("at the load's end a node is %v commands behind", lag))
		}
	}
	// The link would carry a whole copy for each of the region's eight nodes in 75 s.
	knownbug.Always(t, "Cores that return behind a thin link stay behind",
		"a delivery took <=75000 ms\nat the load's end a node is * commands behind", behind)
}
