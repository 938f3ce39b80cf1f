package fleet

// How the decided blocks reach each core. One that is on time gets them as fast as the queues on
// the way allow. One that lags is late, as in consensus/agree: it feeds no live stream, is sent no
// batches, and reads blocks from another core within a window that aims at a short queue.

import (
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/stream"
)

// The figures of consensus/agree, and of the lab.
const (
	// A core is late from a lag of lateAfter, two round trips, and its queue up to toleratedQueue.
	lateAfter, toleratedQueue = stream.DeliveryDeadline / 16, stream.DeliveryDeadline / 8
	cursorQueue               = stream.DeliveryDeadline / 160
	firstWindowBytes          = 256 << 10
	// replayRate is the bytes a second at which a core applies a backlog.
	replayRate = 150e6
)

// core is a core's part of the stand-in.
type core struct {
	// live says that it is in touch with a majority.
	live bool
	// level says that it has been on time since it last was out of touch.
	level bool
	// queue is the longest on the way from the leader.
	queue     time.Duration
	published uint64
	// coming holds when each of the blocks after those arrives.
	coming []time.Duration
	// learning says that its next block is scheduled.
	learning bool
	// cursor is nil unless it is late.
	cursor *cursor
}

// cursor paces the blocks that a late core reads.
type cursor struct {
	window      flow.Window
	flightBytes int
}

func (c *cursor) full() bool { return c.flightBytes >= max(c.window.Bytes(), 1) }

func (c *core) late() bool { return c.cursor != nil }

func (c *core) onTime() bool { return c.live && !c.late() }

// fetch sends a core the blocks that can leave now.
func (n *node) fetch() {
	f := n.fleet
	for n.live && n.published+uint64(len(n.coming)) < uint64(len(f.blocks)) {
		block := &f.blocks[n.published+uint64(len(n.coming))]
		// It hears of a decision after the leader by half their distance, as it hears the acceptors directly.
		distance := f.delay(f.leader, n)
		arrives := max(block.at, f.Now()+n.queue) + distance/2
		n.judgeLag(arrives-block.at, 2*distance)
		from := n.lender()
		if from == nil {
			n.coming = append(n.coming, arrives)
			continue
		}
		if from.published < block.Number || n.cursor.full() {
			return
		}
		n.coming = append(n.coming, n.transfer(from, block.Size))
	}
}

// judgeLag makes a core late, or on time again, by how long after its commit the next block would come.
func (n *node) judgeLag(lag, roundTrip time.Duration) {
	limit := lateAfter + 2*roundTrip + min(n.queue, toleratedQueue)
	if n.late() {
		f := n.fleet // it must also have applied what it has fetched
		lag, limit = max(lag, f.Now()-f.blocks[n.published].at), lateAfter+roundTrip
	}
	late := lag > limit
	n.level = n.level || !late
	if late == n.late() {
		return
	}
	n.cursor = nil
	if late {
		n.cursor = &cursor{window: flow.WindowOf(firstWindowBytes)}
	}
	n.fleet.routeAgreement()
	l := n.life
	n.input(l, func() { l.SetLive(n.clock(), n.onTime()) })
}

// lender returns the nearest core that is on time, or one in the region that is late too and has
// a lower number, so that only one of them asks afar. It is nil for a core that is sent batches.
func (n *node) lender() (best *node) {
	if !n.late() {
		return nil
	}
	f := n.fleet
	for _, c := range f.cores {
		fellow := c.live && c.Region == n.Region && c.ID < n.ID
		if (c.onTime() || fellow) && (best == nil || f.delay(c, n) < f.delay(best, n)) {
			best = c
		}
	}
	return best
}

// transfer sends a block to a late core, and returns when it arrives.
func (n *node) transfer(from *node, bytes int) time.Duration {
	f, c := n.fleet, n.cursor
	now, delay := f.Now(), f.delay(from, n)
	c.flightBytes += bytes
	sample := flow.Sample{FlightBytes: c.flightBytes, Queue: f.queueOnWay(from, n), RoundTrip: 2 * delay}
	link := &f.links[from.Region][n.Region]
	departs := max(from.up.book(now, bytes), link.book(now, bytes), n.down.book(now, bytes), f.bookShared(from, n, bytes))
	f.at(departs+2*delay+handling, func() {
		c.flightBytes -= bytes
		c.window.Acked(f.Now(), sample, cursorQueue)
		f.spreadDecisions()
	})
	return departs + delay
}

// learn schedules a core's next block.
func (n *node) learn() {
	f := n.fleet
	if n.learning || !n.live || len(n.coming) == 0 {
		return
	}
	block := f.blocks[n.published]
	applying := time.Duration(float64(block.Size) / replayRate * float64(time.Second))
	if !n.late() {
		applying /= 8
	}
	n.learning = true
	f.at(max(n.coming[0], f.Now()+applying), func() {
		n.learning = false
		if n.live && len(n.coming) > 0 && n.published == block.Number-1 {
			n.publish(&block)
		}
		f.spreadDecisions()
	})
}

func (n *node) publish(block *decided) {
	f := n.fleet
	n.published, n.coming = n.published+1, n.coming[1:]
	if n.level && f.timing() {
		f.coreLag = max(f.coreLag, f.Now()-block.at)
	}
	n.input(n.life, func() {
		n.life.SetLive(n.clock(), !n.late() && f.Now()-block.at < stream.DeliveryDeadline/2)
		n.chargeCompression(block, compressCostPerKiB)
		n.life.Publish(n.clock(), n.life.hold(block.pieces))
		n.archive(block.Number)
	})
}
