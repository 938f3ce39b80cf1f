package gossip_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
)

// countingPolicy counts how often it is asked about a piece.
type countingPolicy struct {
	gossip.Policy
	asked *int
}

func (p countingPolicy) Push(v *gossip.View, to *gossip.Peer, need gossip.Need) bool {
	*p.asked++
	return p.Policy.Push(v, to, need)
}

func TestTheWorkForABacklogIsLinearInTheChildrenThatGetIt(t *testing.T) {
	const blocks, mostForEach = 100, 10
	for _, children := range []int{4, 100} {
		asked := 0
		r := newRig(t, 0, withBodies(func(uint64) int { return 128 << 10 }), func(r *rig) {
			r.wrapPolicy = func(p gossip.Policy) gossip.Policy { return countingPolicy{p, &asked} }
		})
		var puppets []*puppet
		for range children {
			p := r.addPuppet(r.source)
			p.amend = func(s *gossip.Status) { s.Reach = membership.Unreachable }
			p.subscribe(1, 1)
			puppets = append(puppets, p)
		}
		r.run(time.Second)
		asked = 0
		r.publishEvery(blocks, 0)
		r.timeUntil(func() bool {
			return !slices.ContainsFunc(puppets, func(p *puppet) bool { return len(p.pieces) < blocks })
		})
		if each := asked / (blocks * children); each > mostForEach {
			t.Errorf("with %d children, the policy was asked %d times for each piece", children, each)
		}
	}
}

func TestAFullNodeNamesAnotherAndSaysThatItIsFull(t *testing.T) {
	r := newRig(t, 2)
	r.publish(50)
	if shortage := r.source.Report(r.Now()).Shortage; shortage != gossip.NoShortage {
		t.Fatalf("with two neighbors, it has the shortage %d", shortage)
	}
	for range membership.LeastPlaces {
		p := r.addPuppet(r.source)
		p.amend = func(s *gossip.Status) { s.Reach = membership.Unreachable }
		p.subscribe(1, r.archive.Last+1)
	}
	var named []membership.Contact
	r.addPuppetThat(r.source, func(message gossip.Message) {
		if contacts, ok := message.(*gossip.Contacts); ok && contacts.Referral {
			named = contacts.List
		}
	})
	if len(named) == 0 {
		t.Error("it named nobody")
	}
	r.timeUntil(func() bool { return r.source.Report(r.Now()).Shortage == gossip.ShortOfLinks })
}

func TestANeighborCannotHaveItsAddressCalledAgainAndAgain(t *testing.T) {
	r := newRig(t, 1)
	if dials := r.source.dials; dials > 0 {
		t.Errorf("with no sign of a firewall, the core made %d calls", dials)
	}
	if reach := r.nodes[1].Reach; reach != membership.Reached {
		t.Errorf("a receiver that can be dialed has the reach %d", reach)
	}
	r.conns++
	r.source.Connected(r.Now(), r.conns, "", "", false)
	r.source.Receive(r.Now(), r.conns, &gossip.Hello{Address: "elsewhere"})
	before := r.source.dials
	for range 10 {
		r.source.Receive(r.Now(), r.conns, &gossip.CallBack{})
	}
	if calls := r.source.dials - before; calls != 1 {
		t.Errorf("it made %d calls", calls)
	}
}

func TestAHubAsksForBlocksThatItCanPassOnButCannotHoldThemUpForLong(t *testing.T) {
	r := newRig(t, 0)
	for asked, want := range map[time.Duration]time.Duration{0: 0, 9 * time.Millisecond: 9 * time.Millisecond, time.Hour: 20 * time.Millisecond} {
		hub := r.addPuppet(r.source)
		hub.send(&gossip.Status{Sent: r.Now(), Spacing: asked})
		r.run(2 * r.delay)
		if got := r.source.Fleet().Spacing; got != want {
			t.Errorf("it asked for %v, and got %v", asked, got)
		}
		r.source.Closed(r.Now(), hub.conn)
	}
}
