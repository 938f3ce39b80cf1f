package route

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/stream"
)

// Counts.
const (
	maxDoublings     = 4
	commitSamples    = 64
	roundTripSamples = 8
	// firstPings go back to back, so that a new client soon knows its distances.
	firstPings = 3
)

// Chooser is the self-tuning Policy. It sends to the nearest core that serves,
// and leaves that core on evidence that another would do better:
//
//   - silent: it leaves a ping unanswered while another core answers a later one;
//   - stuck: the cluster goes on committing, but not this client's commands, or
//     those only slowly.
//
// When every core is slow there is no such evidence, so a takeover or an
// overload sets off no resends. A blind resend, with backoff, covers the rest.
type Chooser struct {
	cores   []core
	random  *rand.Rand
	commits *estimate.Window
	uplink  uplink
	links   links
	// oneAddress says that the client was given only the first address.
	oneAddress bool

	use        int
	movedAt    time.Duration
	answeredAt time.Duration
	sampledAt  time.Duration
	// since is that of the oldest work, and timelyAt when it was last not late.
	since, timelyAt time.Duration
	// wokeAt is when the client last came out of a stall of its own.
	wokeAt time.Duration
	// resumedAt is the same for a stall that could pass for a dead link. On a busy machine every timer is a little late.
	resumedAt time.Duration
	// fruitless counts moves since a command was last answered at its first
	// attempt. Each doubles every wait.
	fruitless int
	// doubtAt is when the others were last pinged because of a silence, and
	// witnessAt, if later, when the first of those pings was answered.
	doubtAt, witnessAt time.Duration
	// redialedAt is when a connection was last given up because all were silent.
	redialedAt time.Duration
	// calmAt is the earliest time for the next voluntary move under load.
	calmAt time.Duration

	// The plan being made, and its time.
	plan Plan
	now  time.Duration
}

// NewChooser returns a Chooser among so many cores. Its time starts at zero.
func NewChooser(cores int, random *rand.Rand) *Chooser {
	c := &Chooser{random: random, commits: estimate.NewWindow(commitSamples), use: None, oneAddress: cores == 1}
	c.uplink.transfer = leastTransfer
	c.links = links{rate: estimate.Rate{Memory: rateMemory}, short: true, nextVisitAt: c.scatter(forgiveness)}
	c.grow(cores)
	return c
}

// grow makes room for cores that the client has learned of.
func (c *Chooser) grow(cores int) {
	for len(c.cores) < cores {
		c.cores = append(c.cores, newCore(c.random.Uint64()))
	}
}

// Connected implements Policy.
func (c *Chooser) Connected(now time.Duration, core int) {
	c.grow(core + 1)
	k := &c.cores[core]
	k.connected, k.connectedAt, k.nextPingAt = true, now, now
}

// Lost implements Policy.
func (c *Chooser) Lost(now time.Duration, core int) {
	c.grow(core + 1)
	k := &c.cores[core]
	k.connected, k.pinging, k.holding, k.flowing, k.name = false, false, false, false, ""
	k.state, k.stateAt, k.dropped, k.receiving = Down, now, false, false
	c.noteLoss(now, core)
}

// Heard implements Policy.
func (c *Chooser) Heard(now time.Duration, core int, report Report) {
	k := &c.cores[core]
	if k.state == Down {
		c.links.refusals = 0
	}
	k.name, k.failures = report.Name, 0
	k.backlogged = report.Backlog >= c.slack()
	if k.tried && (report.State != k.state || k.backlogged || c.silent(k, now)) {
		k.trustAt = max(k.trustAt, now+c.scatter(lasting))
	}
	if report.State != k.state {
		k.state, k.stateAt = report.State, now
	}
	if report.Pong && k.pinging {
		c.pong(now, core, k.holding || report.Holding)
	}
	if k.receiving = report.Receiving; k.receiving && !report.Pong && !c.blamesUplink() {
		return
	}
	k.tried, k.heardAt, k.holding = true, now, report.Holding
	if k.receiving && core == c.use {
		c.uplink.stillSending(now - max(c.since, c.movedAt))
	}
	k.noteIndex(now, report.LastIndex, c.since, c.usual()/2)
}

// blamesUplink reports whether the oldest work has been moved, and moves have been in vain more than once.
func (c *Chooser) blamesUplink() bool { return c.since < c.movedAt && c.fruitless > 1 }

// pong ends a ping. One that was held says nothing of the way to its core.
func (c *Chooser) pong(now time.Duration, core int, held bool) {
	k := &c.cores[core]
	k.pinging = false
	if core != c.use && k.pingAt >= c.doubtAt && c.witnessAt <= c.doubtAt {
		c.witnessAt = now
	}
	if k.pingAt < k.nextPingAt {
		return
	}
	if !held {
		k.distances.Add(now - k.pingAt)
	}
	if k.nextPingAt = now; held || k.distances.Len() >= firstPings {
		k.nextPingAt += c.scatter(c.pingEvery())
	}
}

// Answered implements Policy.
func (c *Chooser) Answered(now, since time.Duration) {
	c.answeredAt = now
	if c.use == None || !c.cores[c.use].receiving { // or else its word holds for the next command too
		c.uplink.extended = 0
	}
	resent := since < c.movedAt
	if !resent {
		c.fruitless = 0
		c.uplink.answered(now - since)
	}
	// With four samples to a usual wait at most, the window spans 16 of those
	// however busy the client is, and a core that slows down is not learned as usual.
	if c.commits.Len() == 0 || !resent && now-c.sampledAt >= c.usual()/4 {
		c.commits.Add(now - max(since, c.movedAt))
		c.sampledAt = now
	}
}

// Plan implements Policy.
func (c *Chooser) Plan(now time.Duration, work Work) Plan {
	if now > c.plan.Wake+c.slack() {
		c.wokeAt = now
	}
	if now > c.plan.Wake+leastGrace/2 {
		c.resumedAt = now
	}
	c.now, c.since, c.plan = now, work.Since, Plan{Wake: now + lasting}
	c.uplink.bytes = work.Bytes
	c.keepInTouch()
	c.redialIfAllSilent()
	c.redialIfAway(work)
	if c.use == None || c.cores[c.use].state != Serving {
		c.replace()
	}
	if c.use != None && c.cores[c.use].state == Serving {
		c.watch(work)
	}
	c.plan.Use = c.use
	c.chooseLinks(work)
	// Gathering adds at most a 16th to a commit. A pause far below the
	// negligible cannot be timed, and would save little.
	if linger := min(c.commits.Quantile(0.5)/16, negligible/2); linger >= negligible/16 {
		c.plan.Linger = linger
	}
	return c.plan
}

// keepInTouch measures every link now and then, and drops dead connections. So it does with one on which
// an upload that was given up still takes the line.
func (c *Chooser) keepInTouch() {
	for i := range c.cores {
		c.pingFrom(i, c.cores[i].nextPingAt)
		if c.unansweredFor(i, stream.DeliveryDeadline) || c.cores[i].receiving && i != c.use && c.use != None {
			c.drop(i)
		}
	}
}

// unansweredFor reports whether a core has owed a pong for some time, and for longer than its link explains.
func (c *Chooser) unansweredFor(core int, least time.Duration) bool {
	k := &c.cores[core]
	patience := c.patience(k)
	if core == c.use {
		patience = max(patience, c.uplink.allowance())
	}
	return k.pinging && c.reached(max(k.quietSince(), c.resumedAt)+max(least, 2*patience))
}

func (c *Chooser) drop(core int) {
	if core == c.use && !c.cores[core].dropped {
		c.uplink.gaveUp()
	}
	c.plan.Drop |= 1 << core
	c.cores[core].dropped = true
}

// redialIfAllSilent tries one new connection, once in each silence of all cores: a firewall may have forgotten
// the old ones. It gives up an idle connection for that if there is one, since the cores may only be stalled.
func (c *Chooser) redialIfAllSilent() {
	if c.use == None || c.redialedAt > c.cores[c.use].quietSince() || !c.unansweredFor(c.use, stream.DeliveryDeadline/2) {
		return
	}
	pick := c.use
	for i := range c.cores {
		k := &c.cores[i]
		if k.connected && !c.silent(k, c.now) {
			return
		}
		if i != c.use && k.state == Serving && (pick == c.use || k.distance() < c.cores[pick].distance()) {
			pick = i
		}
	}
	c.redialedAt = c.now
	c.drop(pick)
}

// redialIfAway connects anew to a client's only address while its core is away and gets nothing committed.
// The address may be a load balancer's, or a name of all cores, so that a new connection leads to another.
func (c *Chooser) redialIfAway(work Work) {
	k := &c.cores[0]
	since := k.stateAt
	if work.Waiting { // The core may have been slow to notice.
		since = min(since, work.Since)
	}
	if c.oneAddress && k.state == Away && c.reached(max(since, k.connectedAt, c.answeredAt)+stream.DeliveryDeadline/2) {
		c.plan.Drop |= 1
	}
}

// replace looks for a core, because the one in use does not serve.
func (c *Chooser) replace() {
	next := c.standby()
	away := c.use != None && c.cores[c.use].state == Away
	switch {
	case next != None:
		// When all were away, they come back together: give this one its chance,
		// or every client would run to the first.
		back := c.cores[next].stateAt
		if !away || back <= c.cores[c.use].stateAt || c.reached(back+max(c.usual(), leastPatience)) {
			c.leaveFor(next)
		}
	case c.refused():
		c.use, c.plan.Refuse = None, true
	case !away:
		c.use = None
	}
}

// refused reports whether some core refuses, and the others had their say.
func (c *Chooser) refused() bool {
	if !c.someRefuse() {
		return false
	}
	for i := range c.cores {
		k := &c.cores[i]
		if !k.tried && (!c.links.kept.Has(i) || !c.reached(k.hopeAt+stream.DeliveryDeadline)) {
			return false
		}
	}
	return true
}

func (c *Chooser) someRefuse() bool {
	return slices.ContainsFunc(c.cores, func(k core) bool { return k.state == Refusing })
}

// watch judges the core in use.
func (c *Chooser) watch(work Work) {
	late := work.Waiting && c.reached(c.lateAt(work))
	if late {
		c.inquire(c.use, c.lateAt(work))
	} else {
		c.timelyAt = c.now
	}
	if next := c.witness(); next != None {
		c.uplink.gaveUp()
		c.leaveFor(next)
	} else if late {
		c.hedge(c.lateAt(work), max(work.Since, c.movedAt)+c.uplink.allowance())
	} else {
		c.drift(work)
	}
	if work.Waiting {
		c.reached(c.lateAt(work)) // a move starts the wait anew
	}
}

// lateAt is when the next answer will be a quarter later than usual.
func (c *Chooser) lateAt(work Work) time.Duration {
	sent := max(work.Since, c.movedAt, c.cores[c.use].stateAt)
	return max(sent+c.usual(), c.wokeAt) + c.slack()
}

// inquire keeps pinging a core while answers are late, ever less often: the
// pause is a quarter of the lateness.
func (c *Chooser) inquire(core int, lateAt time.Duration) {
	heardAt := c.cores[core].heardAt
	c.pingFrom(core, heardAt+max(c.slack(), (heardAt-lateAt)/4))
}

// witness returns a core that answered while the one in use stayed silent.
// Half the patience passes before the others are asked and half after, and a
// quarter after their answer, so that no stall of the client's own can look
// like a core's silence.
func (c *Chooser) witness() int {
	mine := &c.cores[c.use]
	patience := max(c.patience(mine)<<c.fruitless, c.uplink.allowance()) // the ping travels behind the commands
	if !mine.pinging || !c.reached(mine.quietSince()+patience/2) {
		return None
	}
	if c.doubtAt <= mine.quietSince() {
		c.doubtAt = c.now
		for i := range c.cores {
			c.pingFrom(i, c.now)
		}
	}
	if c.witnessAt <= c.doubtAt || !c.reached(max(c.doubtAt+patience/2, c.witnessAt+patience/4)) {
		return None
	}
	return c.best(func(i int, k *core) bool { return i != c.use && k.heardAt > c.doubtAt })
}

// hedge sends late commands elsewhere once the cluster has been committing for
// two usual waits while they fell further behind, or blindly after four without
// any answer. It never moves to a core with a backlog: that is overload, and a
// resend would add to it. Nor does it move before the oldest command can have arrived.
func (c *Chooser) hedge(lateAt, arrivedAt time.Duration) {
	mine, next := &c.cores[c.use], c.standby()
	blindAt := max(lateAt, c.answeredAt) + max(4*c.usual(), longPatience)<<c.fruitless
	if next == None {
		if !mine.backlogged && c.reached(max(blindAt, arrivedAt)) {
			c.plan.Resend = true
			c.uplink.gaveUp()
			c.leaveFor(c.use)
		}
		return
	}
	other := &c.cores[next]
	passed := c.passedOver(mine) || c.passedOver(other)
	if passed || c.reached(c.answeredAt+c.slack()) {
		c.inquire(next, lateAt)
	}
	if (passed || c.reached(blindAt)) && other.heardAt > lateAt && !other.backlogged && c.reached(arrivedAt) {
		c.uplink.gaveUp()
		c.leaveFor(next)
	}
}

// passedOver reports whether a core has seen commits flow for long enough while
// this client's commands were answered at less than half the pace of their coming.
func (c *Chooser) passedOver(k *core) bool {
	flow := k.flowTo - k.flowFrom
	k.flowing = k.flowing && k.flowFrom >= c.timelyAt && c.since-k.flowSince <= flow/2
	return k.flowing && flow >= max(2*c.usual(), 5*leastPatience)<<c.fruitless
}

// drift moves to a core that is clearly nearer, or back home. With work in flight
// that costs a resend, so it happens seldom, and not during a backlog.
func (c *Chooser) drift(work Work) {
	mine := &c.cores[c.use]
	if work.Waiting && (c.now < c.calmAt || c.commits.Len() == 0 || mine.backlogged || mine.holding) {
		return
	}
	next := c.best(func(i int, k *core) bool {
		return i == c.use || c.now >= k.trustAt && !k.pinging && k.distances.Len() >= firstPings
	})
	if next == None || next == c.use {
		return
	}
	if k := &c.cores[next]; k.rank > mine.rank || !near(mine.distance(), k.distance(), 2) {
		c.use, c.movedAt, c.calmAt = next, c.now, c.now+c.scatter(lasting)
	}
}

// leaveFor moves away from a core that failed, and shuns it for a time that
// doubles with each offence.
func (c *Chooser) leaveFor(next int) {
	if c.use != None {
		k := &c.cores[c.use]
		if c.now-k.offenceAt > forgiveness {
			k.offences = 0
		}
		k.trustAt = c.now + c.scatter(lasting<<k.offences)
		k.offences, k.offenceAt = min(k.offences+1, maxDoublings), c.now
		c.fruitless, c.calmAt = min(c.fruitless+1, maxDoublings), c.now+c.scatter(lasting)
	}
	c.use, c.movedAt, c.timelyAt, c.uplink.extended = next, c.now, c.now, 0
}

// standby returns the best core other than the one in use, shunned ones last.
func (c *Chooser) standby() int {
	if next := c.best(func(i int, k *core) bool { return i != c.use && c.now >= k.trustAt }); next != None {
		return next
	}
	return c.best(func(i int, _ *core) bool { return i != c.use })
}

// best returns the highest-ranked of the nearest cores that serve and are allowed.
func (c *Chooser) best(allowed func(int, *core) bool) int {
	var fit Set
	for i := range c.cores {
		if k := &c.cores[i]; k.state == Serving && !c.silent(k, c.now) && allowed(i, k) {
			fit |= 1 << i
		}
	}
	return c.nearest(fit, (*core).distance)
}

// nearest returns the highest-ranked of the nearest cores in a set, or None.
func (c *Chooser) nearest(among Set, distance func(*core) time.Duration) int {
	least := time.Duration(math.MaxInt64)
	for i := range among.All {
		least = min(least, distance(&c.cores[i]))
	}
	best := None
	for i := range among.All {
		if k := &c.cores[i]; near(distance(k), least, 1) && (best == None || k.rank > c.cores[best].rank) {
			best = i
		}
	}
	return best
}

// pingFrom pings a core once a time is reached, unless a ping is outstanding.
func (c *Chooser) pingFrom(core int, at time.Duration) {
	if k := &c.cores[core]; k.connected && !k.pinging && c.reached(at) {
		k.pinging, k.pingAt = true, c.now
		c.plan.Ping |= 1 << core
	}
}

// reached reports whether a time has come, and otherwise asks to wake then.
func (c *Chooser) reached(at time.Duration) bool {
	if at > c.now {
		c.plan.Wake = min(c.plan.Wake, at)
	}
	return at <= c.now
}

// scatter returns from one to two times d, so that clients do not act together.
func (c *Chooser) scatter(d time.Duration) time.Duration {
	return d + time.Duration(c.random.Int64N(int64(d)))
}
