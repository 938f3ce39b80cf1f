package subscribe

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
)

func TestAThiefCannotDisplaceTheReferences(t *testing.T) {
	up := map[string]identity.Peer{
		"alias:1":      {Name: "stolen", Role: identity.Core},
		"accomplice:1": {Name: "depot", Role: identity.Receiver},
	}
	var r references
	expectAsked := func(want string) {
		t.Helper()
		var asked []string
		r.consult(func(url string) (identity.Peer, bool) {
			asked = append(asked, url)
			peer, answered := up[strings.TrimPrefix(url, "https://")]
			return peer, answered
		})
		if !slices.Equal(asked, URLsOf(strings.Fields(want))) {
			t.Fatalf("it asked %v, want %s", asked, want)
		}
	}
	r.learn([]string{"first:1"}, "stolen")
	r.learn([]string{"moved:1"}, "stolen")
	up["moved:1"] = identity.Peer{Name: "honest", Role: identity.Core}
	expectAsked("first:1 moved:1")
	r.learn([]string{"alias:1"}, "stolen")
	expectAsked("moved:1")

	delete(up, "moved:1")
	for _, named := range []string{"alias:1", "accomplice:1", "alias:1"} {
		r.learn([]string{named}, "stolen")
		expectAsked("moved:1 first:1 " + named)
	}
}

func TestAReaderThatHasNotReadItsCoreAsksASecond(t *testing.T) {
	var r references
	r.learn([]string{"a:1", "b:1", "c:1"}, "")
	for range 3 {
		asked := 0
		r.consult(func(url string) (identity.Peer, bool) {
			asked++
			return identity.Peer{Name: url, Role: identity.Core}, true
		})
		if asked != 2 {
			t.Errorf("it asked %d", asked)
		}
	}
}
