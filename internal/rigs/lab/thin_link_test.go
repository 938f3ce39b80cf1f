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
	for _, v := range merged(t, cfg, cfg.Out).Violations {
		if v.Promise == 3 || v.Promise == 0 && strings.Contains(v.Evidence, "is at index") {
			behind = errors.Join(behind, errors.New(v.Evidence))
		} else {
			t.Errorf("%+v", v)
		}
	}
	if found := lagAtTheLoadsEnd.FindStringSubmatch(story.String()); found != nil {
		if lag, _ := strconv.ParseFloat(found[1], 64); lag > 2*s.Load.Rate[0].PerS {
			behind = errors.Join(behind, fmt.Errorf("at the load's end a node is %v commands behind", lag))
		}
	}
	knownbug.Always(t, "Cores that return behind a thin link stay behind", behind)
}
