package knownbug

import (
	"errors"
	"io/fs"
	"testing"
	"testing/fstest"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyAListedFailureIsExcused(t *testing.T) {
	const test = "Test: `TestOnlyAListedFailureIsExcused`.\n"
	pages := fstest.MapFS{
		details: {Data: []byte("# T\n### Slow\nTest: `TestOther`.\n### Late\n" + test + "### Small\n")},
	}
	before := repository
	repository = func() (fs.FS, error) { return pages, nil }
	t.Cleanup(func() { repository = before })

	late := errors.New("late")
	for name, c := range map[string]struct {
		mark    func(testing.TB, string, string, error)
		title   string
		failure error
		fails   bool
	}{
		"the bug shows":             {Always, "Late", late, false},
		"the bug is gone":           {Always, "Late", nil, true},
		"another failure":           {Always, "Late", errors.New("closed"), true},
		"another failure in a race": {Sometimes, "Late", errors.New("closed"), true},
		"the race is lost":          {Sometimes, "Late", late, false},
		"the race is won":           {Sometimes, "Late", nil, false},
		"no entry":                  {Sometimes, "Lost", late, true},
		"the entry of another test": {Always, "Slow", late, true},
		"an entry without a test":   {Always, "Small", late, true},
	} {
		r := &recorder{TB: t}
		c.mark(r, c.title, "late", c.failure)
		if r.failed != c.fails {
			t.Errorf("%s: the test failed: %t, want %t", name, r.failed, c.fails)
		}
	}
}

func TestASymptomCoversOneErrorUpToItsCeilings(t *testing.T) {
	const wait, memory = "seed *: a wait of <=1m5s", "* took <=2.5 MiB"
	for _, c := range []struct {
		symptom, failure string
		covered          bool
	}{
		{"it is late (a.b)", "it is late (a.b)", true},
		{"it is late (a.b)", "it is late (axb)", false},
		{"late", "it is late", false},
		{"late", "late, and lost", false},
		{wait, "seed 7: a wait of 1m5s", true},
		{wait, "seed 7: a wait of 999.5ms", true},
		{wait, "seed 7: a wait of 1m5.001s", false},
		{wait, "seed 7: a wait of 1h0m0s", false},
		{wait, "seed 7: a wait of 3", false},
		{memory, "it took 2.5 MiB", true},
		{memory, "it took 12 MiB", false},
		{"it took *<=5 MiB", "it took 12 MiB", false},
		{wait, "seed 7: a wait of 1s\nseed 8: a wait of 2s", true},
		{wait, "seed 7: a wait of 2m0s\nseed 8: a wait of 2s", false},
		{wait, "seed 7: closed\nseed 8: a wait of 2s", false},
		{wait + "\n" + memory, "it took 1 MiB\nseed 8: a wait of 2s", true},
	} {
		s, err := parseSymptom(c.symptom)
		if err != nil {
			t.Fatal(err)
		}
		if got := s.covers(c.failure); got != c.covered {
			t.Errorf("%q covers %q: %t", c.symptom, c.failure, got)
		}
	}
}

func TestASymptomMustNameAnError(t *testing.T) {
	for _, text := range []string{"", "*", "*: *", "* <=5s", "late\n*"} {
		if _, err := parseSymptom(text); err == nil {
			t.Errorf("%q passes", text)
		}
	}
}
