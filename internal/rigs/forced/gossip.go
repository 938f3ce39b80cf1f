package forced

import (
	"math/rand/v2"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
	"tidewater.example/tidewater/internal/gossip/spread"
)

// The settings of dissemination.
var (
	gossipBeatKnob     = knob("gossip_beat_seconds", 0, 10)
	gossipPatienceKnob = knob("gossip_patience_seconds", 0, 10)
	marginKnob         = knob("gossip_margin_seconds", 0, 10)
	reviewKnob         = knob("gossip_review_seconds", 0, 10)
	statusKnob         = knob("gossip_status_seconds", 0, 1)
	thriftKnob         = knob("gossip_thrift", 0, float64(gossip.Mute+1))
	heightKnob         = knob("gossip_height_seconds", 0, 1)
	slackKnob          = knob("gossip_slack_seconds", 0, 10)
	troubleKnob        = knob("gossip_trouble_seconds", 0, 20)
	doubtKnob          = knob("gossip_doubt_seconds", 0, 100)
	backlogKnob        = knob("gossip_backlog_seconds", 0, 10)
	chokeKnob          = knob("gossip_choke_seconds", 0, 10)
	turnKnob           = knob("gossip_turn_seconds", 0, 10)
	gossipPullKnob     = knob("gossip_pull_wait_seconds", 0, 10)
	retainKnob         = knob("gossip_retain_seconds", 0, 100)
	exploreKnob        = knob("gossip_explore_seconds", 0, 100)
	seedKnob           = knob("gossip_seed_seconds", 0, 100)
	windowKnob         = knob("gossip_window_bytes", 0, 2*gossip.MaxUnackedBytes)
	strandsKnob        = knob("gossip_strands", 0, 2*gossip.MaxStrands)
	capacityKnob       = knob("gossip_uplink_bytes_per_second", 0, 1e10)
	fanoutKnob         = knob("gossip_fanout_slots", 0, 100)
	limitKnob          = knob("gossip_limit_slots", 0, 100)
	gainingKnob        = knob("gossip_gaining_pace", 0, 100)
	losingKnob         = knob("gossip_losing_pace", 0, 100)
	racingKnob         = knob("gossip_racing_pace", 0, 100)
	relayShareKnob     = knob("gossip_relay_slots", 0, 100)
	leafShareKnob      = knob("gossip_leaf_slots", 0, 100)
	weightKnob         = knob("gossip_weight", 0, 10000)
	nearKnob           = knob("gossip_near_neighbors", 0, membership.LeastPlaces+membership.PassingLinks)
	randomKnob         = knob("gossip_random_neighbors", 0, membership.LeastPlaces+membership.PassingLinks)
	mostKnob           = knob("gossip_most_neighbors", 0, membership.LeastPlaces+membership.PassingLinks)
	guestsKnob         = knob("gossip_most_guests", 0, 10000)
	spacingKnob        = knob("gossip_spacing_seconds", 0, 10)
	// The shares are the odds of a push to a child, of a push to any other
	// neighbor, of a price being drawn blindly, and of a neighbor counting as in another zone.
	pushKnob  = knob("gossip_push_share", 0, 1)
	floodKnob = knob("gossip_flood_share", 0, 1)
	blindKnob = knob("gossip_blind_share", 0, 1)
	farKnob   = knob("gossip_far_share", 0, 1)
)

// GossipPolicy is a gossip.Policy whose Set method forces settings at run time.
// The self-tuning policy underneath goes on measuring.
type GossipPolicy struct {
	*Panel
	gossip.Policy
	now time.Duration // as of the last Tune
}

// Gossip returns a policy that tunes itself wherever settings leave it free.
func Gossip(settings Settings, random *rand.Rand) *GossipPolicy {
	return &GossipPolicy{Panel: NewPanel(settings, random), Policy: spread.New()}
}

// happens draws by the odds that a knob is forced to.
func (g *GossipPolicy) happens(k Knob) (happens, forced bool) {
	odds, forced := g.Value(g.now, k)
	return forced && g.random.Float64() < odds, forced
}

// wait returns what a knob in seconds is forced to, or else tuned.
func (g *GossipPolicy) wait(k Knob, tuned time.Duration) time.Duration {
	if d, forced := g.Duration(g.now, k); forced {
		return d
	}
	return tuned
}

// count returns what a knob is forced to, in some unit, or else tuned.
func (g *GossipPolicy) count(k Knob, unit float64, tuned int) int {
	if n, forced := g.Value(g.now, k); forced {
		return int(n * unit)
	}
	return tuned
}

// Tune implements gossip.Policy.
func (g *GossipPolicy) Tune(v *gossip.View) gossip.Tuning {
	g.now = v.Now
	t := g.Policy.Tune(v)
	o := &t.Overlay
	_, floods := g.Value(v.Now, floodKnob)
	t.Flood = floods || g.Mode() == AllEager
	t.Beat, t.Margin = g.wait(gossipBeatKnob, t.Beat), g.wait(marginKnob, t.Margin)
	t.Slack, t.Patience, t.PullWait = g.wait(slackKnob, t.Slack), g.suspicion(gossipPatienceKnob, t.Patience), g.suspicion(gossipPullKnob, t.PullWait)
	t.Trouble = 2 * t.Slack
	if g.Mode() == Fixed { // to draw these too would change the run of every seed that has random settings
		t.Trouble, t.MostBacklog = g.wait(troubleKnob, t.Trouble), g.wait(backlogKnob, t.MostBacklog)
		t.Doubt, t.ChokeMemory = g.wait(doubtKnob, t.Doubt), g.wait(chokeKnob, t.ChokeMemory)
		t.Spacing, o.MostGuests = g.wait(spacingKnob, t.Spacing), g.count(guestsKnob, 1, o.MostGuests)
		t.RacingPace = g.count(racingKnob, 100, t.RacingPace)
		t.RelayShare, t.LeafShare = g.count(relayShareKnob, 100, t.RelayShare), g.count(leafShareKnob, 100, t.LeafShare)
	}
	t.StatusEvery = g.wait(statusKnob, t.StatusEvery)
	t.Turn, t.HistoryTurn = g.wait(turnKnob, t.Turn), g.wait(turnKnob, t.HistoryTurn)
	t.GainingPace, t.LosingPace = g.count(gainingKnob, 100, t.GainingPace), g.count(losingKnob, 100, t.LosingPace)
	t.Thrift = gossip.Thrift(g.count(thriftKnob, 1, int(t.Thrift)))
	t.Height = g.wait(heightKnob, t.Height)
	t.Review, t.Retain = g.wait(reviewKnob, t.Review), g.wait(retainKnob, t.Retain)
	t.Capacity, t.Share = g.count(capacityKnob, 1, t.Capacity), g.count(fanoutKnob, 100, t.Share)
	t.Most = g.count(limitKnob, 100, g.count(fanoutKnob, 100, t.Most))
	o.ExploreEvery, o.SeedEvery = g.wait(exploreKnob, o.ExploreEvery), g.wait(seedKnob, o.SeedEvery)
	o.Near, o.Most = g.count(nearKnob, 1, o.Near), g.count(mostKnob, 1, o.Most)
	o.Random, o.Standby = g.count(randomKnob, 1, o.Random), g.count(randomKnob, 1, o.Standby)
	return t
}

// Push implements gossip.Policy.
func (g *GossipPolicy) Push(v *gossip.View, to *gossip.Peer, need gossip.Need) bool {
	if mode := g.Mode(); mode == AllEager || mode == AllLazy {
		return mode == AllEager
	}
	knob := floodKnob
	if need.Subscribed {
		knob = pushKnob
	}
	push, forced := g.happens(knob)
	if window, sized := g.Value(v.Now, windowKnob); sized && need.Subscribed {
		return (push || !forced) && to.UnackedBytes < int(window)
	}
	return push || !forced && g.Policy.Push(v, to, need)
}

// Strands implements gossip.Policy. It forces only those of long links that have brought pieces.
func (g *GossipPolicy) Strands(v *gossip.View, from *gossip.Peer) int {
	tuned := g.Policy.Strands(v, from)
	if from.Width == nil {
		return tuned
	}
	return g.count(strandsKnob, 1, tuned)
}

// Price implements gossip.Policy.
func (g *GossipPolicy) Price(q gossip.Quote, weight int) time.Duration {
	if blind, _ := g.happens(blindKnob); blind {
		return time.Duration(g.random.Int64N(int64(2*SluggishPatience))) - SluggishPatience
	}
	return g.Policy.Price(q, weight)
}

// Far implements gossip.Policy.
func (g *GossipPolicy) Far(v *gossip.View, p *gossip.Peer) bool {
	far, forced := g.happens(farKnob)
	return far || !forced && g.Policy.Far(v, p)
}

// Weight implements gossip.Policy.
func (g *GossipPolicy) Weight(v *gossip.View, lane, descendants int) int {
	return g.count(weightKnob, 1, g.Policy.Weight(v, lane, descendants))
}

// Timeout implements gossip.Policy.
func (g *GossipPolicy) Timeout(v *gossip.View, p *gossip.Peer) time.Duration {
	return g.suspicion(gossipPatienceKnob, g.Policy.Timeout(v, p))
}

// suspicion is wait for a knob that the modes hair_trigger and sluggish force too.
func (g *GossipPolicy) suspicion(k Knob, tuned time.Duration) time.Duration {
	if d, forced := g.Suspicion(g.now, k); forced {
		return d
	}
	return tuned
}
