package subscribe

import (
	"slices"
	"strings"
	"testing"
)

func TestNewCoresTakeThePlacesOfFormerOnes(t *testing.T) {
	r := &Remote{URLs: URLsOf([]string{"g:1", "h:1"})}
	for _, step := range []struct {
		teller     int
		told, want string
	}{
		{0, "g:1 a:1 b:1", "g:1 h:1 a:1 b:1"},
		{0, "b:1 c:1", "g:1 h:1 c:1 b:1"},
		{2, "d:1 e:1", "g:1 h:1 c:1 d:1 e:1"},
		{3, "d:1 no-port", "g:1 h:1 c:1 d:1 e:1"},
	} {
		r.learnCores(strings.Fields(step.told), step.teller)
		if !slices.Equal(r.nodes(), URLsOf(strings.Fields(step.want))) {
			t.Fatalf("told %s, it has %v, want %s", step.told, r.nodes(), step.want)
		}
	}
}

func TestASubscriberWithOneAddressStaysThere(t *testing.T) {
	r := &Remote{URLs: URLsOf([]string{"g:1"})}
	r.learnCores([]string{"a:1"}, 0)
	if len(r.nodes()) != 1 {
		t.Errorf("it has %v", r.nodes())
	}
}
