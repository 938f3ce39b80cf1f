package main

import (
	"encoding/json"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestADepotThatHungIsListedAsLateAfterAllHaveRestarted(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := t.TempDir()
	d := startDev(t, dir, "--cores", "1", "--receivers", "1")
	await := func(what string, holds func(admin.Fleet) bool) {
		t.Helper()
		for ctx := testContext(t); ; time.Sleep(200 * time.Millisecond) {
			var report struct{ Fleet admin.Fleet }
			o := finish(t, program(t, "status", "--fleet", "--json", "--dir", dir), "")
			if json.Unmarshal([]byte(o.stdout), &report) == nil && holds(report.Fleet) {
				return
			} else if ctx.Err() != nil {
				t.Fatalf("waited in vain until %s:\n%s%s", what, o.stdout, o.stderr)
			}
		}
	}
	lateFor := func(causes ...string) func(admin.Fleet) bool {
		long := func(s admin.Spell) bool { return slices.Contains(causes, s.Cause) && s.WorstLagSeconds > 4 }
		return func(f admin.Fleet) bool { return len(f.Late) == 1 && slices.ContainsFunc(f.Late[0].Spells, long) }
	}
	await("the depot reports", func(f admin.Fleet) bool { return len(f.History) > 0 && f.History[0].Reporting == 1 })
	sendSignal(t, d.nodes[1].PID, syscall.SIGSTOP)
	await("it is late while it hangs", lateFor("silent"))
	woke := time.Now()
	sendSignal(t, d.nodes[1].PID, syscall.SIGCONT)
	await("it has told of its hang", lateFor("hung", "waiting")) // the latter if it is slow to rejoin
	d.stop(t)
	startDev(t, dir)
	await("the hang is on record again", func(f admin.Fleet) bool {
		then := func(s admin.Spell) bool { return s.From.Before(woke) && s.WorstLagSeconds > 4 && !s.Ongoing }
		return len(f.Late) == 1 && slices.ContainsFunc(f.Late[0].Spells, then)
	})
}
