//go:build linux

// Package ci has the tests of the scripts in .ci.
package ci

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// shell runs a script in a new folder, which has a copy of .ci.
func shell(t *testing.T, script string) (output string, err error) {
	t.Helper()
	dir := t.TempDir()
	if err := os.CopyFS(dir+"/.ci", os.DirFS("../../../.ci")); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env = dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "GOFLAGS="}
	text, err := cmd.CombinedOutput()
	return string(text), err
}

func TestARunFailsUnlessEveryJobPasses(t *testing.T) {
	const run = `
		source .ci/jobs
		halfway() { false; true; }
		step_later() { start echo the later step; }
		watch_disk
		STEP
		wait
		step later
		report`
	for step, failed := range map[string]string{
		"step_a() { start true; start true; }; step a":        "",
		"step_a() { start true; }; in_spare_time a":           "",
		"step_a() { start false; start true; }; step a":       "false",
		"step_a() { start false; wait; start true; }; step a": "false",
		"step_a() { start false; }; in_spare_time a":          "false",
		"step_a() { start halfway; }; step a":                 "halfway",
		"step_a() { start sh -c 'kill -9 $$'; }; step a":      "sh -c kill -9 $$",
		"step_a() { start mkdir f; }; step a; step a":         "mkdir f",
		"step_a() { false; start true; }; step a":             "step a",
		"step unknown": "step unknown",
	} {
		output, err := shell(t, strings.Replace(run, "STEP", step, 1))
		if (err != nil) != (failed != "") || failed != "" && !strings.Contains(output, "==== FAILED: "+failed+"\n") ||
			!strings.Contains(output, "\nthe later step\n") {
			t.Errorf("%s ends with %v:\n%s", step, err, output)
		}
	}
}

func TestARunNeedsRoomOnTheDisk(t *testing.T) {
	output, err := shell(t, "source .ci/jobs; need_room_gib 0 .; echo enough; need_room_gib 1000000000 .")
	if err == nil || !strings.HasPrefix(output, "enough\nA run needs 1000000000 GiB") {
		t.Errorf("%v: %s", err, output)
	}
}

func TestChangesNamesTheCommitThatRemovesATestOrAddsAMark(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("needs git")
	}
	output, err := shell(t, `
		git init -q -b main; git config user.name test; git config user.email test@example.com
		commit() { git add -A; git commit -qm "$1"; }
		mkdir p; for name in A B C; do echo "func Test$name(t *testing.T) {" >p/${name}_test.go; done
		commit first; git branch first; git branch side
		git mv p/A_test.go p/moved_test.go; commit moves
		git checkout -q side; rm p/B_test.go; echo "func TestD(t *testing.T) {" >p/D_test.go; commit side
		git checkout -q main; git merge -q --no-ff --no-commit side 2>/dev/null
		rm p/D_test.go; printf '\tknown''bug.Always(t, "Slow",\n\t\t"slow", err)\n' >>p/C_test.go; commit merge
		bash .ci/changes first | sed -E 's/^[0-9a-f]{7,} //'`)
	const want = "side\n  removes ./p TestB\n" +
		"merge\n  removes ./p TestD\n  marks known" + `bug.Always(t, "Slow", "slow", err)` + "\n" +
		"Compared 3 commits since first.\n"
	if err != nil || output != want {
		t.Errorf("%v:\n%s", err, output)
	}
}
