package spread_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/tune/spread"
)

// fairQuote is that of a parent with room to spare, which feeds half its share.
func fairQuote() gossip.Quote {
	return gossip.Quote{Route: gossip.Route{Delay: 20 * time.Millisecond, Fed: true}, Load: 200, Share: 400, Most: 1600}
}

func margin() time.Duration { return spread.New().Tune(&gossip.View{}).Margin }

// toll returns that of a link between nodes whose shortest links take nearest.
func toll(roundTrip, nearest time.Duration) time.Duration {
	p := &gossip.Peer{Status: gossip.Status{Nearest: time.Millisecond}}
	p.Distance = roundTrip
	return spread.New().Toll(&gossip.View{Nearest: nearest}, p)
}

func TestWhateverMakesAParentWorseMakesItDearer(t *testing.T) {
	policy := spread.New()
	for name, worsen := range map[string]func(*gossip.Quote){
		"a longer path":     func(q *gossip.Quote) { q.Delay += 100 * time.Millisecond },
		"a lag":             func(q *gossip.Quote) { q.Lag += 100 * time.Millisecond },
		"being behind":      func(q *gossip.Quote) { q.Behind += 100 * time.Millisecond },
		"twice its share":   func(q *gossip.Quote) { q.Load = 2 * q.Share },
		"an overload":       func(q *gossip.Quote) { q.Most = q.Load / 2 },
		"another home lane": func(q *gossip.Quote) { q.Away = true },
	} {
		q := fairQuote()
		if worsen(&q); policy.Price(q, 1) <= policy.Price(fairQuote(), 1)+margin() {
			t.Errorf("%s raises the price from %v only to %v", name, policy.Price(fairQuote(), 1), policy.Price(q, 1))
		}
	}
}

// Otherwise children would pile onto a parent that is overloaded already.
func TestThePriceNeverFallsWithTheLoad(t *testing.T) {
	policy := spread.New()
	for _, limit := range []int{0, 100, 400, 1 << 30} {
		q, before := fairQuote(), time.Duration(0)
		for q.Share, q.Most, q.Load = min(limit, 400), limit, 0; q.Load < 1<<30; q.Load += 10 + q.Load/8 {
			price := policy.Price(q, 1)
			if price < before {
				t.Fatalf("it falls from %v to %v at %+v", before, price, q)
			}
			before = price
		}
	}
}

func TestRelaysOutbidLeavesForThePlacesNearTheRoot(t *testing.T) {
	policy, view := spread.New(), &gossip.View{}
	nearAndBusy, farAndFree := fairQuote(), fairQuote()
	nearAndBusy.Load = 2 * nearAndBusy.Share
	charge := policy.Price(nearAndBusy, 1) - policy.Price(farAndFree, 1)
	farAndFree.Delay += charge / 2
	for descendants, wantsNear := range map[int]bool{0: false, 100: true} {
		weight := policy.Weight(view, view.Home+1, descendants)
		if near, far := policy.Price(nearAndBusy, weight), policy.Price(farAndFree, weight); near < far != wantsNear {
			t.Errorf("with %d descendants, the near place costs %v and the far one %v", descendants, near, far)
		}
	}
}

func TestANodeWithAWideUplinkBidsHigherInItsHomeLane(t *testing.T) {
	r := newRelay(1e6)
	r.run(4*typicalUplink, 3*time.Second)
	if home, other := r.policy.Weight(&r.view, r.view.Home, 0), r.policy.Weight(&r.view, r.view.Home+1, 0); home <= other {
		t.Errorf("its weights are %d at home and %d elsewhere", home, other)
	}
}

func TestALongLinkCostsMoreThanABusyNeighborAndAShortOneNearlyNothing(t *testing.T) {
	busy := fairQuote()
	busy.Load, busy.Away = 3*busy.Share, true
	if long, price := toll(40*time.Millisecond, time.Millisecond), spread.New().Price(busy, 1); long < price {
		t.Errorf("the long link costs %v, and the busy neighbor %v", long, price)
	}
	if short := toll(2*time.Millisecond, time.Millisecond); short > margin() {
		t.Errorf("the short link costs %v", short)
	}
}

func TestTheTollRisesWithTheLengthThatANodeCouldAvoid(t *testing.T) {
	for roundTrip := 2 * time.Millisecond; roundTrip < time.Second; roundTrip *= 2 {
		if shorter, longer := toll(roundTrip, time.Millisecond), toll(2*roundTrip, time.Millisecond); longer <= shorter {
			t.Errorf("it is %v at %v, and %v at twice that", shorter, roundTrip, longer)
		}
		if own := toll(roundTrip, roundTrip); own != 0 {
			t.Errorf("a node with %v on all its links pays %v", roundTrip, own)
		}
	}
}
