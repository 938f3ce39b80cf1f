package agree

// History gives way to agreement on this core's uplink. History is all that a core sends
// to those who are behind: blocks for late cores, old pieces and snapshots for receivers.
//
// Signal: the delay that this core's batches meet on the way to two peers at once. What holds
// up those to one is as a rule a lost packet, or that peer's own line.
// Action: the rate of history is cut while that delay is well above its usual, and otherwise
// grows, the faster the longer ago the last cut was.
// Bound: half the stream's rate at least, or enough for a late core to gain. There is no limit
// while this core sends no batches, or commits wait for the late cores.
// It settles because growth is slowest near the rate that last made a queue. A delay that
// history does not cause becomes the usual one while history is at its least, and so ends the cuts.

import (
	"cmp"
	"math"
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// delayMemory is the time over which a link's delay is averaged.
	delayMemory = stream.DeliveryDeadline / 64
	// A cut leaves yieldTo of the rate in use. It takes yieldEvery to show.
	yieldTo, yieldEvery = 0.7, 3 * delayMemory
	// The rate grows by a factor of e in regainIn once that long has passed since a cut, and
	// later in as little as fastestGain.
	regainIn, fastestGain = stream.DeliveryDeadline / 2, stream.DeliveryDeadline / 10
	// The least rates, in bytes a second and in streams.
	leastHistoryRate, lateCoreStreams = 1 << 20, 1.5
)

// meanDelay is the delay that the bytes of late have met on a link.
type meanDelay struct {
	bytes, byteSeconds estimate.Rate
	at                 time.Duration
}

func (m *meanDelay) add(now, delay time.Duration, bytes int) {
	m.bytes.Memory, m.byteSeconds.Memory, m.at = delayMemory, delayMemory, now
	m.bytes.Add(now, float64(bytes))
	m.byteSeconds.Add(now, float64(bytes)*min(delay, outage).Seconds())
}

// read returns 0 if nothing has come of late, and otherwise more.
func (m *meanDelay) read(now time.Duration) time.Duration {
	if m.at == 0 || now-m.at > yieldEvery || m.bytes.PerSecond(now) == 0 {
		return 0
	}
	return max(time.Duration(m.byteSeconds.PerSecond(now)/m.bytes.PerSecond(now)*float64(time.Second)), 1)
}

// yield sets the rate of history.
type yield struct {
	// rate is the limit, and used measures what is sent.
	rate float64
	used estimate.Rate
	sent uint64
	// delay was last reported at reportedAt.
	delay, reportedAt time.Duration
	// usual has the delays at times of little history, and takes the next at sampleAt.
	usual                      *estimate.Window
	sampleAt, cutAt, plannedAt time.Duration
}

func newYield() yield {
	return yield{used: estimate.Rate{Memory: yieldEvery}, usual: estimate.NewWindow(manySamples), cutAt: -stream.DeliveryDeadline * 4, reportedAt: -stream.DeliveryDeadline}
}

// plan returns the bytes a second that history may take, or 0 for no limit.
func (y *yield) plan(v *paxos.View, w *ways, streamRate float64) float64 {
	streamRate = v.Saving.OnWire(streamRate)
	elapsed := v.Now - y.plannedAt
	y.used.Add(v.Now, float64(v.HistoryBytes-y.sent))
	y.sent, y.plannedAt = v.HistoryBytes, v.Now
	used, leastRate := y.used.PerSecond(v.Now), max(streamRate/2, leastHistoryRate)
	if w.alive.Where(func(c record.Core) bool { return v.Peers[c].Opinion.Parent.Has(v.Self) }) != 0 {
		leastRate = max(leastRate, lateCoreStreams*streamRate)
	}
	var delays topTwo
	for c := range (w.alive & v.Others()).All() {
		delays.add(v.Peers[c].Opinion.Delay[v.Self])
	}
	if y.delay = cmp.Or(delays.second, delays.first); y.delay > 0 {
		y.reportedAt = v.Now
		if used >= leastRate/yieldTo {
			y.sampleAt = v.Now + outage // its queue must drain first
		} else if v.Now >= y.sampleAt {
			y.usual.Add(y.delay)
			y.sampleAt = v.Now + delayMemory
		}
	}
	onTime := w.voters.Where(func(c record.Core) bool { return !v.Peers[c].Opinion.Late })
	if v.Now-y.reportedAt > outage || onTime.Len() < v.Majority() {
		return 0
	}
	switch sinceCut := v.Now - y.cutAt; {
	case y.delay > negligible+2*y.usual.Quantile(0.95):
		if sinceCut >= yieldEvery && used > leastRate/2 {
			y.rate, y.cutAt = yieldTo*min(y.rate, used), v.Now
		}
	case used > yieldTo*y.rate:
		gain := min(sinceCut.Seconds()/math.Pow(regainIn.Seconds(), 2), 1/fastestGain.Seconds())
		y.rate *= math.Exp(gain * elapsed.Seconds())
	}
	y.rate = max(y.rate, leastRate)
	return y.rate
}
