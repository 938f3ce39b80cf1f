package shape

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	packetBytes = 1500
	// A chunk arrives whole, so it is as large as chunkTime allows on the
	// narrowest line: larger ones save wake-ups, smaller ones share more finely.
	minChunkBytes = 16 << 10
	maxChunkBytes = 256 << 10
	chunkTime     = 2 * time.Millisecond

	// These are the retransmission timers of Linux.
	minRetry  = 200 * time.Millisecond
	maxRetry  = 120 * time.Second
	dialRetry = time.Second
)

// path is one direction of a connection, as this machine's table sees it.
type path struct {
	table    *Table
	from, to ID
	link     *linkState
	// The end that is on another machine is a blank endpoint.
	sender, receiver *endpoint
	// A shared line that is not on the way is a queue without a cap.
	sharedUp, sharedDown *queue
}

func (p *path) cut() bool { return p.table.isCut(p.from, p.to) }

// delay returns the least time that a byte is under way.
func (p *path) delay() time.Duration {
	return time.Duration(p.link.rtt.Load()/2 + p.sender.delay.Load() + p.receiver.delay.Load())
}

func (p *path) jitter() time.Duration {
	return time.Duration(rand.Int64N(p.link.jitter.Load()/2 + 1))
}

func (p *path) loss() float64 { return math.Float64frombits(p.link.loss.Load()) }

// loses draws whether any packet of n bytes is lost.
func (p *path) loses(n int) bool {
	loss := p.loss()
	return loss > 0 && rand.Float64() >= math.Pow(1-loss, float64((n+packetBytes-1)/packetBytes))
}

func (p *path) chunkBytes() int {
	if p.link.cubic.Load() { // a window may hold no more
		return minChunkBytes
	}
	slowest := max(p.sender.up.cost(maxChunkBytes), p.link.queue.cost(maxChunkBytes), p.receiver.down.cost(maxChunkBytes),
		p.sharedUp.cost(maxChunkBytes), p.sharedDown.cost(maxChunkBytes))
	return max(minChunkBytes, int(maxChunkBytes*chunkTime/max(slowest, chunkTime)))
}

// retry is the retransmission timer of something that a cut has swallowed.
type retry struct {
	at, gap time.Duration // both zero while nothing is lost
}

// backOff schedules the next try, each twice as late as the last.
func (r *retry) backOff(p *path) {
	r.gap = min(max(2*r.gap, minRetry+2*p.delay()), maxRetry)
	r.at = now() + r.gap
}
