// Package knownbug marks the test of an open bug as expected to fail.
//
// Such a test runs whole, at its full limits. It hands over the one failure that
// the bug causes as an error, and reports any other as usual. The README's known
// issues must have an entry that begins with the bug's title in bold and names the test.
package knownbug

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// Always expects a failure that every run shows. If there is none, the test fails
// until the mark and the README's entry are removed.
func Always(t testing.TB, title string, failure error) {
	t.Helper()
	if failure == nil {
		t.Errorf("the known issue %q no longer shows: remove this mark, and its entry in the README", title)
	}
	Sometimes(t, title, failure)
}

// Sometimes allows a failure that depends on a race, or on the machine.
func Sometimes(t testing.TB, title string, failure error) {
	t.Helper()
	text, err := readme()
	if err != nil {
		t.Fatalf("reading the README: %v", err)
	}
	test, _, _ := strings.Cut(t.Name(), "/")
	if !listed(text, title, test) {
		t.Errorf("the README's known issues have no entry %q that names %s", title, test)
	}
	if failure != nil {
		t.Logf("expected failure, %q: %v", title, failure)
	}
}

var readme = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	text, err := os.ReadFile(filepath.Join(filepath.Dir(strings.TrimSpace(string(module))), "README.md"))
	return string(text), err
})

func listed(readme, title, test string) bool {
	_, section, _ := strings.Cut(readme, "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	_, entry, _ := strings.Cut(section, "\n- **"+title)
	entry, _, _ = strings.Cut(entry, "\n- ")
	return strings.Contains(entry, "`"+test+"`")
}
