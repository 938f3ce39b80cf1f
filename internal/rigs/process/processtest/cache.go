package processtest

import (
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// dependOnSources keeps Go from taking a pass from its cache once any file of the module has changed.
// The cache knows nothing of the programs that a test builds or runs, but it watches each folder that the test lists.
func dependOnSources(t testing.TB) {
	t.Helper()
	if err := listSources(); err != nil {
		t.Fatalf("listing the module's folders: %v", err)
	}
}

var listSources = sync.OnceValue(func() error {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return err
	}
	return filepath.WalkDir(filepath.Dir(strings.TrimSpace(string(module))), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() && entry.Name() == ".git" {
			return fs.SkipDir // No build reads a folder that this cannot.
		}
		return nil
	})
})
