package scenario

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// readLoad reads a scenario with some keys of its load, beside a file named lines.
func readLoad(t *testing.T, keys, lines string) (*Scenario, error) {
	t.Helper()
	dir := t.TempDir()
	text := "duration: 9s\nregions: {east: {cores: 1}}\nload: {clients: 1, " + keys +
		", rate: [{at: 0s, per_s: 1000}, {at: 5s, per_s: 1000, random: true}]}"
	for name, content := range map[string]string{"s.yaml": text, "lines": lines} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Read(filepath.Join(dir, "s.yaml"))
}

func TestTheStreamsRateIsWhatCompressionLeaves(t *testing.T) {
	s, err := readLoad(t, "commands: dispatch", "")
	if err != nil {
		t.Fatal(err)
	}
	plain := 1000 * s.Load.MeanBytes()
	for name, c := range map[string]struct{ got, want float64 }{
		"as submitted":         {plain, 1.024e6},
		"packed":               {s.Load.StreamRateAt(0), plain / 4.1},
		"random":               {s.Load.StreamRateAt(5 * time.Second), plain},
		"a compressed backlog": {s.Load.CompressedBacklog(time.Second, 3*plain), 3 * plain / 4.1},
		"a backlog of both":    {s.Load.CompressedBacklog(6*time.Second, 3*plain), plain + 2*plain/4.1},
	} {
		if math.Abs(c.got/c.want-1) > 0.04 {
			t.Errorf("%s: %.0f bytes, want %.0f", name, c.got, c.want)
		}
	}
}

func TestACommandsFileIsReadAsEditorsSaveIt(t *testing.T) {
	s, err := readLoad(t, "commands_file: lines", "\uFEFFone\r\n\r\nand two\nthree")
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprintf("%q", s.Load.Lines); got != `["one" "and two" "three"]` || s.Load.MeanBytes() != 5 {
		t.Errorf("got %s, with a mean of %v bytes", got, s.Load.MeanBytes())
	}
	if s.Load.Saving < 0.99 {
		t.Errorf("three lines, over and over, shrink by only %v", s.Load.Saving)
	}
}

func TestBadCommandsAreNamed(t *testing.T) {
	for _, c := range []struct{ keys, lines, want string }{
		{"commands: despatch", "", "must be one of [dispatch"},
		{"commands: dispatch, sizes: [{bytes: 9}]", "", "only one of"},
		{"commands: dispatch, commands_file: lines", "a", "only one of"},
		{"commands_file: absent", "", "no such file"},
		{"commands_file: lines", "\n\n", "has no commands"},
		{"commands_file: lines", "a\n" + strings.Repeat("b", 1<<20+1), "line 2 of"},
	} {
		if _, err := readLoad(t, c.keys, c.lines); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.keys, err, c.want)
		}
	}
}
