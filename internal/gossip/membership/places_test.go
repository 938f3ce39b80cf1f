package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip/membership"
)

// fullOverlay returns one whose every place is taken by a child.
func fullOverlay() (*membership.Overlay, []*membership.Link) {
	o, links := newOverlay("self"), make([]*membership.Link, membership.LeastPlaces+membership.PassingLinks)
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

// names reports whether an overlay passes an address on.
func names(o *membership.Overlay, address string) bool {
	return slices.ContainsFunc(o.Sample(), func(c membership.Contact) bool { return c.Address == address })
}

func TestAnAddressInDoubtIsNeitherPassedOnNorCalled(t *testing.T) {
	for _, reach := range []membership.Reach{membership.Reached, membership.Untried, membership.Unreachable} {
		o, caller := newOverlay("self"), link("caller", "", time.Millisecond)
		o.Add(0, caller)
		o.SetReach(0, caller, reach)
		o.Review(0, goal, false)
		passedOn := names(o, caller.Address)
		o.Remove(0, caller)
		dials, _ := o.Review(time.Second, goal, false)
		if want := reach == membership.Reached; passedOn != want || slices.Contains(dials, caller.Address) != want {
			t.Errorf("with the reach %d, it is passed on: %t, and the calls go to %v", reach, passedOn, dials)
		}
	}
}

func TestTheIdleLinksOfGuestsStayAsFarAsThereIsRoom(t *testing.T) {
	const guests = 1000
	for _, c := range []struct{ places, mostGuests, want int }{{2000, 2000, guests}, {2000, 600, 600}, {300, 2000, 300}} {
		o, taken, hub := newOverlay("self"), 0, goal
		o.SetPlaces(c.places)
		for i := range guests {
			l := link(fmt.Sprint(i), "", time.Millisecond)
			l.Reach, l.Weak, l.WantedByPeer = membership.Unreachable, true, true
			if o.Add(0, l) == nil {
				taken++
			}
		}
		hub.MostGuests = c.mostGuests
		if _, closes := o.Review(time.Second, hub, false); taken-len(closes) != c.want {
			t.Errorf("%+v: it took %d and closed %d", c, taken, len(closes))
		}
	}
}

func TestBesideAGuestHearsayGetsOneCallAndIsNotPassedOn(t *testing.T) {
	o, guest, calls := newOverlay("self"), link("guest", "", time.Millisecond), 0
	guest.WantedByPeer = true
	o.Add(0, guest)
	o.SetReach(0, guest, membership.Unreachable)
	o.Learn(0, guest, []membership.Contact{{Address: "rumored"}})
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		dials, _ := o.Review(now, goal, false)
		if names(o, "rumored") {
			t.Fatal("it is passed on")
		}
		if slices.Contains(dials, "rumored") {
			calls++
			o.DialFailed(now, "rumored")
		}
	}
	if calls != 1 {
		t.Errorf("it got %d calls", calls)
	}
}
