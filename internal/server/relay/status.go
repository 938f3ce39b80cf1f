package relay

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// Progress knows how far each of the node's subscriptions has got.
func (r *Relay) Progress() *progress.Board { return r.progress }

func (r *Relay) stale() bool {
	now := r.lock()
	defer r.unlock()
	return r.outOfTouch(now) || now >= stream.DeliveryDeadline && r.hasOnlyFirstWord()
}

// outOfTouch reports whether the node has had no word from a majority for stream.DeliveryDeadline, which one
// that has just started gets too, or is a core that is cut off or still fetching the log.
func (r *Relay) outOfTouch(now time.Duration) bool {
	return now-r.heardAt > stream.DeliveryDeadline || r.source != nil && !r.source.wasLive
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
	into.Switches, into.SnapshotBytesOut = c.Switches, r.snapshotBytes.Load()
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
	s.Format, s.ReadsFormat = uint32(r.tick.Format), uint32(stream.Latest)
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
	if report.Shortage != gossip.NoShortage {
		s.Warnings = append(s.Warnings, shortageWarning(report.Shortage, r.config.Node.Zone()))
	}
	node.AddReadings(s, report.Readings)
	for _, d := range report.Decisions {
		s.Decisions = append(s.Decisions, &v1.Decision{Time: timestamppb.New(r.started.Add(d.At)), Text: d.What + ": " + d.Why})
	}
	slices.SortStableFunc(s.Decisions, func(a, b *v1.Decision) int { return a.GetTime().AsTime().Compare(b.GetTime().AsTime()) })

	known := progress.Stream{Head: r.head, Stamp: r.tick.Stamp, UndoneFrom: r.undoneFrom}
	if r.source != nil {
		s.Format = uint32(r.source.history.Last().Format)
		r.progress.Describe(s, known)
		return
	}
	s.Epoch, s.LastBlock, s.LastIndex = r.epoch.NumberBefore(r.branch, r.nextIndex), r.head, max(r.nextIndex, 1)-1
	known.Silence = now - r.heardAt
	r.progress.Describe(s, known)
	switch {
	case r.tick.Format.Check() != nil:
		s.WaitingFor = r.tick.Format.Check().Error()
	case len(report.Neighbors) == 0:
		s.WaitingFor = fmt.Sprintf("waiting for a neighbor: check the seeds %v and this node's credentials", r.config.Seeds)
		if r.dialError != nil {
			s.WaitingFor += fmt.Sprintf(" (%v)", r.dialError)
		}
	case r.epoch.Number == 0 || now-r.heardAt > stream.DeliveryDeadline || r.hasOnlyFirstWord():
		s.WaitingFor = "waiting for word from a majority of the cores: check their status, and the network between here and there"
	}
}

// shortageWarning says that the fleet needs more receivers that others can dial, and where.
func shortageWarning(shortage gossip.Shortage, zone string) string {
	lack, remedy := "feeds all the receivers that its uplink and processors allow", "a wider uplink or more processors"
	if shortage == gossip.ShortOfLinks {
		lack, remedy = "has all the links that its processors and open files allow", "more processors or open files"
	}
	where := "near it"
	if zone != "" {
		where = "in the zone " + zone
	}
	return fmt.Sprintf("this node %s: add a receiver %s that others can dial, or give this node %s", lack, where, remedy)
}

// undoneFrom judges an application's position as a subscription from there is judged. The caller holds the mutex.
func (r *Relay) undoneFrom(at progress.Position) uint64 {
	_, err := r.admits(subscribe.Position{Index: at.Index, Epoch: at.Epoch})
	proven, _ := history.ProvenBefore(err)
	return proven
}

func lanes(list []int) []uint32 {
	out := make([]uint32, len(list))
	for i, lane := range list {
		out[i] = uint32(lane)
	}
	return out
}
