package admin

import (
	"errors"
	"os"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/knownbug"
)

func TestANarrowingThatIsCutShortStillRevokesTheEarlierFile(t *testing.T) {
	narrow, names := identity.Request{Role: identity.Client, Allow: []string{"east/"}}, []string{"reached", "unreached"}
	for _, next := range []string{"issue", "revoke"} {
		f, err := CreateFolder(t.TempDir(), "test", []string{"east"})
		check(t, err)
		check(t, f.Issue(identity.Request{Role: identity.Client}, names, false))
		reached, unreached := holderIn(t, f, "reached").Self(), holderIn(t, f, "unreached").Self()
		check(t, f.beginNarrowing(names))
		check(t, f.issue(narrow, names[:1], true, f.seatOf))

		if next == "issue" {
			_, err = f.IssueAndNarrow(narrow, names, true, names[1:])
		} else {
			_, err = f.Revoke(holderIn(t, f, FirstOperator), nil, false)
		}
		check(t, err)
		asker, err := f.asker()
		check(t, err)
		if asker.CheckRevoked(reached) == nil || (asker.CheckRevoked(unreached) != nil) != (next == "issue") {
			t.Errorf("after %s, the earlier files get %v and %v", next, asker.CheckRevoked(reached), asker.CheckRevoked(unreached))
		}
		check(t, asker.CheckRevoked(holderIn(t, f, "reached").Self()))
	}
}

func TestARenewalBringsBackNoRightThatTheLastReleaseHasTakenAway(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"east"})
	check(t, err)
	check(t, f.Issue(identity.Request{Role: identity.Client}, []string{"app"}, false))
	check(t, f.sign(identity.Request{Name: "app", Role: identity.Client, Allow: []string{"east/"}}, nil)) // as v0.4.0 does, with no record
	check(t, os.Remove(f.CredentialsFile("app")))
	var failure error
	if f.Issue(identity.Request{Role: identity.Client}, []string{"app"}, true) == nil && holderIn(t, f, "app").Self().Allowed.Check("west/") == nil {
		failure = errors.New("the new file may submit under any key")
	}
	knownbug.Always(t, "`issue --renew` can bring back rights that v0.4.0 has taken away",
		"the new file may submit under any key", failure)
}
