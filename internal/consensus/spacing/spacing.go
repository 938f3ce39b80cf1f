// Package spacing keeps large commands apart before their commit. Each takes a relay some time to pass on, and
// several in a row would hold up all that follows them, at every hop.
//
// Signal: the large blocks in the stream, and the narrower of the core's uplink and a typical receiver's.
// Action: after such a block, a core holds its next large command until that uplink could have sent a few copies.
// Bound: no command waits over LongestWait, or while MostHeldBytes wait. So the rate of a load is never capped.
// It settles because gaps always leave room for more than the stream has lately had, so a steady load's queue drains.
//
// Each core has its own Gate. A small command never waits at one: it takes its client's large ones along.
package spacing

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// LargeBytes is the most that a small command or block has.
	LargeBytes = stream.MaxPieceBytes
	// LongestWait bounds the time for which a core holds a command.
	LongestWait = 2 * stream.DeliveryDeadline
	// MostHeldBytes is half of what a Go client may have unanswered, so that a bulk load goes on.
	MostHeldBytes = 8 * stream.MaxCommandBytes
	// copies allows for those of a busy relay, with the rest of the stream beside them.
	copies = 6
	// harmless is how long those of the largest command may take without a gap. So uplinks over 252 Mbit/s hold nothing.
	harmless = stream.DeliveryDeadline / 10
	// Gaps leave room for headroom times the large blocks of the last rateMemory. Holding a steady load would gain nothing.
	headroom, rateMemory = 2, 2 * stream.DeliveryDeadline
	// tolerated is how long before its turn a command may go. So short a backlog makes nobody late.
	tolerated = stream.DeliveryDeadline / 8
)

// Gate says when a core's next large command may go. The zero value holds nothing.
type Gate struct {
	uplink int
	// rate is that of the large blocks, in bytes.
	rate estimate.Rate
	// The fleet has passed on all large blocks at clearAt. This core's turn comes at turnAt.
	clearAt, turnAt time.Duration
	// perByte is the latest gap, in seconds for each byte.
	perByte float64
}

// SetUplinks takes the core's own and a typical receiver's, in bytes a second. The latter is 0 without receivers.
func (g *Gate) SetUplinks(own, typical int) {
	g.uplink, g.rate.Memory = min(own, typical), rateMemory
}

func (g *Gate) gap(now time.Duration, bytes int) time.Duration {
	if g.uplink <= 0 || bytes <= LargeBytes {
		return 0
	}
	forLargest := copies*stream.MaxCommandBytes*time.Second/time.Duration(g.uplink) - harmless
	seconds := max(forLargest.Seconds(), 0) * float64(bytes) / stream.MaxCommandBytes
	seconds = min(seconds, float64(bytes)/max(headroom*g.rate.PerSecond(now), 1), LongestWait.Seconds())
	return time.Duration(seconds * float64(time.Second))
}

// Committed notes a block, whichever core took its commands. draw is a random number from 0 to 1. It gives each core
// another turn, or all would release a command at the same moment.
func (g *Gate) Committed(now time.Duration, bytes int, draw float64) {
	if bytes <= LargeBytes {
		return
	}
	gap := g.gap(now, bytes)
	if gap == 0 {
		g.clearAt, g.turnAt = now, now
		return
	}
	g.rate.Add(now, float64(bytes))
	// What is left of earlier gaps shrinks with this one, or a first guess at the uplink would hold commands for long.
	perByte := gap.Seconds() / float64(bytes)
	left := float64(max(g.clearAt-now, 0)) * perByte / max(g.perByte, perByte)
	g.clearAt, g.perByte = now+min(time.Duration(left)+gap, LongestWait), perByte
	g.turnAt = g.clearAt + time.Duration((draw-0.5)*float64(gap))
}

// Released notes commands that this core has let go. Until their block is committed, nothing else would keep the next back.
func (g *Gate) Released(now time.Duration, bytes int) {
	g.turnAt = min(max(g.turnAt, now)+g.gap(now, bytes), now+LongestWait)
}

// Due returns when the oldest command may go, which came at a time. heldBytes includes it.
func (g *Gate) Due(cameAt time.Duration, heldBytes int) time.Duration {
	if heldBytes > MostHeldBytes {
		return cameAt
	}
	return min(max(g.turnAt-tolerated, cameAt), cameAt+LongestWait)
}
