package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

// releasedFolder returns a copy of what the first release wrote.
func releasedFolder(t *testing.T) string { return copyOfRelease(t, "format-1") }

// copyOfRelease returns a copy of a folder that testdata/README.md describes.
func copyOfRelease(t *testing.T, name string) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(filepath.Join("testdata", name))); err != nil {
		t.Fatal(err)
	}
	secrets := append(must(filepath.Glob(filepath.Join(dir, "credentials", "*.pem")))(t), filepath.Join(dir, "authority.pem"))
	for _, secret := range secrets { // git keeps no modes
		equal(t, "the chmod", os.Chmod(secret, 0o600), nil)
	}
	return dir
}

func TestReleasedDataOpensWhole(t *testing.T) {
	dir := releasedFolder(t)
	data := filepath.Join(dir, "data")
	if report := succeeds(t, "", "verify", "--data-dir", data); !strings.Contains(report, "commands  7 to 12\naccepted  12 to 12") || strings.Contains(report, "note") {
		t.Errorf("verify printed:\n%s", report)
	}

	ctx := testContext(t)
	cores, as, stop := serveReleased(t, dir, data)
	defer stop()

	// The cores remember the client, also from before the checkpoint. But nobody can
	// tell whether a trimmed command had the bytes that are sent now.
	operator := devcluster.CredentialsFile(dir, "operator")
	for seq := range uint64(6) {
		equal(t, "other bytes under a trimmed number", repeat(t, operator, cores[0], 1, seq+1, "other bytes"), "out_of_range")
	}
	equal(t, "the index of a repeat", repeat(t, operator, cores[0], 1, 7, "command 7"), "7")
	client := must(tidewater.Dial(ctx, operator, cores, tidewater.Session("first", 1)))(t)
	client.Close()
	equal(t, "the last number, of a command that was in no block", client.LastSeq(), 12)

	succeeds(t, "", "issue", "--authority", dir, "client", "new")
	equal(t, "the next index", succeeds(t, "", as("new", "submit", "command 13")...), "13\n")
	equal(t, "the log", succeeds(t, "", as("operator", "tail", "--from", "7", "--count", "7")...), commandLines(7, 13))
	lines := strings.Split(succeeds(t, "", as("operator", "tail", "--from", "12", "--count", "2", "--json")...), "\n")
	if strings.Contains(lines[0], `"time"`) || !strings.Contains(lines[1], `"time"`) {
		t.Errorf("only the new command should have a time: %q", lines)
	}
	fails(t, "the oldest index left is 7", "", as("operator", "tail", "--from", "6")...)
	fails(t, "is revoked", "", as("stolen", "submit", "never")...)
	fails(t, "is revoked", "", as("stolen", "tail", "--from", "7", "--count", "1")...)
}
