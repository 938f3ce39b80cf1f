package route

// Which cores a client stays connected to. A link costs its core memory and a ping a second, and saves the client
// a handshake when it moves. So a client has two links, and earns more by what it gets committed. A cluster's links
// are then bounded by its clients and its rate, and a cluster that slows down is asked for fewer.

import (
	"math"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// LeastLinks are the core in use and a standby. The standby also tells if the other is revoked.
	LeastLinks = 2
	// commandsPerLink a second earn another link, and half as many keep it.
	commandsPerLink = 8
	// rateMemory keeps a short burst from earning links.
	rateMemory = 2 * stream.DeliveryDeadline

	// mostUnanswered cores, dialed now or within failureMemory, are more than a cluster can do without.
	// So the cores are crowded or out of reach, and extra dials would only lengthen their queues.
	mostUnanswered = 4
	failureMemory  = 5 * stream.DeliveryDeadline
	// freeRefusals in a row let a client go on to the next core at once, since only its nearest may be full.
	freeRefusals = 2
	// leastGrace is the shortest wait for a link before another core is tried beside it.
	leastGrace = stream.DeliveryDeadline / 8
	// unknownDistance is that of a core which has not been reached.
	unknownDistance = time.Hour

	// The pause after a failure doubles from the first to the last. A core that is
	// down costs nobody much, but one that is full pays a handshake for each refusal.
	firstRedial     = stream.DeliveryDeadline / 100
	lastRedial      = stream.DeliveryDeadline / 4
	firstFullRedial = stream.DeliveryDeadline / 4
	lastFullRedial  = 8 * stream.DeliveryDeadline
)

// links is the state of that choice.
type links struct {
	// kept are connected, or being dialed. Of those, sound ones could take commands now.
	kept, sound Set

	// earned is how many links beyond the least the rate of answers has earned.
	earned   int
	rate     estimate.Rate
	answered uint64

	// short says that too few links are sound. A client that can wait dials no other before mendAt.
	short  bool
	mendAt time.Duration

	// refusals counts the cores that were full since one took the client in. No core is dialed before heldUntil.
	refusals  int
	heldUntil time.Duration

	// visited is kept for a short while after visitAt, to be measured.
	visited              Set
	visitAt, nextVisitAt time.Duration
}

// Probed implements Policy.
func (c *Chooser) Probed(now time.Duration, core int, took time.Duration, reached bool) {
	c.grow(core + 1)
	k := &c.cores[core]
	wait := time.Duration(0)
	if reached {
		// The probes of equally near cores get their time, or all clients would take the first in their list.
		k.probe, k.untried, wait = took, true, took/4+negligible
	}
	if k.failures == 0 {
		k.dialAt = now + wait
	}
}

// Full implements Policy.
func (c *Chooser) Full(now time.Duration, core int) {
	l, k := &c.links, &c.cores[core]
	l.refusals++
	k.dialAt = now + c.pause(k.failures, firstFullRedial, lastFullRedial)
	l.mendAt = max(l.mendAt, k.dialAt)
	if l.refusals > freeRefusals {
		l.heldUntil = now + c.pause(l.refusals-freeRefusals, firstFullRedial, lastFullRedial)
	}
}

// noteLoss backs off from a core, unless the client has hung up because it had links enough.
func (c *Chooser) noteLoss(now time.Duration, core int) {
	k := &c.cores[core]
	k.tried = c.links.kept.Has(core)
	if k.tried {
		k.failures++
		k.dialAt = now + c.pause(k.failures, firstRedial, lastRedial)
	}
	c.links.kept &^= 1 << core
}

// pause returns about how long to wait after some failures in a row.
func (c *Chooser) pause(failures int, first, last time.Duration) time.Duration {
	doublings := min(max(failures-1, 0), 8)
	return c.scatter(min(first<<doublings, last) * 2 / 3)
}

// chooseLinks decides Plan.Keep.
func (c *Chooser) chooseLinks(work Work) {
	l := &c.links
	want := c.wantedLinks(work)
	c.findSound()
	short := l.sound.Len() < want
	if short && !l.short {
		// The clients of a core that has died must not all dial while the others take over.
		l.mendAt = max(l.mendAt, c.now+time.Duration(c.random.Int64N(int64(stream.DeliveryDeadline))))
	}
	l.short = short
	if short {
		c.addLinks(want, work.Waiting && l.sound == 0)
	} else {
		c.shedLinks(want)
		c.visit()
	}
	if c.use != None && c.cores[c.use].connected {
		l.kept |= 1 << c.use
	}
	c.plan.Keep = l.kept
}

func (c *Chooser) wantedLinks(work Work) int {
	l := &c.links
	answered := work.Answered + work.AnsweredBytes/largeBytes // A large command counts as several.
	l.rate.Add(c.now, float64(answered-l.answered))
	l.answered = answered
	worth := l.rate.PerSecond(c.now) / commandsPerLink
	l.earned = min(max(l.earned, int(worth)), int(2*worth))
	want := LeastLinks + l.earned
	if work.Waiting { // Moves among the present links have been in vain.
		want += max(c.fruitless-1, 0)
	}
	return min(want, len(c.cores))
}

// pingEvery is the least time between the routine pings of a link. Most clients of a large cluster send
// seldom, and their pings would cost the cores more than their commands.
func (c *Chooser) pingEvery() time.Duration {
	if c.links.rate.PerSecond(c.now) < 1/lasting.Seconds() {
		return 4 * lasting
	}
	return lasting
}

// findSound finds the links that serve and answer. Two addresses of one core count once.
func (c *Chooser) findSound() {
	l := &c.links
	before := l.sound
	l.sound = 0
	for i := range l.kept.All {
		if c.cores[i].state == Serving && !c.unansweredFor(i, leastGrace) && !c.isSecondAddress(i) {
			l.sound |= 1 << i
		}
	}
	for i := range (before | l.sound).All {
		c.cores[i].hopeAt = c.now
	}
}

// isSecondAddress reports whether the link in use, or an earlier sound one, leads to the same core.
func (c *Chooser) isSecondAddress(core int) bool {
	name := c.cores[core].name
	if name == "" || core == c.use {
		return false
	}
	for i := range c.links.sound.All {
		if c.cores[i].name == name {
			return true
		}
	}
	return c.use != None && c.cores[c.use].name == name
}

// addLinks dials until the client has as many links as it wants, and one more if some of those give no hope.
// Only a client whose commands have nowhere to go dials further.
func (c *Chooser) addLinks(want int, stranded bool) {
	l := &c.links
	canWait := !stranded && want == LeastLinks && want < len(c.cores)
	if !c.reached(l.heldUntil) || canWait && !c.reached(l.mendAt) {
		return
	}
	if stranded {
		c.dialWithinReach()
	}
	if stranded && c.someRefuse() { // Commands are refused only when every core has had its say.
		want = len(c.cores)
	}
	if stranded && l.kept.Len() >= want && c.mayDialExtra(l.kept.Len()-want) {
		// Near cores fail together. So many include one that works, which one by one would take seconds to find.
		want = max(want, mostUnanswered)
	}
	for l.kept.Len() < want || (stranded || l.kept.Len() == want) && c.mayDialExtra(l.kept.Len()-want) {
		next := c.nextToDial()
		if next == None {
			return
		}
		c.dial(next)
	}
}

// dialWithinReach is for a client behind a firewall, which may reach only its receiver. Dials of addresses
// that have never answered must not keep it from that one.
func (c *Chooser) dialWithinReach() {
	var fit Set
	for i := range c.cores {
		k := &c.cores[i]
		switch {
		case k.reach() == unknownDistance:
		case c.links.kept.Has(i):
			return
		case c.reached(k.dialAt):
			fit |= 1 << i
		}
	}
	if c.links.kept != 0 && fit != 0 {
		c.dial(c.nearest(fit, (*core).reach))
	}
}

// mayDialExtra reports whether every link that is not sound has had its time to become so. Each extra link doubles that.
func (c *Chooser) mayDialExtra(extra int) bool {
	for i := range (c.links.kept &^ c.links.sound).All {
		k := &c.cores[i]
		grace := leastGrace << min(extra, maxDoublings)
		if k.reach() < unknownDistance {
			grace = max(grace, 6*k.reach()) // A dial and its first ping take four round trips.
		}
		if !c.reached(k.hopeAt + grace) {
			return false
		}
	}
	unanswered := 0
	for i := range c.cores {
		k := &c.cores[i]
		failedLately := k.failures > 0 && !c.reached(k.stateAt+failureMemory)
		if k.state == Down && (c.links.kept.Has(i) || failedLately) {
			unanswered++
		}
	}
	return unanswered < mostUnanswered
}

// nextToDial returns the best of the cores that have failed least often, if its time has come.
func (c *Chooser) nextToDial() int {
	var fit Set
	fewest := math.MaxInt
	for i := range c.cores {
		k := &c.cores[i]
		if c.links.kept.Has(i) || k.failures > fewest || k.failures > 0 && !c.reached(k.dialAt) {
			continue
		}
		if k.failures < fewest {
			fit, fewest = 0, k.failures
		}
		fit |= 1 << i
	}
	next := c.nearest(fit, (*core).reach)
	if next == None || !c.reached(c.cores[next].dialAt) {
		return None
	}
	return next
}

func (c *Chooser) dial(core int) {
	c.links.kept |= 1 << core
	c.cores[core].hopeAt, c.cores[core].untried = c.now, false
}

// shedLinks keeps the core in use and the nearest of the others.
func (c *Chooser) shedLinks(want int) {
	l := &c.links
	if l.visited != 0 && c.reached(l.visitAt+stream.DeliveryDeadline) {
		l.visited = 0
	}
	if l.kept.Len() == want {
		return
	}
	var keep Set
	if c.use != None {
		keep = l.sound & (1 << c.use)
	}
	for keep.Len() < want {
		others := l.sound &^ keep
		if settled := others &^ l.visited; settled != 0 {
			others = settled
		}
		keep |= 1 << c.nearest(others, (*core).reach)
	}
	l.kept &= keep | l.visited
}

// visit connects to a core beside those that the client keeps. So it finds a nearer one,
// returns to one that was down, and is not for ever at the mercy of the same two.
func (c *Chooser) visit() {
	l := &c.links
	if l.visited != 0 {
		return
	}
	next := c.nearerThanALink()
	if next == None && c.reached(l.nextVisitAt) {
		next, l.nextVisitAt = c.longestUnlinked(), c.now+c.scatter(forgiveness)
	}
	if next != None {
		c.dial(next)
		l.visited, l.visitAt = 1<<next, c.now
		c.reached(l.visitAt + stream.DeliveryDeadline)
	}
}

// nearerThanALink returns a core whose probe came too late for the choice of links, and would have changed it.
func (c *Chooser) nearerThanALink() int {
	var farthest time.Duration
	for i := range c.links.kept.All {
		farthest = max(farthest, c.cores[i].reach())
	}
	var fit Set
	for i := range c.cores {
		// A gain of less than leastPatience is not worth a handshake.
		if k := &c.cores[i]; k.untried && !c.links.kept.Has(i) && !near(farthest, k.probe+leastPatience, 1) {
			fit |= 1 << i
		}
	}
	return c.nearest(fit, (*core).reach)
}

func (c *Chooser) longestUnlinked() int {
	next := None
	for i := range c.cores {
		if !c.links.kept.Has(i) && (next == None || c.cores[i].overdueBefore(&c.cores[next])) {
			next = i
		}
	}
	return next
}
