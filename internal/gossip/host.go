package gossip

// A node's host delay is how long its work waits for a processor, whatever takes that away: other programs, a
// hypervisor, or the node's own backlog. It is the one sign of a shortage of time, and each Status carries it.

import (
	"slices"
	"time"
)

const (
	// TimeHostEvery is how often a driver should call NoteHostDelay, on average. The intervals must be
	// random, or they could fall in step with a host that stalls at regular times.
	TimeHostEvery = 100 * time.Millisecond
	// The latest quickSamples show a shortage that has just begun, and all hostSamples one that comes and goes.
	quickSamples, hostSamples = 5, 32
	// A host whose delay is over shortHost is short of time.
	shortHost = 5 * time.Millisecond
	// delaysInAStall is about how much longer a host's stalls are than its delay. Work that comes during
	// a stall waits for half of it, and other work not at all.
	delaysInAStall = 4
)

// host is what a node knows of its own.
type host struct {
	// waits are the latest samples, oldest first, and delay is what they come to.
	waits [hostSamples]time.Duration
	delay time.Duration
	// busy says that it is short of time right now, and not only now and then.
	busy bool
	// told is the last delay of which neighbors were told at once, in nanoseconds.
	told fading
}

// delayOf returns the median of the latest waits, or the mean of all if that is more, and shows a shortage. A lesser
// mean would only lengthen the blocks. The longest wait is left out of it, since one pause says nothing of the time to come.
func delayOf(waits [hostSamples]time.Duration) time.Duration {
	var sum time.Duration
	for _, wait := range waits {
		sum += wait
	}
	mean := (sum - slices.Max(waits[:])) / (hostSamples - 1)
	if mean <= shortHost {
		return latestOf(waits)
	}
	return max(latestOf(waits), mean)
}

func latestOf(waits [hostSamples]time.Duration) time.Duration {
	latest := waits[hostSamples-quickSamples:]
	slices.Sort(latest)
	return latest[quickSamples/2]
}

// NoteHostDelay reports how long some work of the driver's has waited for its turn. Sources hear at once of a delay that
// has doubled, since their longer blocks shorten it. Of a shortage, so do all who might take it for a slow line.
func (m *Machine) NoteHostDelay(wait time.Duration) {
	h := &m.host
	copy(h.waits[:], h.waits[1:])
	h.waits[hostSamples-1] = wait
	wasShort := h.delay > shortHost
	h.delay, h.busy = delayOf(h.waits), latestOf(h.waits) > shortHost
	ranShort := h.delay > shortHost && !wasShort
	doubled := h.delay > shortHost/2 && float64(h.delay) > 2*h.told.now(m.Now)
	if !ranShort && !doubled || m.Idle { // the Status that ends a rest is soon enough
		return
	}
	h.told.raise(m.Now, float64(h.delay))
	for _, p := range m.Peers {
		if p.Source || h.delay > shortHost && (m.carriesStream(p) || doubled && !p.Far) {
			m.tell(p)
		}
	}
}

func (m *Machine) hostDelay() time.Duration { return m.host.delay }

// ShortOfTime reports a sender whose work has long waits for a processor.
func (s *Status) ShortOfTime() bool { return s.HostDelay > shortHost }

// Stall returns for how long a host with some delay may not run. It is 0 unless the host is short of time.
func Stall(hostDelay time.Duration) time.Duration {
	if hostDelay <= shortHost {
		return 0
	}
	return delaysInAStall * hostDelay
}

// StallBytes returns how much each socket should be able to take unsent, so that the line stays busy while
// the node does not run. The windows, and Tuning.MostBacklog, still bound what the sockets are given.
func (m *Machine) StallBytes() int {
	return int(min(m.StreamRate*Stall(m.hostDelay()).Seconds(), MaxUnackedBytes))
}

// allAreShort reports that the node is short of time, and so are over three in four of the receivers around it.
// Children that moved would then find no better parent, and each move costs time that nobody has.
func (m *Machine) allAreShort() bool {
	if !m.ShortOfTime {
		return false
	}
	all, short := 0, 0
	for _, p := range m.Peers {
		if p.Source || p.Far || p.statusAt == 0 {
			continue
		}
		all++
		if p.Status.ShortOfTime() {
			short++
		}
	}
	return 4*short > 3*all
}

// overfills reports that a lane would be one too many on the link from a neighbor. What comes during a stall
// at either end must fit into what a link may have under way, and into the sockets of its one connection.
func (m *Machine) overfills(l *lane, p *Peer) bool {
	lanes := 1
	for i := range l.track.lanes {
		other := &l.track.lanes[i]
		if other != l && (other.asked.isAt(p) || other.asked == nil && other.parent.isAt(p)) {
			lanes++
		}
	}
	stall := max(Stall(m.hostDelay()), Stall(p.Status.HostDelay))
	return lanes > Lanes/2 && float64(lanes)*m.StreamRate/Lanes*stall.Seconds() > MaxUnackedBytes/2
}
