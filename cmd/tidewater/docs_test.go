package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func needs(t *testing.T, tools ...string) {
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s, which .ci/run installs", tool)
		}
	}
}

func TestAPIDocs(t *testing.T) { runConsoleBlocks(t, "api.md") }

func TestGatewayDocs(t *testing.T) { runConsoleBlocks(t, "gateway.md") }

func TestSnapshotDocs(t *testing.T) { runConsoleBlocks(t, "snapshots.md") }

// runConsoleBlocks runs those of a page as one session of a shell.
func runConsoleBlocks(t *testing.T, name string, devFlags ...string) {
	needs(t, "bash", "curl", "jq", "node")
	var script, want strings.Builder
	page := string(must(os.ReadFile("../../docs/" + name))(t))
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(block[1]) {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				script.WriteString(command)
			} else {
				want.WriteString(line)
			}
		}
	}
	bin := t.TempDir()
	if err := os.Symlink(must(os.Executable())(t), filepath.Join(bin, "tidewater")); err != nil {
		t.Fatal(err)
	}
	shell := exec.CommandContext(testContext(t), "bash", "-e", "-o", "pipefail", "-c", script.String())
	shell.Dir = "../.."
	shell.Env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "D="+startDev(t, t.TempDir(), append(devFlags, "--cores", "3", "--receivers", "1")...).dir)
	// A client that fails over while it registers uses up two ids, and times differ in each run.
	withoutIDs := func(s string) string {
		return regexp.MustCompile(`"(client|epoch|leaseTimeUs|lease_time_us)":"?\d+|"proof":"[-\w]+|[-\d]{10}T[:\d]{8}\.\d{6}Z`).ReplaceAllString(s, "")
	}
	if o := finish(t, shell, ""); o.status != 0 || withoutIDs(o.stdout) != withoutIDs(want.String()) || want.Len() == 0 {
		t.Errorf("status %d: %s\ngot:\n%s\nwant:\n%s", o.status, o.stderr, o.stdout, want.String())
	}
}
