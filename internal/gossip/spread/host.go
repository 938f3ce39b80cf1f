package spread

// A wait for a processor says nothing of a line, and makes a node a poor relay.
//
// Signal: the host delays of the node and its neighbors.
// Action: no timing counts for more than is left of it without those waits, and a cut of the capacity is undone if
// a shortage shows right after it. Windows, and what the uplink is handed, last through a stall. In sharing out the
// work, the uplink of a host that stalls counts for less.
// Bound: leastSteadiness. Where all hosts are short, all count for less and no share changes.
// It settles because a share follows the delay slowly, and no node gains more than its uplink can carry.

import (
	"time"

	"tidewater.example/tidewater/internal/base/estimate"
	"tidewater.example/tidewater/internal/gossip"
)

const (
	// A piece and its Ack wait for a processor up to ackWaits times at each end.
	ackWaits = 4
	// It takes up to onsetTime until a shortage shows in the host delay, and the news has come.
	onsetTime = 5 * gossip.TimeHostEvery
	// Steadiness falls with the square of a stall beyond harmlessStall, down to leastSteadiness.
	harmlessStall, leastSteadiness = 20 * time.Millisecond, 1.0 / 8
	// A hub's share moves dozens of lanes onto few other lines, so it must not follow a delay that is barely a shortage.
	harmlessHubStall = 50 * time.Millisecond
)

// stallsOn returns for how long a round trip on a link may meet hosts that do not run.
func stallsOn(v *gossip.View, to *gossip.Peer) time.Duration {
	return gossip.Stall(v.HostDelay) + gossip.Stall(to.Status.HostDelay)
}

// processorWaits returns how much of a delivery's time may have gone by at its two ends. That is no evidence about
// the line. A sender that has waited for its turn may also have lost the processor while it wrote.
func processorWaits(v *gossip.View, to *gossip.Peer, d gossip.Delivery) time.Duration {
	return 2*d.OwnWait + ackWaits*(v.HostDelay+to.Status.HostDelay) + stallsOn(v, to)
}

// onset watches for the start of a shortage, at the node or at most of its children.
type onset struct {
	short bool
	// quickest finds the highest capacity of late, as the least time for a gigabyte.
	quickest estimate.Least
}

// undoCuts takes back what the first moments of a shortage have cost the capacity, before the host delay showed it.
func (u *uplink) undoCuts(v *gossip.View) {
	const gigabyte = 1e9 * float64(time.Second)
	present := time.Duration(gigabyte / u.capacity)
	quickest := u.onset.quickest.Add(v.Now, present, onsetTime)
	wasShort := u.onset.short
	u.onset.short = v.ShortOfTime || childrenAreShort(v)
	if wasShort || !u.onset.short {
		return
	}
	clear(u.ceilings)
	clear(u.gauge)
	if quickest < present {
		u.set(gigabyte / float64(quickest))
	}
}

// childrenAreShort reports that most of them are short of time.
func childrenAreShort(v *gossip.View) bool {
	children, short := 0, 0
	for _, p := range v.Peers {
		if p.Children == 0 {
			continue
		}
		children++
		if p.Status.ShortOfTime() {
			short++
		}
	}
	return 2*short > children
}

// steadiness returns the part of an uplink that counts in sharing out the work, on a host with some delay.
// Nobody can stand in for a source, so that goes by uplinks alone.
func steadiness(v *gossip.View, hostDelay time.Duration) float64 {
	stall, harmless := gossip.Stall(hostDelay), harmlessStall
	if v.HasGuests {
		harmless = harmlessHubStall
	}
	if stall <= harmless || v.Source {
		return 1
	}
	ratio := float64(harmless) / float64(stall)
	return max(ratio*ratio, leastSteadiness)
}
