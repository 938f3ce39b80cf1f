package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/dissemination/membership"
)

// fullOverlay returns one whose every place is taken by a child.
func fullOverlay() (*membership.Overlay, []*membership.Link) {
	o, links := newOverlay("self"), make([]*membership.Link, membership.MaxLinks)
	for i := range links {
		links[i] = link(fmt.Sprint(i), "", time.Millisecond)
		links[i].InUse = true
		o.Add(0, links[i])
	}
	return o, links
}

func TestACallerDisplacesOnlyAnIdleLinkOfAFullNode(t *testing.T) {
	o, links := fullOverlay()
	idle, wanted, caller := links[20], links[10], link("caller", "", time.Millisecond)
	idle.InUse, wanted.InUse, wanted.Wanted = false, false, true
	if closed := o.Add(time.Millisecond, caller); closed != caller {
		t.Errorf("before anybody could subscribe, it closed %v", closed)
	}
	if closed := o.Add(time.Second, caller); closed != idle {
		t.Errorf("it closed %v", closed)
	}
}

func TestAFullNodeKeepsTheChildrenThatHaveNoOtherParent(t *testing.T) {
	o, links := fullOverlay()
	newest := links[len(links)-1]
	newest.Sole = true
	if _, closes := o.Review(time.Second, goal, false); len(closes) == 0 || slices.Contains(closes, newest) {
		t.Errorf("it closed %d links, or the wrong one", len(closes))
	}
}
