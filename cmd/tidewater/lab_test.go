package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

// runScenario runs the lab on one core and one receiver, with more keys.
func runScenario(t *testing.T, more string) (o outcome, out string) {
	t.Helper()
	out, file := t.TempDir(), filepath.Join(t.TempDir(), "scenario.yaml")
	text := "regions: {east: {cores: 1, receivers: 1}}\nload: {clients: 1, sizes: [{bytes: 9}], rate: [{per_s: 50}]}\n" + more
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return finish(t, program(t, "lab", "run", file, "--out", out), ""), out
}

func TestLabRunExitsByThePromisesAlone(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	o, out := runScenario(t, "duration: 500ms\ntargets: {offered: 0}")
	if o.status != 0 || !strings.Contains(o.stdout, "target MISSED") {
		t.Errorf("with a missed target: %+v", o)
	}
	must(os.Stat(filepath.Join(out, "report.html")))(t)
	var result map[string]any
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(out, "result.json")))(t), &result); err != nil {
		t.Fatal(err)
	}
	page := string(must(os.ReadFile("../../docs/lab.md"))(t))
	for field := range result {
		if !strings.Contains(page, "`"+field+"`") {
			t.Errorf("docs/lab.md does not define %s", field)
		}
	}

	o, _ = runScenario(t, "duration: 3s\nevents: [{at: 0s, do: node, who: {role: receiver}, delay: 2100ms}]")
	if o.status != 1 || !strings.Contains(o.stdout, "delivered within 2 s") {
		t.Errorf("with a receiver over 2 s away: %+v", o)
	}
	o, _ = runScenario(t, "duration: 1s\ncolour: red")
	if o.status != 2 || !strings.Contains(o.stderr, `"colour"`) {
		t.Errorf("with an unknown key: %+v", o)
	}
}
