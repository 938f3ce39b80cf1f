//go:build planted

package lab_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/lab/check"
	"tidewater.example/tidewater/internal/rigs/plant"
)

// plantedScenario slows four disks for a while, so that a quorum of 3 shows.
const plantedScenario = `
name: planted
warmup: 1s
duration: 4s
regions: {east: {cores: 7, receivers: 3}}
links: [{between: [east, east], rtt: 2ms}]
load: {clients: 2, sizes: [{bytes: 100, share: 1}], rate: [{at: 0s, per_s: 500}]}
events: [{at: 2s, do: slow_disk, who: {role: follower, count: 4}, fsync: 100ms, for: 1500ms}]
`

// deliver is where the public API hands a block's commands to the application.
const deliver = "if !" + handOver

const handOver = "yield(update, nil)"

// importTime lets a defect use the time package, whether or not the file does.
func importTime(file string) plant.Edit {
	return plant.Edit{File: file, Old: "import (", New: `import (clock "time";`}
}

// Run this with: go test -tags planted -run Planted ./internal/rigs/lab
func TestTheLabCatchesPlantedDefects(t *testing.T) {
	for _, c := range []struct {
		name  string
		edits []plant.Edit
		// rule is part of the rule that must be reported.
		rule string
	}{
		{name: "no defect"},
		{"a skipped block", []plant.Edit{
			{File: "subscribe.go", Old: deliver, New: "if !subscribe.Holds(run.Header, 1000) && !" + handOver},
		}, "each index once"},
		{"a delivery 3 s late", []plant.Edit{
			importTime("subscribe.go"),
			{File: "subscribe.go", Old: deliver, New: "if subscribe.Holds(run.Header, 1000) { clock.Sleep(3 * clock.Second) };" + deliver},
		}, "within 2 s"},
		{"an altered command", []plant.Edit{
			{File: "subscribe.go", Old: deliver, New: "if subscribe.Holds(run.Header, 1000) { batch[0].Data = nil };" + deliver},
		}, "what was committed"},
		{"an acknowledgment before fsync", []plant.Edit{
			importTime("internal/storage/store/append.go"),
			{
				File: "internal/storage/store/append.go", Old: "if err := w.file.Sync(); err != nil {",
				New: "file := w.file; clock.AfterFunc(500*clock.Millisecond, func() { _ = file.Sync() }); if err := error(nil); err != nil {",
			},
		}, "has synced"},
		{"a quorum of 3", []plant.Edit{
			{File: "internal/consensus/paxos/members.go", Old: "quorum.Majority(r.members().Len())", New: "min(3, quorum.Majority(r.members().Len()))"},
		}, "has synced"},
	} {
		t.Run(c.name, func(t *testing.T) {
			status, violations := runPlanted(t, c.edits)
			caught := slices.ContainsFunc(violations, func(v check.Violation) bool { return strings.Contains(v.Rule, c.rule) })
			if want := c.edits != nil; caught != want || (status == 1) != want {
				t.Errorf("the lab exited with %d", status)
			}
			t.Logf("violations: %+v", violations)
		})
	}
}

func runPlanted(t *testing.T, edits []plant.Edit) (status int, violations []check.Violation) {
	t.Helper()
	dir := t.TempDir()
	program, file := filepath.Join(dir, "tidewater"), filepath.Join(dir, "planted.yaml")
	if out, err := plant.Go(t, edits, "build", "-o", program, "./cmd/tidewater").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if err := os.WriteFile(file, []byte(plantedScenario), 0o600); err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), program, "lab", "run", file, "--out", dir)
	out, _ := run.CombinedOutput() // the exit status is the answer
	text, err := os.ReadFile(filepath.Join(dir, "result.json"))
	var result check.Result
	if err == nil {
		err = json.Unmarshal(text, &result)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return run.ProcessState.ExitCode(), result.Violations
}
