package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyAListedFailureIsExcused(t *testing.T) {
	const text = "# T\n\n## Known issues\n\n- **Late.** It is late.\n  Test: `TestOnlyAListedFailureIsExcused`.\n- **Slow.** Test: `TestOther`.\n" +
		"\n## Limits\n\n- **Small.** `TestOnlyAListedFailureIsExcused`\n"
	before := readme
	readme = func() (string, error) { return text, nil }
	t.Cleanup(func() { readme = before })

	late := errors.New("late")
	for name, c := range map[string]struct {
		mark    func(testing.TB, string, error)
		title   string
		failure error
		fails   bool
	}{
		"the bug shows":                {Always, "Late", late, false},
		"the bug is gone":              {Always, "Late", nil, true},
		"the race is lost":             {Sometimes, "Late", late, false},
		"the race is won":              {Sometimes, "Late", nil, false},
		"no entry":                     {Sometimes, "Lost", late, true},
		"the entry of another test":    {Always, "Slow", late, true},
		"an entry outside the section": {Always, "Small", late, true},
	} {
		r := &recorder{TB: t}
		c.mark(r, c.title, c.failure)
		if r.failed != c.fails {
			t.Errorf("%s: the test failed: %t, want %t", name, r.failed, c.fails)
		}
	}
}
