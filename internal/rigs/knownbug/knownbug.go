// Package knownbug marks the test of an open bug as expected to fail.
//
// Such a test runs whole, at its full limits. It hands over the one failure that
// the bug causes as an error, and reports any other as usual. docs/known-issues.md
// must have a section under the bug's title which names the test.
//
// A mark excuses only its symptom, which is the error's whole text. In it, * stands for any text within a line,
// and <= with a number or a duration is a ceiling: "seed *: a wait of <=11s". Every measure of how bad
// the bug is needs one. If the error has several lines, each must fit one of the symptom's.
package knownbug

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

const details = "docs/known-issues.md"

// Always expects a failure that every run shows. If there is none, the test fails
// until the mark and the bug's entry are removed.
func Always(t testing.TB, title, symptom string, failure error) {
	t.Helper()
	if failure == nil {
		t.Errorf("the known issue %q no longer shows: remove this mark, and its entry in %s", title, details)
	}
	Sometimes(t, title, symptom, failure)
}

// Sometimes allows a failure that depends on a race, on a draw, or on the machine.
func Sometimes(t testing.TB, title, symptom string, failure error) {
	t.Helper()
	test, _, _ := strings.Cut(t.Name(), "/")
	if !strings.Contains(section(page(t, details), "### "+title), "`"+test+"`") {
		t.Errorf("%s has no section %q that names %s", details, title, test)
	}
	expected, err := parseSymptom(symptom)
	switch {
	case err != nil:
		t.Errorf("the mark of %q: %v", title, err)
	case failure == nil:
	case expected.covers(failure.Error()):
		t.Logf("expected failure, %q: %v", title, failure)
	default:
		t.Errorf("this is not the known issue %q, or is worse than is known:\n got %v\nwant %s", title, failure, symptom)
	}
}

var repository = sync.OnceValues(func() (fs.FS, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	return os.DirFS(filepath.Dir(strings.TrimSpace(string(module)))), err
})

func page(t testing.TB, name string) string {
	t.Helper()
	root, err := repository()
	if err != nil {
		t.Fatalf("finding the repository: %v", err)
	}
	text, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// section returns the text from a heading to the next.
func section(page, heading string) string {
	_, text, _ := strings.Cut(page, "\n"+heading)
	text, _, _ = strings.Cut(text, "\n#")
	return text
}
