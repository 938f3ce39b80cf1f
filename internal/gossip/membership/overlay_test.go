package membership_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/gossip/membership"
)

var goal = membership.Goal{Near: 4, Random: 2, Most: 12, ExploreEvery: 5 * time.Second, SeedEvery: time.Second}

func newOverlay(self string) *membership.Overlay {
	return membership.New(0, self, "", 0, []string{"seed"}, rand.New(rand.NewPCG(1, 2)))
}

func link(address, dialed string, distance time.Duration) *membership.Link {
	return &membership.Link{Contact: membership.Contact{Address: address, Distance: distance}, Dialed: dialed}
}

// In a world where one node in eight is near, and nobody says which, the view
// ends up near but for its random links.
func TestTheViewBecomesNearAndKeepsItsRandomLinks(t *testing.T) {
	o, distances := newOverlay("self"), map[string]time.Duration{"seed": 70 * time.Millisecond}
	var contacts []membership.Contact
	for i := range 32 {
		contacts = append(contacts, membership.Contact{Address: fmt.Sprint(i), Distance: membership.Unknown})
		if distances[fmt.Sprint(i)] = 70 * time.Millisecond; i%8 == 0 {
			distances[fmt.Sprint(i)] = time.Millisecond
		}
	}
	var links []*membership.Link
	for now := time.Duration(0); now < 20*time.Minute+3*time.Second; now += 100 * time.Millisecond {
		dials, closes := o.Review(now, goal, false)
		for _, l := range closes {
			o.Remove(now, l)
			links = slices.DeleteFunc(links, func(other *membership.Link) bool { return other == l })
		}
		for _, address := range dials {
			l := link(address, address, distances[address])
			if o.Add(now, l) != nil {
				t.Fatalf("it called %s twice", address)
			}
			o.Learn(now, l, contacts)
			links = append(links, l)
		}
	}
	near, wanted := 0, 0
	for _, l := range links {
		if l.Wanted {
			wanted++
		}
		if l.Distance == time.Millisecond {
			near++
		}
	}
	if near != goal.Near || wanted != goal.Near+goal.Random || len(links) > wanted+2 {
		t.Errorf("%d links, %d wanted, %d near", len(links), wanted, near)
	}
}

func TestANodeInNeedCallsASeedEvenWithAFullView(t *testing.T) {
	o := newOverlay("self")
	for i := range goal.Most {
		o.Add(0, link(fmt.Sprint(i), "", time.Millisecond))
	}
	if dials, _ := o.Review(time.Second, goal, false); len(dials) > 0 {
		t.Errorf("without need it called %v", dials)
	}
	if dials, _ := o.Review(2*time.Second, goal, true); !slices.Equal(dials, []string{"seed"}) {
		t.Errorf("in need it called %v", dials)
	}
}

func TestBothEndsKeepTheSameOfTwoCrossedCalls(t *testing.T) {
	for _, outgoingFirst := range []bool{true, false} {
		for self, other := range map[string]string{"a": "b", "b": "a"} {
			o := newOverlay(self)
			links := []*membership.Link{link(other, "", 0), link(other, other, 0)}
			if outgoingFirst {
				slices.Reverse(links)
			}
			o.Add(0, links[0])
			if loser := o.Add(time.Millisecond, links[1]); (loser.Dialed != "") != (self == "b") {
				t.Errorf("%s closed a's call", self)
			}
		}
	}
}

func TestLinksAreBounded(t *testing.T) {
	o, taken := newOverlay("self"), 0
	for i := range 2 * (membership.LeastPlaces + membership.PassingLinks) {
		l := link(fmt.Sprint(i), "", time.Millisecond)
		if l.WantedByPeer = true; o.Add(0, l) == nil {
			taken++
		}
	}
	if _, closes := o.Review(time.Second, goal, false); taken != (membership.LeastPlaces+membership.PassingLinks) || taken-len(closes) != goal.Most {
		t.Errorf("it took %d and closed %d", taken, len(closes))
	}
}

func FuzzContacts(f *testing.F) {
	f.Add(membership.AppendContacts(nil, []membership.Contact{{Address: "a:1", Source: true, Distance: 5}}))
	f.Fuzz(func(t *testing.T, wire []byte) {
		r := codec.NewReader(wire)
		contacts := membership.ReadContacts(r)
		if r.Close() != nil {
			return
		}
		if again := membership.ReadContacts(codec.NewReader(membership.AppendContacts(nil, contacts))); !slices.Equal(again, contacts) {
			t.Fatalf("%v came back as %v", contacts, again)
		}
	})
}

func TestAClaimToASourcesAddressCannotGetItShunned(t *testing.T) {
	o, impostor, source := newOverlay("self"), link("seed", "", time.Millisecond), link("seed", "", time.Millisecond)
	source.Source = true
	o.Add(0, impostor)
	o.Shun(0, impostor)
	o.Remove(0, impostor)
	if o.Add(time.Second, impostor) != impostor || o.Add(time.Second, source) != nil {
		t.Error("the impostor was let in, or the source kept out")
	}
}

func TestASeedIsCalledAgainWhileAnOldCallGoesUnanswered(t *testing.T) {
	o, calls := newOverlay("self"), 0
	for now := time.Second; now < 4*time.Second; now += 100 * time.Millisecond {
		dials, _ := o.Review(now, goal, true)
		calls += len(dials)
	}
	if calls < 2 || calls > 3 {
		t.Errorf("it called its one seed %d times in three seconds", calls)
	}
}

func TestAReferralIsCalledAfterAStartHasUsedUpTheDials(t *testing.T) {
	o, via := newOverlay("self"), link("via", "", time.Millisecond)
	o.Add(0, via)
	contacts := func(stem string) (list []membership.Contact) {
		for i := range 4 * membership.MaxContacts {
			list = append(list, membership.Contact{Address: fmt.Sprint(stem, i), Distance: time.Millisecond})
		}
		return list
	}
	o.Learn(0, via, contacts("known"))
	for dials := []string{""}; len(dials) > 0; {
		dials, _ = o.Review(0, goal, false)
		for _, address := range dials {
			o.EndDial(address)
			o.Remove(0, link(address, address, time.Millisecond))
		}
	}
	referred := o.Meet(0, via, contacts("referred")[:16], 16, time.Second)
	if len(referred) < 3 || len(referred) > 8 {
		t.Errorf("it called %d of those referred to", len(referred))
	}
}
