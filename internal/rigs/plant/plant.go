// Package plant lets a test build the project with a defect in it, to show that
// the lab or the simulator would catch it. The source tree is never touched.
package plant

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Edit replaces the one occurrence of Old in File, a path from the module's root.
type Edit struct{ File, Old, New string }

// Go returns a go command, such as build or test, that runs in the module's root
// and sees the edits. It fails the test if an edit no longer fits the code.
func Go(t testing.TB, edits []Edit, verb string, args ...string) *exec.Cmd {
	t.Helper()
	module, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	overlay, err := writeOverlay(root, t.TempDir(), edits)
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "go", append([]string{verb, "-overlay", overlay}, args...)...)
	cmd.Dir = root
	return cmd
}

func writeOverlay(root, dir string, edits []Edit) (string, error) {
	replace := map[string]string{}
	for i, e := range edits {
		original := filepath.Join(root, e.File)
		current, edited := replace[original]
		if !edited {
			current = original
		}
		text, err := os.ReadFile(current)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), e.Old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times, not once: fit the planted defect to the code", e.File, e.Old, n)
		}
		replace[original] = filepath.Join(dir, fmt.Sprintf("%d.go", i))
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(text), e.Old, e.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
