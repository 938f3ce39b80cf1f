package gossip

import (
	"time"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/membership"
)

// Bounds on what a Status may say.
const (
	maxPath  = 64
	maxSlots = membership.MaxLinks * MaxLanes
	maxRate  = 1<<31 - 1
	maxSpan  = time.Minute
)

// Name stands for a node in a path: a hash of its address. A clash costs its
// two nodes some choice of pushers, and nothing else.
type Name uint32

// Draw returns a number below 2^32 that looks random for each node and block,
// and that every node can work out.
func (n Name) Draw(block uint64) uint64 { return scramble(scramble(block)<<32 | uint64(n)) }

// LaneSet has one bit for each lane.
type LaneSet uint8

// Has reports whether a lane is in s.
func (s LaneSet) Has(lane int) bool { return s>>lane&1 == 1 }

// Offer is what a node can do for its neighbors. A slot is one lane pushed to
// one neighbor.
type Offer struct {
	// Capacity is its uplink, and Typical the mean uplink around it, in bytes a
	// second. Either is 0 while unknown.
	Capacity, Typical int
	// Share is the slots that it would fill if all did their part, and Room the
	// most that it can carry.
	Share, Room int
}

// Strong reports whether the uplink is of use for passing blocks on.
func (o *Offer) Strong() bool { return o.Capacity >= o.Typical/4 }

// Route is a node's place in one lane's tree.
type Route struct {
	// Path leads from a live source to the node itself. Empty is no route.
	Path []Name
	// Delay estimates a block's time along the path.
	Delay time.Duration
	// Children counts those that it pushes the lane to.
	Children int
	// Worth says how much the tree gains from having the node near its root.
	// Weakest is the least Worth among its children.
	Worth, Weakest int
}

// Watch asks a neighbor to advertise some blocks as soon as it gets them.
type Watch struct {
	Blocks Range
	Lanes  LaneSet
	// Every is the least time between two such advertisements.
	Every time.Duration
	// Fetches says that the asker could get the blocks from a source.
	Fetches bool
}

const allLanes = 1<<MaxLanes - 1

// history reports whether the watch is for old blocks, and not for a repair.
func (w *Watch) history() bool { return w.Lanes == allLanes && w.Every > 0 }

// Status is the heartbeat, the advertisement and the routing update in one.
type Status struct {
	// Sent is the sender's clock. Echo is the last Sent that it received, or 0,
	// and Held the time since.
	Sent, Echo, Held time.Duration
	// Received is as in Ack.
	Received uint64
	// Head is the newest block that it has seen, and Have those it can send.
	Head uint64
	Have Ranges
	// OldestIndex is a source's Archive.FirstIndex.
	OldestIndex uint64
	// TickStamp is that of its newest tick.
	TickStamp uint64
	// Probe asks for a Status in return. Wanted asks that the link stay open.
	Probe, Wanted bool
	Watch         Watch
	Offer
	// Load is the slots that it fills, and Wait how long a pull would queue.
	Load int
	Wait time.Duration
	// Routes has one entry for each lane.
	Routes []Route
}

// Append implements Message.
func (m *Status) Append(b []byte) []byte {
	b = appendAll(append(b, kindStatus), m.Sent, m.Echo, m.Held)
	b = m.Have.append(appendAll(b, m.Received, m.Head))
	b = codec.AppendBool(codec.AppendBool(appendAll(b, m.OldestIndex, m.TickStamp), m.Probe), m.Wanted)
	b = codec.AppendBool(appendAll(m.Watch.Blocks.append(b, 0), int(m.Watch.Lanes), int(m.Watch.Every)), m.Watch.Fetches)
	b = appendAll(b, m.Capacity, m.Typical, m.Share, m.Room, m.Load, int(m.Wait), len(m.Routes))
	for _, route := range m.Routes {
		b = codec.AppendUint(b, len(route.Path))
		for _, name := range route.Path {
			b = codec.AppendUint(b, name)
		}
		b = appendAll(b, int(route.Delay), route.Children, route.Worth, route.Weakest)
	}
	return b
}

func readStatus(r *codec.Reader) *Status {
	m := &Status{
		Sent: readClock(r), Echo: readClock(r), Held: readClock(r),
		Received: r.Uint(), Head: readNumber(r), Have: readRanges(r),
		OldestIndex: r.Uint(), TickStamp: r.Uint(), Probe: r.Bool(), Wanted: r.Bool(),
		Watch: Watch{Blocks: readRange(r, 0), Lanes: LaneSet(r.Int(allLanes)), Every: readSpan(r), Fetches: r.Bool()},
		Offer: Offer{Capacity: r.Int(maxRate), Typical: r.Int(maxRate), Share: r.Int(maxSlots), Room: r.Int(maxSlots)},
		Load:  r.Int(maxSlots), Wait: readSpan(r), Routes: make([]Route, r.Int(MaxLanes)),
	}
	for i := range m.Routes {
		path := make([]Name, r.Int(maxPath))
		for j := range path {
			path[j] = Name(r.UpTo(1<<32 - 1))
		}
		m.Routes[i] = Route{Path: path, Delay: readSpan(r), Children: r.Int(maxSlots), Worth: r.Int(maxSlots), Weakest: r.Int(maxSlots)}
	}
	return m
}

func readSpan(r *codec.Reader) time.Duration { return time.Duration(r.UpTo(uint64(maxSpan))) }

func clamp[T ~int | ~int64 | ~uint64](v, low, high T) T { return min(max(v, low), high) }
