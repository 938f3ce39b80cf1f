package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
	"tidewater.example/tidewater/internal/stream"
)

// Cause is what held a piece up on one hop.
type Cause string

// The causes.
const (
	NoParent     Cause = "no parent"
	DeadParent   Cause = "dead parent"
	LateCore     Cause = "late core"
	FullUplink   Cause = "uplink with too many children"
	UplinkBurst  Cause = "burst on an uplink"
	FullDownlink Cause = "downlink"
	FullLink     Cause = "link between regions"
	BusyHost     Cause = "processors"
	StalledHost  Cause = "stalled host"
	// IdleFar and IdleNear are hops with no queue: a window, a credit or a choice held the piece.
	IdleFar  Cause = "idle hop between regions"
	IdleNear Cause = "idle hop in a region"
)

const (
	// A lag of less than usualLag, and a queue of less than usualQueue, need no cause.
	usualLag, usualQueue = 150 * time.Millisecond, 10 * time.Millisecond
	// A parent that got a piece after this share of its age is late itself.
	inheritedShare = 0.7
)

// Why says where the lag of a receiver that was late grew most.
type Why struct {
	Cause Cause `json:"cause"`
	// Share is the part of the lag that grew by Cause.
	Share float64 `json:"share"`
	// From, To and Lane are the hop on which most of that grew. From is empty with NoParent.
	From string `json:"from"`
	To   string `json:"to"`
	Lane int    `json:"lane"`
}

func (w Why) String() string {
	return fmt.Sprintf("%s, %.0f%% of the lag, most from %s to %s in lane %d", w.Cause, 100*w.Share, cmp.Or(w.From, "nobody"), w.To, w.Lane)
}

type pieceID struct {
	number uint64
	part   int
}

// inquiry is what is kept of a receiver under Options.Why. It only watches: a run is
// the same without it.
type inquiry struct {
	// gotAt holds when each piece first came in the present life.
	gotAt map[pieceID]time.Duration
	of    *life
	// blame shares out lag, in nanoseconds, over the hops on which it grew.
	lag   time.Duration
	blame map[Why]float64
}

func (n *node) noteArrival(p *gossip.Piece) {
	if n.of != n.life {
		n.inquiry = inquiry{of: n.life, gotAt: map[pieceID]time.Duration{}}
	}
	if id := (pieceID{p.Number, p.Part}); n.gotAt[id] == 0 {
		n.gotAt[id] = n.fleet.Now()
	}
}

// inquire blames each receiver's new lag on the hop that holds up its next piece.
func (f *fleet) inquire() {
	for _, n := range f.nodes[len(f.cores):] {
		block, before := n.nextBlock(), n.lag
		if block == nil || n.life == nil || f.Now()-block.at < usualLag {
			n.lag, n.blame = 0, nil
			continue
		}
		if n.lag = f.Now() - block.at; n.lag <= before {
			for hop := range n.blame {
				n.blame[hop] *= float64(n.lag) / float64(before)
			}
			continue
		}
		if n.blame == nil {
			n.blame = map[Why]float64{}
		}
		missing := slices.IndexFunc(block.pieces, func(p gossip.Piece) bool { return n.gotAt[pieceID{p.Number, p.Part}] == 0 })
		n.blame[f.holdUp(n, block, max(missing, 0))] += float64(n.lag - before)
	}
}

// holdUp follows a piece's lane up from a receiver, to the first parent that had it in time.
func (f *fleet) holdUp(child *node, block *decided, part int) Why {
	lane, late := stream.Lane(block.Number, part), block.at+time.Duration(inheritedShare*float64(f.Now()-block.at))
	parent := child.parent(lane)
	for range f.nodes { // parents can form a ring
		if parent == nil || parent.Kind == scenario.Core || f.outOfReach(parent, child) {
			break
		}
		if at := parent.gotAt[pieceID{block.Number, part}]; at != 0 && at < late {
			break
		}
		child, parent = parent, parent.parent(lane)
	}
	if parent == nil {
		return Why{Cause: NoParent, To: child.Name, Lane: lane}
	}
	return Why{Cause: f.cause(parent, child, block), From: parent.Name, To: child.Name, Lane: lane}
}

// neighbors asks as of the machine's last input, so that its clock does not move.
func (n *node) neighbors() []gossip.NeighborReport { return n.life.Report(0).Neighbors }

func (n *node) parent(lane int) *node {
	for _, neighbor := range n.neighbors() {
		if slices.Contains(neighbor.PushesLanes, lane) {
			return n.fleet.named[neighbor.Address]
		}
	}
	return nil
}

func (f *fleet) outOfReach(parent, child *node) bool {
	return parent.life == nil || parent.paused || f.cut(parent, child) || parent.Kind == scenario.Core && !parent.live
}

// cause names the longest queue on a hop, or what else holds it up.
func (f *fleet) cause(parent, child *node, block *decided) Cause {
	if f.outOfReach(parent, child) {
		return DeadParent
	}
	if parent.Kind == scenario.Core && parent.published < block.Number {
		return LateCore
	}
	cause, longest := Cause(""), f.Now()+usualQueue
	weigh := func(c Cause, until time.Duration) {
		if until > longest {
			cause, longest = c, until
		}
	}
	weigh(f.uplinkCause(&parent.up, parent.ID), parent.up.booked)
	weigh(FullDownlink, child.down.booked)
	weigh(FullLink, f.links[parent.Region][child.Region].booked)
	weigh(BusyHost, max(parent.host.busyUntil, child.host.busyUntil))
	if parent.shared != nil && parent.shared != child.shared {
		weigh(f.uplinkCause(&parent.shared.up, f.world.Groups()[f.world.GroupOf(parent.ID)].Members...), parent.shared.up.booked)
	}
	if child.shared != nil && parent.shared != child.shared {
		weigh(FullDownlink, child.shared.down.booked)
	}
	switch {
	case cause != "":
		return cause
	case parent.throttle.Stopped > 0 || child.throttle.Stopped > 0 || child.paused || max(parent.runsAt(), child.runsAt()) > f.Now():
		return StalledHost
	case parent.Region != child.Region:
		return IdleFar
	}
	return IdleNear
}

// uplinkCause says whether a line could carry all that its senders have taken on.
func (f *fleet) uplinkCause(l *line, senders ...scenario.ID) Cause {
	copies := 0.0
	for _, id := range senders {
		n := f.nodes[id]
		if n.life == nil {
			continue
		}
		if n.Kind == scenario.Core {
			copies += agreementCopies
		}
		for _, neighbor := range n.neighbors() {
			copies += float64(len(neighbor.TakesLanes)) / stream.Lanes
		}
	}
	rate := f.arrivals.streamRate(f.scenario.Load.RateAt(f.Now()-f.start)) * f.compressedShare()
	if copies*rate*l.nanosPerByte > float64(time.Second) {
		return FullUplink
	}
	return UplinkBurst
}

// why returns the cause with the most of the blame, on its worst hop.
func (q *inquiry) why() (worst Why, known bool) {
	hops := slices.SortedFunc(maps.Keys(q.blame), func(a, b Why) int {
		return cmp.Or(cmp.Compare(q.blame[b], q.blame[a]), cmp.Compare(a.String(), b.String()))
	})
	shares := map[Cause]float64{}
	for _, hop := range hops {
		shares[hop.Cause] += q.blame[hop] / float64(q.lag)
	}
	for _, hop := range hops {
		if shares[hop.Cause] > worst.Share {
			worst, worst.Share = hop, shares[hop.Cause]
		}
	}
	return worst, len(hops) > 0
}
