package gossip

// How far the stream has come, and how far behind that a cursor is.

import (
	"cmp"
	"time"
)

const (
	// A step of the head counts for at most longestStep of the stream, so that the news after
	// a long absence does not pass for a fast stream. Ticks come four times as often.
	longestStep = 4 * time.Second
	// A quiet stream counts as one of leastBlockRate, since it may start at any moment.
	leastBlockRate = 50
)

// progress is what a node knows of the stream's own.
type progress struct {
	// head is the newest block known to exist, by a core's signature.
	head uint64
	tick Tick
	// freshAt is when the head or the tick last moved.
	freshAt time.Duration
	// growth counts the head's steps, which give ownBlockRate. A laggard's head moves at
	// its own pace, so a receiver prefers toldBlockRate, which comes down from a source.
	growth                      steadyRate
	ownBlockRate, toldBlockRate float64
}

func (m *Machine) learnHead(number uint64) {
	if number > m.head && number < FirstRunNumber {
		if m.head > 0 && (m.source.live || !m.Source) { // a backlog that a source makes up says nothing of the rate
			m.growth.add(m.Now, min(float64(number-m.head), m.blockRate()*longestStep.Seconds()))
		}
		m.head, m.freshAt = number, m.Now
	}
}

// isBehind reports that a cursor is catching up, or in a run.
func (m *Machine) isBehind(cursor Position) bool {
	return cursor.block() >= FirstRunNumber || m.timeFor(m.head-min(m.head, cursor.block())) > behindAfter
}

// timeFor estimates how long the stream takes for so many blocks.
func (m *Machine) timeFor(blocks uint64) time.Duration {
	return time.Duration(min(float64(blocks)/m.blockRate(), maxSpan.Seconds()) * float64(time.Second))
}

// blockRate is the blocks in a second.
func (m *Machine) blockRate() float64 {
	return max(cmp.Or(m.toldBlockRate, m.ownBlockRate), leastBlockRate)
}
