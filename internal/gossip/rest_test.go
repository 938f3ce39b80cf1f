package gossip_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// newRestingRig returns a fleet that has had no commands for half a minute. The next tick is 0.9 s away.
func newRestingRig(t *testing.T, seed uint64) *rig {
	r := newRig(t, 12, withOnePieceBlocks(), func(r *rig) { r.seed = seed })
	for _, n := range r.receivers() {
		n.open(1, 1)
	}
	r.publish(10)
	r.run(30 * time.Second)
	return r
}

// relayOf returns a receiver that feeds a lane to another.
func (r *rig) relayOf(lane int) *rigNode {
	for _, n := range r.receivers() {
		if slices.ContainsFunc(n.report().Neighbors, func(to gossip.NeighborReport) bool { return slices.Contains(to.TakesLanes, lane) }) {
			return n
		}
	}
	r.t.Fatalf("the source alone feeds lane %d", lane)
	return nil
}

func (r *rig) living() []*rigNode {
	return slices.DeleteFunc(slices.Clone(r.receivers()), func(n *rigNode) bool { return n.gone })
}

func TestAFleetWithoutCommandsIsNearlySilentAndKeepsItsLinks(t *testing.T) {
	const rest, mostBytesPerSecond = 12 * time.Minute, 20
	r := newRestingRig(t, 0)
	links := map[*rigNode]int{}
	for _, n := range r.nodes {
		links[n], n.talkedBytes, n.dials = len(n.Peers), 0, 0
	}
	r.run(rest)
	for _, n := range r.nodes {
		if rate := n.talkedBytes / int(rest.Seconds()); rate > mostBytesPerSecond || n.dials > 0 || len(n.Peers) != links[n] {
			t.Errorf("%s sent %d bytes a second, made %d calls, and has %d links of %d", n.name, rate, n.dials, len(n.Peers), links[n])
		}
	}
	r.publishEvery(20, time.Second)
	for _, n := range r.receivers() {
		if n.expect(1, 1, r.archive.Last); n.Idle {
			t.Errorf("%s is idle beside commands", n.name)
		}
	}
}

func TestTheFirstBlockAfterARestGetsPastADeadParentWithoutATick(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		r := newRestingRig(t, seed)
		r.relayOf(stream.Lane(r.archive.Last+1, 0)).gone = true
		r.publishEvery(1, 200*time.Millisecond)
		for _, n := range r.living() {
			n.expect(1, 1, r.archive.Last)
		}
	})
}

func TestTicksGetPastAParentThatDiesInARest(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		r := newRestingRig(t, seed)
		r.relayOf(0).gone = true
		for range 100 {
			r.run(100 * time.Millisecond)
			for _, n := range r.living() {
				if silence := r.Now() - n.tickAt; silence > stream.DeliveryDeadline*3/4 || !n.Idle {
					t.Fatalf("%s has had no tick for %v; idle: %v", n.name, silence, n.Idle)
				}
			}
		}
	})
}

func TestANeighborThatDiesInARestLosesItsLink(t *testing.T) {
	r := newRestingRig(t, 0)
	dead := r.nodes[1]
	dead.gone = true
	r.run(6 * time.Minute)
	for _, n := range r.living() {
		if _, linked := n.neighbor(dead); linked {
			t.Errorf("%s still has it", n.name)
		}
	}
}

func TestANodeWithoutTicksIsNotIdle(t *testing.T) {
	r := newRestingRig(t, 0)
	n := r.nodes[1]
	r.forgotten = map[gossip.Conn]bool{}
	for conn := range n.peers {
		r.forgotten[conn] = true
	}
	n.reachesNoSource = true
	for _, other := range r.receivers()[1:] {
		other.gone = true
	}
	if r.run(5 * time.Second); n.Idle {
		t.Error("it is cut off, and idle")
	}
}

// A node of v0.5.0 never says that it is idle, and closes a link that is silent for 8 s.
func TestANeighborThatIsNotIdleGetsHeartbeatsAndOwesThem(t *testing.T) {
	r := newRestingRig(t, 0)
	n, heardAt, longest := r.nodes[1], r.Now(), time.Duration(0)
	old := r.addPuppetThat(n, func(gossip.Message) { heardAt, longest = r.Now(), max(longest, r.Now()-heardAt) })
	r.run(time.Minute)
	if longest = max(longest, r.Now()-heardAt); longest > 4*time.Second || old.closed || !n.Idle {
		t.Errorf("the longest silence was %v; closed: %v, idle: %v", longest, old.closed, n.Idle)
	}
	old.node.gone = true
	r.run(9 * time.Second)
	if _, linked := n.neighbor(old.node); linked {
		t.Error("its silence was excused")
	}
}

func TestClocksThatPartInARestDoNotChangeALinksLength(t *testing.T) {
	const rest, drift = 2 * time.Minute, 12 * time.Millisecond
	r := newRestingRig(t, 0)
	n, neighbor := r.nodes[1], r.source
	peer := n.Peers[slices.IndexFunc(n.Peers, func(p *gossip.Peer) bool { return p.Source })]
	began, length := r.Now(), peer.Distance
	r.run(rest)
	status := peer.Status
	status.Sent, status.Echo, status.Held = r.Now(), began+1, rest-length-drift
	if n.hear(neighbor, &status); peer.Distance != length {
		t.Errorf("it was %v, and is %v", length, peer.Distance)
	}
}
