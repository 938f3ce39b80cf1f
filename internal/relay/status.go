package relay

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

// marks remember, now and then, when the stream had reached which block.
type marks []mark

type mark struct {
	at   time.Duration
	head uint64
}

func (m *marks) add(now time.Duration, head uint64) {
	const every, most = stream.Promise / 4, 256
	if n := len(*m); n == 0 || now-(*m)[n-1].at >= every {
		*m = append(slices.Delete(*m, 0, n/most), mark{now, head})
	}
}

// age returns how long a block has been known to exist, at the least.
func (m marks) age(now time.Duration, number uint64) time.Duration {
	if i := slices.IndexFunc(m, func(k mark) bool { return k.head >= number }); i >= 0 {
		return now - m[i].at
	}
	return 0
}

// stale reports whether the node has had no word from a majority for as long
// as the promise. A node that has just started gets that long too.
func (r *Relay) stale() bool {
	now := r.lock()
	defer r.unlock()
	return now-r.heardAt > stream.Promise
}

// counters adds up the machines of all epochs.
func (r *Relay) counters() gossip.Counters {
	c, old := r.machine.Counters(), r.retired
	c.BytesIn += old.BytesIn
	c.DuplicateBytes += old.DuplicateBytes
	c.BytesOut += old.BytesOut
	c.PullsSent += old.PullsSent
	c.PullsTaken += old.PullsTaken
	c.Switches += old.Switches
	c.Misbehaviors += old.Misbehaviors
	return c
}

func (r *Relay) count(into *v1.Counters) {
	c := r.counters()
	into.PayloadBytesIn, into.PayloadBytesOut = c.BytesIn, c.BytesOut
	into.PayloadBytesDelivered, into.DuplicateBytes = r.deliveredBytes, c.DuplicateBytes
	into.PullsSent, into.PullsServed = c.PullsSent, c.PullsTaken
	into.Switches = c.Switches
	into.Refusals += c.Misbehaviors
}

// Counters returns gossip's counters alone, which costs far less than Describe.
func (r *Relay) Counters() *v1.Counters {
	r.lock()
	defer r.unlock()
	counters := new(v1.Counters)
	r.count(counters)
	return counters
}

// Describe fills in neighbors, gossip's counters, readings and decisions. On a
// receiver it also says where the node stands and what it waits for.
func (r *Relay) Describe(s *v1.NodeStatus) {
	now := r.lock()
	defer r.unlock()
	report := r.machine.Report(now)
	r.count(s.Counters)
	s.HeldBytes, s.Subscriptions = uint64(report.HeldBytes), uint32(len(r.cursors))

	for _, n := range report.Neighbors {
		neighbor := &v1.Neighbor{
			Address:          n.Address,
			RoundTripSeconds: n.RoundTrip.Seconds(),
			LanesIn:          lanes(n.PushesLanes),
			LanesOut:         lanes(n.TakesLanes),
			QueuedBytes:      uint64(n.UnackedBytes),
		}
		if conn := r.links[n.Conn]; conn != nil {
			neighbor.Name = conn.Peer().Name
		}
		s.Neighbors = append(s.Neighbors, neighbor)
	}
	node.AddReadings(s, report.Readings)
	for _, d := range report.Decisions {
		s.Decisions = append(s.Decisions, &v1.Decision{Time: timestamppb.New(r.started.Add(d.At)), Text: d.What + ": " + d.Why})
	}
	slices.SortStableFunc(s.Decisions, func(a, b *v1.Decision) int { return a.GetTime().AsTime().Compare(b.GetTime().AsTime()) })

	if r.source != nil {
		return
	}
	s.Epoch, s.LastBlock, s.LastIndex = r.epoch.Number, r.head, max(r.nextIndex, 1)-1
	s.LagBlocks, s.LagSeconds = report.LagBlocks, max(now-r.heardAt, r.marks.age(now, report.Head+1-report.LagBlocks)).Seconds()
	switch {
	case len(report.Neighbors) == 0:
		s.WaitingFor = fmt.Sprintf("waiting for a neighbor: check the seeds %v and this node's credentials", r.config.Seeds)
		if r.dialError != nil {
			s.WaitingFor += fmt.Sprintf(" (%v)", r.dialError)
		}
	case r.epoch.Number == 0 || now-r.heardAt > stream.Promise:
		s.WaitingFor = "waiting for word from a majority of the cores: check their status, and the network between here and there"
	}
}

func lanes(list []int) []uint32 {
	out := make([]uint32, len(list))
	for i, lane := range list {
		out[i] = uint32(lane)
	}
	return out
}
