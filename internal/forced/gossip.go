package forced

import (
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/membership"
	"tidewater.example/tidewater/internal/tune/spread"
)

var (
	knobBeat      = knob("gossip_beat_seconds", 0, 10)
	knobAlarm     = knob("gossip_alarm_seconds", 0, 10)
	knobPullWait  = knob("gossip_pull_wait_seconds", 0, 10)
	knobEndure    = knob("gossip_endure_seconds", 0, 10)
	knobReview    = knob("gossip_review_seconds", 0, 10)
	knobPatience  = knob("gossip_patience_seconds", 0, 10)
	knobHedge     = knob("gossip_hedge_seconds", 0, 10)
	knobAdvertise = knob("gossip_advertise_seconds", 0, 10)
	knobWithhold  = knob("gossip_withhold_seconds", 0, 10)
	knobRetain    = knob("gossip_retain_seconds", 0, 100)
	knobMeasure   = knob("gossip_measure_seconds", 0, 100)
	knobFanout    = knob("gossip_fanout_slots", 0, 100)
	knobWatchers  = knob("gossip_watchers", 0, 100)
	knobRun       = knob("gossip_run_blocks", 0, 1000)
	knobSpan      = knob("gossip_span_blocks", 0, 10000)
	knobServe     = knob("gossip_serve_bytes_per_second", 0, 1e10)
	knobNear      = knob("gossip_near_neighbors", 0, membership.MaxLinks)
	knobRandom    = knob("gossip_random_neighbors", 0, membership.MaxLinks)
	// The shares are the odds of a push to a child, of a push to any other
	// neighbor, and of a choice among neighbors being made blindly.
	knobPush  = knob("gossip_push_share", 0, 1)
	knobFlood = knob("gossip_flood_share", 0, 1)
	knobBlind = knob("gossip_blind_share", 0, 1)
)

// GossipPolicy is a gossip.Policy whose Set method forces settings at run time.
// The self-tuning policy underneath goes on measuring.
type GossipPolicy struct {
	*Panel
	gossip.Policy
}

// Gossip returns a policy that tunes itself wherever settings leave it free.
func Gossip(settings Settings, random *rand.Rand) *GossipPolicy {
	return &GossipPolicy{NewPanel(settings, random), spread.New(random)}
}

// suspicion returns the wait that a knob for suspecting is forced to, or else tuned.
func (g *GossipPolicy) suspicion(v *gossip.View, k Knob, tuned time.Duration) time.Duration {
	if mode := g.Mode(); mode == HairTrigger {
		return 0
	} else if mode == Sluggish {
		return SluggishPatience
	}
	if d, forced := g.Duration(v.Now, k); forced {
		return d
	}
	return tuned
}

// happens draws by the odds that a knob is forced to.
func (g *GossipPolicy) happens(v *gossip.View, k Knob) (happens, forced bool) {
	odds, forced := g.Value(v.Now, k)
	return forced && g.random.Float64() < odds, forced
}

// Tune implements gossip.Policy.
func (g *GossipPolicy) Tune(v *gossip.View) gossip.Tuning {
	t := g.Policy.Tune(v)
	t.Alarm, t.Trust = g.suspicion(v, knobAlarm, t.Alarm), g.suspicion(v, knobPullWait, t.Trust)
	t.Silence, t.Endure = g.suspicion(v, knobAlarm, t.Silence), g.suspicion(v, knobEndure, t.Endure)
	wait := func(k Knob, settings ...*time.Duration) {
		if d, forced := g.Duration(v.Now, k); forced {
			for _, setting := range settings {
				*setting = d
			}
		}
	}
	count := func(k Knob, settings ...*int) {
		if n, forced := g.Value(v.Now, k); forced {
			for _, setting := range settings {
				*setting = int(n)
			}
		}
	}
	_, floods := g.Value(v.Now, knobFlood)
	t.Flood = floods || g.Mode() == AllEager
	wait(knobBeat, &t.Beat)
	wait(knobReview, &t.Review)
	wait(knobAdvertise, &t.AdvertiseEvery)
	wait(knobWithhold, &t.Withhold, &t.Spare)
	wait(knobRetain, &t.Retain)
	wait(knobMeasure, &t.TimeEvery, &t.FillEvery)
	count(knobFanout, &t.Share, &t.Room, &t.Keep)
	count(knobWatchers, &t.Watchers, &t.Fellows)
	count(knobRun, &t.Run)
	count(knobSpan, &t.Span)
	count(knobServe, &t.ServeRate)
	count(knobNear, &t.Overlay.Near)
	count(knobRandom, &t.Overlay.Random)
	return t
}

// Pusher implements gossip.Policy.
func (g *GossipPolicy) Pusher(v *gossip.View, lane int, motive gossip.Motive, candidates []*gossip.Peer) int {
	if blind, _ := g.happens(v, knobBlind); blind {
		return g.blindPick(candidates)
	}
	return g.Policy.Pusher(v, lane, motive, candidates)
}

// blindPick returns any place among the peers, or one just outside them.
func (g *GossipPolicy) blindPick(peers []*gossip.Peer) int { return g.random.IntN(len(peers)+2) - 1 }

// Admit implements gossip.Policy.
func (g *GossipPolicy) Admit(v *gossip.View, asker *gossip.Peer, request gossip.Subscribe) gossip.Admission {
	if blind, _ := g.happens(v, knobBlind); blind {
		return gossip.Admission(g.random.IntN(int(gossip.Displace) + 2))
	}
	return g.Policy.Admit(v, asker, request)
}

// Push implements gossip.Policy.
func (g *GossipPolicy) Push(v *gossip.View, to *gossip.Peer, lane int, subscribed bool) bool {
	if mode := g.Mode(); mode == AllEager || mode == AllLazy {
		return mode == AllEager
	}
	knob := knobFlood
	if subscribed {
		knob = knobPush
	}
	if push, forced := g.happens(v, knob); forced {
		return push
	}
	return g.Policy.Push(v, to, lane, subscribed)
}

// Holder implements gossip.Policy.
func (g *GossipPolicy) Holder(v *gossip.View, holders []*gossip.Peer, need gossip.Need) (int, time.Duration) {
	pick, patience := g.Policy.Holder(v, holders, need)
	if blind, _ := g.happens(v, knobBlind); blind {
		pick = g.blindPick(holders)
	}
	return pick, g.suspicion(v, knobHedge, patience)
}

// Patience implements gossip.Policy.
func (g *GossipPolicy) Patience(v *gossip.View, p *gossip.Peer) (doubt, giveUp time.Duration) {
	doubt, giveUp = g.Policy.Patience(v, p)
	return g.suspicion(v, knobPatience, doubt), g.suspicion(v, knobPatience, giveUp)
}
