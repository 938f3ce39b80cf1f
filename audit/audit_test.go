//go:build !race

// Eleven processes under the race detector need more than a small machine has.
// For that, use: go run -race ./audit run --rate 300

package main

import (
	"os"
	"testing"
	"time"

	"tidewater.example/tidewater/audit/history"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	processtest.Main(m)
}

// audit does each kind of fault once, to real processes under load.
func audit(t *testing.T, run runCommand) {
	t.Helper()
	run.Program = processtest.Program(t)
	records, err := run.record(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, h := range records {
		report := history.Check(h, false)
		t.Log("\n", report)
		if len(report.Broken) > 0 {
			t.FailNow()
		}
	}
	h := records[0]
	report := history.Check(h, false)
	if report.Outcomes[history.Committed] == 0 || report.Outcomes[history.Expired] == 0 || report.Retries == 0 || report.AskedOfMinority == 0 || report.LockOps == 0 || report.Unreleased == 0 ||
		report.Published == 0 || report.Loaded == 0 || report.Conflicting == 0 || run.Liars && report.Forged == 0 {
		t.Error("the run left a promise untried")
	}

	if report.Reads == 0 || report.Looks == 0 || report.Yeses+report.Noes == 0 {
		t.Error("the run tried no current read, or no await")
	}

	if report.Selected == 0 || report.Skipped == 0 || report.Forbidden == 0 {
		t.Error("the run tried no filter, or no forbidden key")
	}

	mustHaveRaced(t, records)

	// The same record, with one delivery changed, must fail.
	for _, r := range h.Readings {
		if len(r.Deliveries) > 0 {
			r.Deliveries[0].Content.Sum++
			break
		}
	}
	if len(history.Check(h, false).Broken) == 0 {
		t.Error("a doctored record passed")
	}
}

func mustHaveRaced(t *testing.T, records []*history.History) {
	t.Helper()
	for i, h := range records {
		r := history.Check(h, false)
		if r.Won == 0 || r.Rejections[history.Changed] == 0 || r.Gaps == 0 || r.RegionOps == 0 || r.PagedGroups == 0 || i > 0 && r.UndoneLosers == 0 {
			t.Errorf("record %d left a promise of groups untried", i+1)
		}
	}
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	audit(t, runCommand{clusterFlags: clusterFlags{Cores: 7, Receivers: 3}, Hold: 400 * time.Millisecond, loadFlags: loadFlags{Seed: 1, Rate: 300, Trim: true}})
}

func TestPromisesHoldUnderRandomTuning(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	audit(t, runCommand{clusterFlags: clusterFlags{Cores: 7, Receivers: 3}, brief: true, For: 8 * time.Second, RandomTuning: true, Hold: 400 * time.Millisecond, loadFlags: loadFlags{Seed: 2, Rate: 300, Trim: true}})
}

// With many receivers, most are fed by other receivers.
func TestPromisesHoldInAFleet(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	audit(t, runCommand{clusterFlags: clusterFlags{Cores: 7, Receivers: 15}, brief: true, Hold: 400 * time.Millisecond, loadFlags: loadFlags{Seed: 3, Rate: 300, Trim: true}})
}

func TestPromisesHoldWithLyingRelaysAndThinLinks(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	audit(t, runCommand{clusterFlags: clusterFlags{Cores: 3, Receivers: 9, Liars: true}, brief: true, ThinLinks: true, Hold: 400 * time.Millisecond, loadFlags: loadFlags{Seed: 4, Rate: 300, Trim: true}})
}

func TestPromisesHoldThroughDrills(t *testing.T) {
	t.Parallel()
	for name, rounds := range map[string]int{"trim": 3, "copies": 2, "spares": 2, "pause": 2, "cores": 3, "archive": 4} {
		t.Run(name, func(t *testing.T) {
			processtest.Parallel(t, processtest.LargeCluster)
			command := drillCommand{Drill: name, Rounds: rounds, Seed: 5, clusterFlags: clusterFlags{Cores: 5, Receivers: 3}}
			command.Program = processtest.Program(t)
			if err := command.drill(t.Context(), t.TempDir()); err != nil {
				t.Fatal(err)
			}
		})
	}
}
