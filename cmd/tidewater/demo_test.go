package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestDemoNeedsNothingAndLeavesNothing(t *testing.T) {
	processtest.Parallel(t, processtest.LargeCluster)
	folder := t.TempDir()
	demo := program(t, "demo")
	demo.Dir, demo.Env = folder, append(os.Environ(), "TMPDIR="+folder)
	o := finish(t, demo, "")
	for _, step := range []string{
		`got #\d+: send truck`,
		`cut the power of core-\d \(the leader\)`,
		`cut the power of receiver-.* \(the busiest\)`,
		`commands +[1-9]\d* offered, [1-9]\d* committed, 0 refused, 0 unknown`,
	} {
		if !regexp.MustCompile(step).MatchString(o.stdout) {
			t.Errorf("nothing matches %q", step)
		}
	}
	// A busy machine may make deliveries late, and only that.
	late := strings.Count(o.stdout, "an owed command is delivered within 2 s")
	if held := strings.Contains(o.stdout, "No promise was broken"); strings.Count(o.stdout, "VIOLATION") != late || held != (late == 0) || o.status != late {
		t.Errorf("status %d does not fit the verdict, or a promise was broken", o.status)
	}
	if left := must(os.ReadDir(folder))(t); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
	if t.Failed() {
		t.Log(o.stdout, o.stderr)
	}
}
