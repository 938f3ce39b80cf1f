// Package agree is the self-tuning policy for agreement. Each core works from
// its own measurements and from the round trips that its peers publish.
//
// "The promise" is stream.DeliveryDeadline, the 2 s from commit to delivery. docs/tuning.md lists the
// controllers.
//
// The reasons are in journal/decisions: 0014, 0090 and 1030.
package agree

import (
	"cmp"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Numbers of samples.
const (
	fewSamples  = 64
	manySamples = 512
)

// Tuner implements paxos.Policy.
type Tuner struct {
	links  [record.MaxCores]link
	commit *estimate.Window
	trail  *estimate.Window
	sync   *estimate.Window
	wake   *estimate.Window
	// applied is the rate of this core's own batches, and foreign that of all
	// others, in bytes.
	applied, foreign estimate.Rate
	pacer            pacer

	// beat is the last plan's.
	beat      time.Duration
	rest      rest
	takeovers takeovers
	placement placement
	// loneSince is from when one core, and no other, has been absent.
	loneSince time.Duration
	votes     [record.MaxCores]voteWatch
	inlets    [record.MaxCores]inlet
	// sites has each core's, as seen from here, and site the others at this core's own.
	sites      [record.MaxCores]paxos.Set
	site       paxos.Set
	throttle   throttle
	catchUp    catchUp
	comeback   comeback
	refill     refill
	yield      yield
	lastPlan   paxos.Plan
	lastDetail detail
}

// New returns a Tuner that has measured nothing yet.
func New() *Tuner {
	t := &Tuner{
		commit: estimate.NewWindow(manySamples), trail: estimate.NewWindow(manySamples), sync: estimate.NewWindow(fewSamples),
		applied: estimate.Rate{Memory: stream.DeliveryDeadline}, foreign: estimate.Rate{Memory: stream.DeliveryDeadline}, beat: minBeat,
		wake: estimate.NewWindow(manySamples), yield: newYield(),
	}
	for c := range t.links {
		t.links[c] = link{
			roundTrips: estimate.NewWindow(fewSamples), gaps: estimate.NewWindow(fewSamples),
			beat: minBeat,
		}
	}
	return t
}

// Observe implements paxos.Policy.
func (t *Tuner) Observe(v *paxos.View, s paxos.Sample) {
	if s.Kind != paxos.Transit && s.Kind != paxos.StatusTransit {
		s.Time = min(s.Time, stream.DeliveryDeadline) // anything longer is an outage or a jump of the clock
	}
	switch s.Kind {
	case paxos.Transit:
		queue, ok := t.inlets[s.Peer].arrived(v, s)
		if s.InTurn && v.Me().Opinion.Parent.Has(s.Peer) {
			t.catchUp.progressAt, t.catchUp.midBlock = v.Now, true
		}
		if ok && !s.Batch && v.Me().Opinion.Parent.Has(s.Peer) {
			t.catchUp.arrived(v.Now, s, queue, t.links[s.Peer].roundTrips.Quantile(0))
		}
	case paxos.StatusTransit:
		l := &t.inlets[s.Peer]
		l.drops.add(v.Now, l.overEmpty(v, s), t.links[s.Peer].roundTrips.Quantile(0))
		l.checkClocks(v, s)
	case paxos.Gap:
		t.links[s.Peer].addGap(v.Now, max(s.Time-restOf(v, &v.Peers[s.Peer]), 0))
	case paxos.Pause:
		// What a core does while it starts, catches up or works off a takeover's backlog says nothing of how it leads.
		l, p := &t.links[s.Peer], &v.Peers[s.Peer]
		l.pauses.add(v.Now, s.Time-restOf(v, p)-2*l.beat)
		draining := v.BallotAt < v.Now-s.Time && v.Now < v.BallotAt+outage
		if p.Recovered && !p.Opinion.Late && !l.justBack(v.Now) && !draining {
			l.stalls.add(v.Now, l.stall(s.Time-restOf(v, p))-paceOf(&p.Status, l.beat))
		}
	case paxos.RoundTrip:
		t.links[s.Peer].addRoundTrip(v.Now, s.Time)
	case paxos.Commit:
		t.rest.busyAt = v.Now
		t.commit.Add(s.Time)
		t.throttle.committed(v.Now, s.Time, s.Bytes)
		t.applied.Add(v.Now, float64(s.Bytes))
	case paxos.Trail:
		t.rest.busyAt = v.Now
		t.trail.Add(s.Time)
		t.foreign.Add(v.Now, float64(s.Bytes))
	case paxos.Sync:
		t.sync.Add(s.Time)
	case paxos.Wake:
		t.wake.Add(s.Time)
	}
}

// Plan implements paxos.Policy.
func (t *Tuner) Plan(v *paxos.View) paxos.Plan {
	return t.PlanWith(v, func(tuned time.Duration) time.Duration { return tuned })
}

// Override returns the patience to use in place of a tuned one.
type Override func(tuned time.Duration) time.Duration

// PlanWith is Plan, with each patience passed through override.
func (t *Tuner) PlanWith(v *paxos.View, override Override) paxos.Plan {
	var plan paxos.Plan
	plan.Opinion.Fit = v.Me().Opinion.Fit
	hostWait := t.excuseHosts(v)
	t.judgeLinks(v, override, &plan.Opinion)
	for c := range v.Others().All() {
		if t.catchUp.cutOff {
			t.inlets[c].raise(v.Now, untriedPrice, 1)
		}
		plan.Opinion.Price[c], plan.Opinion.Delay[c] = t.inlets[c].price(v.Now), t.inlets[c].delay.read(v.Now)
		if v.Me().Leading {
			plan.Opinion.Lateness[c] = t.inlets[c].lateness(v.Now)
		}
	}
	ways := newWays(v, plan.Opinion)
	majorityTrip := min(ways.majorityTrip(v.Self), stream.DeliveryDeadline)
	t.beat = beatFor(majorityTrip)
	plan.Beat = paceOf(v.Me(), t.beat)
	t.noteTrips(v, ways)
	t.noteStalls(v, ways)

	t.findSites(v, ways)
	t.watchComeback(v, &plan.Opinion, ways)
	plan.Opinion.Fit = t.fit(v, majorityTrip)
	leader, _ := v.Leader()
	queue, _ := t.queueFrom(v, leader)
	t.lastDetail = detail{
		leader: leader, majorityTrip: majorityTrip, patience: override(t.Patience(leader)), sharing: ways.sharing.Has(v.Self),
		queue: queue, trailWait: t.trailWait(), bytesPerSecond: t.applied.PerSecond(v.Now), stalled: commitStalls * hostWait,
	}
	t.lastDetail.successorPatience = override(t.successorPatience(leader)) + excusedBySuccessor(v, &v.Peers[leader])
	plan.Expires = v.Peers[leader].HeardAt + t.lastDetail.successorPatience
	plan.Opinion.Successor = chooseSuccessor(v, ways)
	complaint := t.complaint(v, plan.Opinion, t.lastDetail)
	plan.Opinion.Complains = complaint != ""
	plan.Reason = t.placement.handOver(v, plan.Opinion, ways)
	if t.complaintsStand(v, plan.Opinion) {
		plan.Reason = cmp.Or(complaint, "a majority complains of the leader")
	}
	plan.Nominate = plan.Reason != ""
	plan.Benched, plan.Covered = t.setAside(v, ways)
	plan.Benched |= unready(v, ways)

	t.planCatchUp(v, &plan, ways)
	t.planRoutes(v, &plan, ways)
	t.pace(v, &plan, ways)
	streamRate := t.lastDetail.bytesPerSecond + t.foreign.PerSecond(v.Now)
	if !plan.Opinion.Late {
		t.catchUp.carried = v.Saving.OnWire(t.foreign.PerSecond(v.Now))
	}
	plan.HistoryRate, plan.WantBytes = t.yield.plan(v, ways, streamRate), t.refill.plan(v, ways, streamRate)
	t.spare(v, &plan.Opinion, ways, streamRate)
	// Until a majority is up to date, more batches and proposals would only compete
	// with their catching up.
	if !v.Quorum(ways.voters) || !v.Deciding() && foremost(v, ways.voters).Len() < v.Majority() {
		plan.OpenBytes, plan.FlightBytes = 0, 0
	}
	t.rest.plan(v, &plan, t.beat)
	t.lastPlan = plan
	return plan
}

func (t *Tuner) findSites(v *paxos.View, w *ways) {
	for c := range v.Others().All() {
		t.sites[c] = w.site(c, w.apart[v.Self][c])
	}
	t.site = w.site(v.Self, slices.Max(w.apart[v.Self][:])) & v.Others()
}

func (t *Tuner) planCatchUp(v *paxos.View, plan *paxos.Plan, w *ways) {
	var queue time.Duration
	for c := range v.Others().All() {
		_, longest := t.inlets[c].recent(v.Now)
		queue = max(queue, longest)
	}
	u, trip := &t.catchUp, slices.Max(plan.Opinion.RoundTrip[:])
	u.judge(v, trip, queue, t.refill.owed)
	// Prices are left out: they come of pushes, which have stopped.
	u.choose(v, w, func(c record.Core) time.Duration { return sourceCost(v, c) }, outage+2*(trip+queue))
	u.missed = !u.othersCarry(v) && v.Missed().Has(v.Self)
	plan.Pass, plan.Opinion.Ahead = u.votePastGap(v)
	u.hostWait = 0
	if !u.ahead { // or else commits need the link and the processors more
		u.hostWait = waitForHosts(v, w, t.wake)
	}
	plan.Opinion.Late, plan.Opinion.Parent, plan.WindowBytes = u.late, paxos.Only(u.parent)&v.Others(), u.window.Bytes()
	plan.FeedRate = t.feedRate(v)
}

func (t *Tuner) planRoutes(v *paxos.View, plan *paxos.Plan, w *ways) {
	plan.Tree = route(w, v.Self, takers(v, w), t.fanOut(v.Now))
	d := &t.lastDetail
	// A commit may lose a packet on the way to the leader, and one on the way from it.
	unqueued := min(w.cost(d.leader), stream.DeliveryDeadline) + 2*d.majorityTrip + 2*t.sync.Quantile(0.9)
	if t.comeback.cut && v.Now-t.catchUp.lateAt < backlogFor {
		t.throttle.cut()
	}
	thin := d.sharing || w.sharing != 0 && (w.voters&^w.sharing).Len() < v.Majority()
	// A link can be so full that it silences the cores behind it, and their prices with them. That is no sign of room.
	thin = thin || t.throttle.openBytes > 0 && !v.Quorum(w.voters)
	t.throttle.plan(thin, plan.Opinion.Late, unqueued, d.stalled, d.bytesPerSecond)
}

// least returns the core of a set that is not empty with the lowest cost.
func least(cores paxos.Set, cost func(record.Core) time.Duration) record.Core {
	var best record.Core
	lowest := time.Duration(-1)
	for c := range cores.All() {
		if d := cost(c); lowest < 0 || d < lowest {
			best, lowest = c, d
		}
	}
	return best
}

// detail is what the last plan was made from.
type detail struct {
	leader            record.Core
	majorityTrip      time.Duration
	patience          time.Duration
	successorPatience time.Duration
	queue             time.Duration // on the link from the leader
	trailWait         time.Duration
	stalled           time.Duration // what a commit may wait for processors
	bytesPerSecond    float64
	// sharing says that a long link into this site has a price.
	sharing bool
}

// Readings implements paxos.Policy.
func (t *Tuner) Readings() []estimate.Reading {
	plan, d := t.lastPlan, t.lastDetail
	seconds := func(name string, value time.Duration, basis string, measured time.Duration) estimate.Reading {
		return estimate.Reading{Name: name + "_seconds", Value: value.Seconds(), Basis: basis + "_seconds", BasisValue: measured.Seconds()}
	}
	trail := t.trail.Quantile(0.9)
	return []estimate.Reading{
		seconds("leader_patience", d.successorPatience, "stall_to_expect", t.stallToExpect(d.leader)),
		seconds("core_beat", plan.Beat, "majority_round_trip", d.majorityTrip),
		seconds("takeover_allowance", t.allowance(d), "sync_p90", t.sync.Quantile(0.9)),
		seconds("long_absence", t.longAbsence(), "majority_round_trip", d.majorityTrip),
		seconds("batch_every", plan.BatchEvery, "sync_p50", t.sync.Quantile(0.5)),
		seconds("seal_every", plan.SealEvery, "receivers_host_delay", t.pacer.fleet.HostDelay),
		{Name: "part_bytes", Value: float64(plan.Grain.PartBytes()), Basis: "receivers_uplink_bytes_per_second", BasisValue: float64(t.pacer.fleet.Uplink)},
		seconds("batch_pull_wait", d.trailWait, "batch_trail_p90", trail),
		seconds("link_price", slices.Max(plan.Opinion.Price[:]), "leader_link_queue", d.queue),
		{Name: "history_bytes_per_second", Value: plan.HistoryRate, Basis: "uplink_delay_seconds", BasisValue: t.yield.delay.Seconds()},
		{Name: "open_bytes", Value: float64(plan.OpenBytes), Basis: "own_bytes_per_second", BasisValue: d.bytesPerSecond},
	}
}
