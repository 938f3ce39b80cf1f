package agree

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// Beats come four times in a round trip to a majority, which is what a
	// takeover costs anyway, within these shares of the promise.
	beatsPerTrip     = 4
	minBeat, maxBeat = stream.DeliveryDeadline / 200, stream.DeliveryDeadline / 20
	// A core is suspected after this many times the longest of: its beat, the usual
	// longest gap on its link, and its longest recent pause.
	patienceGaps = 3
	// A lost packet takes a round trip to make up for, so patience is at least this
	// many times the round trip to a majority.
	patienceTrips = 1.25
	// Routes go round a core that stalls for longer than this share of the promise, and two beats.
	mostForPauses = stream.DeliveryDeadline * 3 / 100
	// The leader beats so many times as often as the others, so that its silence shows soon.
	leaderBeats = 2
	// Its successor waits for at least successorTrips of the leader's round trip to a majority, which covers
	// the stalls that are too rare to have been seen. It also waits for the link's usual gap and as
	// long again, but adds no more than a beat or gapMargin.
	successorTrips, gapMargin = 0.75, stream.DeliveryDeadline / 200
	// leastTakeover is what a takeover is charged however near the cores are. It has several
	// steps, on hosts that may stall too.
	leastTakeover = stream.DeliveryDeadline / 100
	// Others are asked to pass a core's statuses on after so many beats at least.
	deafBeats = 2.5
	// gapSpan is the share of the promise over which the longest gap makes one
	// sample. An outage, however long, is then one sample among many.
	gapSpan = stream.DeliveryDeadline / 8
	// tripSpan spaces round-trip samples, so that they cover half the promise
	// whatever the traffic.
	tripSpan = stream.DeliveryDeadline / 2 / fewSamples
	// A link that is silent for this share of the promise is down, not slow: a command
	// crosses up to four links, and could not wait that long on each.
	outage = stream.DeliveryDeadline / 4
)

// link holds the measurements of the direct link from one core.
type link struct {
	roundTrips, gaps *estimate.Window
	tripAt           time.Duration
	// longestGap is the longest since spanAt.
	longestGap, spanAt time.Duration
	lastGap            time.Duration
	// backAt is the end of the last outage, or else when the core was first heard.
	backAt     time.Duration
	stalls     stalls
	pauses     pauses
	gone, deaf silence
	// majorityTrip and beat are that core's, as of its status at notedAt.
	majorityTrip, beat, notedAt time.Duration
}

// silence is a verdict that only a sign of life lifts. Giving a core up moves the
// nearest majority and with it the patience, which must not take the verdict back.
type silence struct {
	tooLong bool
	since   time.Duration
}

func (s *silence) judge(now, heardAt, patience time.Duration) bool {
	s.tooLong, s.since = now-heardAt > patience || s.tooLong && s.since == heardAt, heardAt
	return s.tooLong
}

func (l *link) justBack(now time.Duration) bool { return now-l.backAt < outage }

func (l *link) addRoundTrip(now, trip time.Duration) {
	if now-l.tripAt >= tripSpan || l.roundTrips.Len() == 0 {
		l.roundTrips.Add(trip)
		l.tripAt = now
	}
}

func (l *link) addGap(now, gap time.Duration) {
	if l.longestGap, l.lastGap = max(l.longestGap, gap), gap; gap >= outage {
		l.backAt = now
	}
	if now-l.spanAt >= gapSpan {
		l.gaps.Add(min(l.longestGap, outage))
		l.longestGap, l.spanAt = 0, now
	}
}

// usualGap is the longest gap in three of four spans. A link that stalls now and
// then earns no patience by it: other cores pass the statuses on meanwhile, and
// one core's suspicion binds nobody.
func (l *link) usualGap() time.Duration { return l.gaps.Quantile(0.75) }

// Patience returns the silence after which a core counts as gone.
func (t *Tuner) Patience(c record.Core) time.Duration {
	l := &t.links[c]
	return max(t.linkPatience(l), min(patienceGaps*(l.beat+l.stalls.longest(1)), mostForPauses+2*t.beat))
}

// successorPatience returns the silence of a leader after which its successor complains. As a rule that is
// well before the leader counts as gone, since it need not allow for lost packets: one
// that stalls the successor's link leaves the others' alone, and they will not join in.
func (t *Tuner) successorPatience(leader record.Core) time.Duration {
	l := &t.links[leader]
	beat, trip := l.beat/leaderBeats, min(l.majorityTrip, beatsPerTrip*maxBeat)
	gap := max(beat, l.usualGap())
	least := max(gap+max(beat, min(gap, gapMargin)), time.Duration(successorTrips*float64(trip)))
	takeover := max(trip+2*t.sync.Quantile(0.9), leastTakeover)
	best := func(s *stalls) time.Duration { return s.bestPatience(least, beat, takeover) }
	return max(best(&l.stalls), t.common(best))
}

// paceOf returns the time between the statuses of a core that has nothing new to say.
func paceOf(s *paxos.Status, beat time.Duration) time.Duration {
	if s.Leading {
		return beat / leaderBeats
	}
	return beat
}

func (t *Tuner) linkPatience(l *link) time.Duration {
	trip := min(t.lastDetail.majorityTrip, beatsPerTrip*maxBeat)
	return max(time.Duration(patienceTrips*float64(trip)), patienceGaps*max(l.beat, l.usualGap()))
}

func beatFor(majorityTrip time.Duration) time.Duration {
	return min(max(majorityTrip/beatsPerTrip, minBeat), maxBeat)
}

// noteTrips works out each core's distance from a majority when it has been heard. During
// a silence its links seem to go down one by one, which must not add to the patience.
func (t *Tuner) noteTrips(v *paxos.View, w *ways) {
	for c := range w.alive.All() {
		if l, heardAt := &t.links[c], v.Peers[c].HeardAt; heardAt != l.notedAt || c == v.Self {
			l.majorityTrip, l.notedAt = w.majorityTrip(c), heardAt
			l.beat = beatFor(l.majorityTrip)
		}
	}
}

// judgeLinks calls a link deaf well within the patience, so that other cores
// start to pass statuses on before their sender is given up.
func (t *Tuner) judgeLinks(v *paxos.View, override Override, o *paxos.Opinion) {
	for c := range v.Others().All() {
		p, l, limit := &v.Peers[c], &t.links[c], override(t.Patience(c))
		if p.Run == 0 {
			l.backAt = v.Now
		}
		if l.gone.judge(v.Now, p.HeardAt, limit+excused(v, p)) || p.Run == 0 {
			o.Gone |= paxos.Only(c)
		}
		// Asking for help is no suspicion, so no forced patience applies to it.
		deafAfter := max(time.Duration(deafBeats*float64(l.beat)), t.linkPatience(l)/2)
		if l.deaf.judge(v.Now, p.DirectAt, deafAfter+excused(v, p)) || p.Run == 0 {
			o.Deaf |= paxos.Only(c)
		}
		o.RoundTrip[c] = l.roundTrips.Quantile(0.5)
	}
}

// takeovers counts the ballots that have failed in a row.
type takeovers struct {
	ballot record.Ballot
	failed int
	// workedAt is when the ballot was last seen to work with no complaint due.
	workedAt time.Duration
	// heardAt is when its owner was last seen to hear a quorum, or this core heard none itself.
	heardAt time.Duration
	// backedAt is when a majority was last seen not to complain.
	backedAt time.Duration
}

// allowance is how long a ballot may take to win, or to get work decided: the
// patience plus a few round trips, queues and syncs, doubled for each ballot that failed.
// The doubling ends at twice the promise, or a run of failed ballots would leave a
// candidate that cannot win in place for half a minute.
func (t *Tuner) allowance(d detail) time.Duration {
	const trips, syncs, mostDoublings = 3, 4, 8
	once := max(d.patience, d.successorPatience) + t.beat + trips*(d.majorityTrip+d.queue) + syncs*t.sync.Quantile(0.9)
	return min(once<<min(t.takeovers.failed, mostDoublings), max(4*once, 2*stream.DeliveryDeadline))
}

// complaint returns why the current ballot should end, if it should.
func (t *Tuner) complaint(v *paxos.View, o paxos.Opinion, d detail) paxos.Reason {
	ballot, k := v.Me().Ballot, &t.takeovers
	owner, won := v.Leader()
	if ballot != k.ballot {
		if ballot.Round > k.ballot.Round && k.workedAt == 0 {
			k.failed++
		}
		k.ballot, k.workedAt = ballot, 0
	}
	if v.Quorum(v.All&^opinionOf(v, &o, owner).Gone) || !v.Quorum(v.All&^o.Gone) {
		k.heardAt = v.Now
	}
	allowance := t.allowance(d)
	overdue := owner != v.Self && v.Now-v.Peers[owner].HeardAt >= d.successorPatience
	switch p := &v.Peers[owner]; {
	case !v.Me().Recovered:
		return ""
	case p.Run != ballot.Run || !p.Recovered:
		return "no running core owns the ballot"
	case overdue && (o.Gone.Has(owner) || won && (o.Successor == v.Self || complains(v, o.Successor))):
		return "the leader is silent"
	case !won && v.Now-v.BallotAt > allowance:
		return "the last core to be asked has not taken over"
	case !won:
		return ""
	case v.BlockedFor > allowance:
		return "the leader gets nothing decided"
	case v.Now-max(k.heardAt, v.BallotAt) > allowance+outage:
		return "the leader hears no majority" // nothing is blocked in an idle stream, but its time stands still
	}
	// Back-off comes down one step for each allowance in which the ballot works.
	if v.Now-max(k.workedAt, v.BallotAt) > allowance {
		k.workedAt, k.failed = v.Now, max(k.failed-1, 0)
	}
	return ""
}

// complaintsStand reports whether it is time to end the ballot. A lost packet can both cause a
// complaint and hold up the word that takes it back, so a core may count a majority that never was.
// It therefore waits for an allowance if it is behind, if the successor is there and content with the leader,
// or if a comeback may have filled the lines between the leader and all who complain.
func (t *Tuner) complaintsStand(v *paxos.View, o paxos.Opinion) bool {
	unhappy := complainers(v, o)
	if unhappy.Len() < v.Majority() {
		t.takeovers.backedAt = v.Now
		return false
	}
	owner, won := v.Leader()
	successor := v.Peers[owner].Opinion.Successor
	content := successor != owner && v.Voters().Has(successor) && !opinionOf(v, &o, successor).Complains
	nextDoor := unhappy.Where(func(c record.Core) bool {
		trip := opinionOf(v, &o, c).RoundTrip[owner]
		return 0 < trip && trip <= negligible
	})
	silentBefore := t.comeback.since-v.Peers[owner].HeardAt > t.lastDetail.patience
	flooded := t.comeback.underWay(v.Now) && nextDoor == 0 && !silentBefore
	doubtful := won && (content || v.Me().Opinion.Late || flooded)
	wait := t.allowance(t.lastDetail)
	if v.Missed() != 0 { // Several cores are silent, and the late ones can vote only under a leader.
		wait = min(wait, standsFor)
	}
	return !doubtful || v.Now-t.takeovers.backedAt > wait
}

// complainers returns the cores that are still heard, and want the current ballot to end.
func complainers(v *paxos.View, o paxos.Opinion) paxos.Set {
	cores := (v.Others() &^ o.Gone).Where(func(c record.Core) bool { return complains(v, c) })
	if o.Complains {
		cores |= paxos.Only(v.Self)
	}
	return cores
}

// complains reports whether another core has said that the current ballot should end.
func complains(v *paxos.View, c record.Core) bool {
	p := &v.Peers[c]
	return p.Recovered && p.Opinion.Complains && p.Ballot == v.Me().Ballot
}
