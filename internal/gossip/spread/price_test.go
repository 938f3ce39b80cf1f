package spread_test

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/spread"
)

// fairQuote is that of a parent with room to spare, which feeds half its share.
func fairQuote() gossip.Quote {
	return gossip.Quote{Route: gossip.Route{Delay: 20 * time.Millisecond, Fed: true}, Load: 200, Share: 400, Most: 1600}
}

func margin() time.Duration { return spread.New().Tune(&gossip.View{}).Margin }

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

func TestAnotherZoneCostsMoreThanABusyNeighbor(t *testing.T) {
	busy, far := fairQuote(), fairQuote()
	busy.Load, busy.Away, far.Far, far.Distance = 3*busy.Share, true, true, 40*time.Millisecond
	if policy := spread.New(); policy.Price(far, 1) < policy.Price(busy, 1) {
		t.Errorf("the other zone costs %v, and the busy neighbor %v", policy.Price(far, 1), policy.Price(busy, 1))
	}
}

func TestAChildThatIsCatchingUpPrefersSpareUplinkToAShortPath(t *testing.T) {
	crowded, free := fairQuote(), fairQuote()
	crowded.Load, crowded.Laggards, crowded.Pace = 1000, 10, 1000
	free.Laggards, free.Pace, free.Delay = 1, 1000, free.Delay+100*time.Millisecond
	if policy := spread.New(); policy.Price(free, 0) >= policy.Price(crowded, 0) {
		t.Errorf("the free parent costs %v, and the crowded one %v", policy.Price(free, 0), policy.Price(crowded, 0))
	}
}
