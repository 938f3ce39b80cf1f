package agree

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// standsFor is the longest queue that a command can meet several times within the promise.
	standsFor = stream.DeliveryDeadline / 16
	// leastPrice is the shortest queue that has a price. Jitter and busy processors make shorter ones.
	leastPrice, mostPrice = stream.DeliveryDeadline / 200, outage
	// untriedPrice is that of every link into a core that has been cut off, or has just started.
	// The backlog that follows then crosses once, and spare copies come back one by one.
	untriedPrice = 2 * leastPrice
	// A price falls to nothing in priceMemory times itself, and in longestPrice at most. That is
	// for a link that has had a queue for an outage's time of late. A burst is forgotten sooner.
	priceMemory, longestPrice = 256, 16 * stream.DeliveryDeadline
	// A delay that lasts this long is taken for a longer route. A cursor keeps a queue of
	// its own making for as long as it runs.
	routeMemory, cursorMemory = stream.DeliveryDeadline / 2, 30 * stream.DeliveryDeadline
)

// inlet is the link from one core, as its payloads show it. Its standing queue is the
// only sign of congestion that agreement goes by.
//
// A link that is spared shows no queue, so only loading it again tells whether it has
// room. Its price is therefore the longest queue of late, up to mostPrice, and falls
// slowly. That settles because a try that makes a queue is not repeated for far longer.
type inlet struct {
	// run is the sender's, whose clock the transits go by.
	run       record.Run
	queue     flow.Queue
	meanBytes int
	// delay is that of batches of any size, above leastOfBatches, which quickest finds.
	delay          meanDelay
	quickest       estimate.Least
	leastOfBatches time.Duration
	// empty finds leastTransit, which is that of any message.
	empty        estimate.Least
	leastTransit time.Duration
	// trips finds the round trip of the empty link.
	trips estimate.Least
	// peak was the price at peakAt, which is gone after its lifetime.
	peak, peakAt, lifetime time.Duration
	// stood measures the seconds for which a queue has stood, up to arrivedAt.
	stood     estimate.Rate
	arrivedAt time.Duration
	drops     drops
	// hostWait is how much of a queue may be a wait for a processor, at either end.
	hostWait time.Duration
}

// arrived returns the queue that a payload met, and whether that is the link's. A router
// that is fair to each connection lets small payloads pass, so only the larger ones count.
func (l *inlet) arrived(v *paxos.View, s paxos.Sample) (time.Duration, bool) {
	const sizeMemory = 16
	overEmpty := l.overEmpty(v, s)
	if s.FlightBytes == 0 {
		l.leastOfBatches = l.quickest.Add(v.Now, s.Time, stream.DeliveryDeadline)
		l.delay.add(v.Now, s.Time-l.leastOfBatches, s.Bytes)
	}
	if l.meanBytes += (s.Bytes - l.meanBytes) / sizeMemory; s.Bytes < l.meanBytes*3/4 {
		return 0, false
	}
	memory := routeMemory
	if v.Me().Opinion.Parent.Has(s.Peer) {
		memory = cursorMemory
	}
	l.queue.Add(v.Now, s.Time, v.Me().Opinion.RoundTrip[s.Peer], memory)
	if standing, _ := l.recent(v.Now); standing >= leastPrice {
		l.stood.Memory = longestPrice
		l.stood.Add(v.Now, min(v.Now-l.arrivedAt, standing).Seconds())
		l.raise(v.Now, min(standing, mostPrice), l.stood.PerSecond(v.Now)*float64(longestPrice/outage))
	}
	l.arrivedAt = v.Now
	return overEmpty, true
}

// overEmpty returns how much longer a message took than the quickest of any kind. The first
// payloads on a link may all meet a queue, which they would take for its length. Statuses come earlier.
func (l *inlet) overEmpty(v *paxos.View, s paxos.Sample) time.Duration {
	if run := v.Peers[s.Peer].Run; run != l.run {
		l.run, l.queue, l.quickest, l.empty = run, flow.Queue{}, estimate.Least{}, estimate.Least{}
	}
	memory := routeMemory
	if me := &v.Me().Opinion; me.Late || me.Parent != 0 {
		memory = cursorMemory
	}
	l.leastTransit = l.empty.Add(v.Now, s.Time, memory)
	return s.Time - l.leastTransit
}

// checkClocks keeps a shift between the two clocks from passing for a queue. A status has met no longer a queue
// than its round trip has, which one clock measures. A least transit that says otherwise is from
// before a clock drifted or jumped, or was stamped by the sender's last run.
func (l *inlet) checkClocks(v *paxos.View, s paxos.Sample) {
	if s.Trip == 0 {
		return
	}
	floor := s.Time - (s.Trip - l.trips.Add(v.Now, s.Trip, cursorMemory)) - negligible
	l.empty.Lift(floor)
	l.quickest.Lift(floor)
	l.queue.Lift(floor)
}

// lateness returns how much longer than the quickest message most batches take, or 0 if none came of late.
func (l *inlet) lateness(now time.Duration) time.Duration {
	delay := l.delay.read(now)
	if delay == 0 {
		return 0
	}
	return max(l.leastOfBatches-l.leastTransit, 0) + 2*delay
}

// raise takes a price, and the share of its whole lifetime that it has earned.
func (l *inlet) raise(now, price time.Duration, earned float64) {
	if price >= l.price(now) {
		l.peak, l.peakAt, l.lifetime = price, now, l.lifetime-(now-l.peakAt)
	}
	l.lifetime = max(l.lifetime, time.Duration(min(earned, 1)*float64(min(priceMemory*l.peak, longestPrice))))
}

// recent returns the standing queue and the longest recent one. Anything above half
// the promise is an outage or a jump of a clock.
func (l *inlet) recent(now time.Duration) (standing, longest time.Duration) {
	standing, longest = l.queue.Recent(now)
	standing = max(standing-l.hostWait, 0)
	return min(standing, stream.DeliveryDeadline/2), min(longest, stream.DeliveryDeadline/2)
}

func (l *inlet) price(now time.Duration) time.Duration {
	return time.Duration(float64(l.peak) * max(1-float64(now-l.peakAt)/float64(max(l.lifetime, 1)), 0))
}

// queueFrom returns the standing queue on the way from a core, and the longest recent
// delay. The cores at its site count too: they share the link, and a light sender shows
// no queue.
func (t *Tuner) queueFrom(v *paxos.View, from record.Core) (standing, longest time.Duration) {
	for c := range t.sites[from].All() {
		least, most := t.inlets[c].recent(v.Now)
		standing, longest = max(standing, least), max(longest, most)
	}
	return standing, longest
}
