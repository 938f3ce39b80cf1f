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
		mark    func(testing.TB, string, error)
		title   string
		failure error
		fails   bool
	}{
		"the bug shows":             {Always, "Late", late, false},
		"the bug is gone":           {Always, "Late", nil, true},
		"the race is lost":          {Sometimes, "Late", late, false},
		"the race is won":           {Sometimes, "Late", nil, false},
		"no entry":                  {Sometimes, "Lost", late, true},
		"the entry of another test": {Always, "Slow", late, true},
		"an entry without a test":   {Always, "Small", late, true},
	} {
		r := &recorder{TB: t}
		c.mark(r, c.title, c.failure)
		if r.failed != c.fails {
			t.Errorf("%s: the test failed: %t, want %t", name, r.failed, c.fails)
		}
	}
}

func TestALimitMustShowAndBeListed(t *testing.T) {
	before := repository
	t.Cleanup(func() { repository = before })
	const named = "- Slow (`TestALimitMustShowAndBeListed`).\n"
	for name, c := range map[string]struct {
		text    string
		outcome error
		fails   bool
	}{
		"it shows":           {"# T\n## Limits\n" + named, errors.New("slow"), false},
		"it is gone":         {"# T\n## Limits\n" + named, nil, true},
		"in another section": {"# T\n## Limits\n## Promises\n" + named, errors.New("slow"), true},
	} {
		repository = func() (fs.FS, error) { return fstest.MapFS{guarantees: {Data: []byte(c.text)}}, nil }
		r := &recorder{TB: t}
		Limit(r, c.outcome)
		if r.failed != c.fails {
			t.Errorf("%s: the test failed: %t, want %t", name, r.failed, c.fails)
		}
	}
}
