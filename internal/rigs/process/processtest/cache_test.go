package processtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Go's cache goes by the log that -test.testlogfile names.
func TestAChangeOfTheProgramOutdatesAPassInGosCache(t *testing.T) {
	const inner = "TIDEWATER_INNER_TEST"
	if os.Getenv(inner) != "" {
		Parallel(t, 1)
		return
	}
	log := filepath.Join(t.TempDir(), "log")
	test := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.testlogfile="+log)
	test.Env = append(os.Environ(), inner+"=1")
	if output, err := test.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	watched, err := os.ReadFile(log)
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(watched), "/cmd/tidewater\n") {
		t.Errorf("the cache watches only:\n%s", watched)
	}
}
