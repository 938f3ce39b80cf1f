package gossip_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/gossip/membership"
	"tidewater.example/tidewater/internal/stream"
)

func TestALeavingRelayHandsOverWithoutGapOrDelay(t *testing.T) {
	r := newRig(t, 12)
	for _, n := range r.receivers() {
		n.open(1, 1)
	}
	r.publish(300)
	before, began, copies := r.total(), r.Now(), map[*rigNode]uint64{}
	for _, n := range r.receivers() {
		copies[n] = n.Counters().DuplicateBytes
	}
	relay := slices.MaxFunc(r.receivers(), func(a, b *rigNode) int { return a.View.Load - b.View.Load })
	if relay.Leave(r.Now()); relay.Left() {
		t.Fatal("the busiest relay had no children")
	}
	r.publish(40)
	if relay.gone = relay.Left(); !relay.gone {
		t.Fatal("it still has children")
	}
	if after := r.total(); after.DuplicateBytes > before.DuplicateBytes {
		t.Errorf("the handover cost %d bytes of copies", after.DuplicateBytes-before.DuplicateBytes)
	}
	r.publish(40)
	r.run(2 * blockGap)
	if after := r.total(); after.PullsSent > before.PullsSent {
		t.Errorf("the counters went from %+v to %+v", before, after)
	}
	for _, n := range r.receivers() {
		if n == relay {
			continue
		}
		// A later move between two parents that stay costs that node the piece which proves the new one.
		for _, d := range n.report().Decisions {
			if d.At >= began && d.What != "left the parent "+relay.name && d.Why == "another is better" {
				copies[n] += blockBytes
			}
		}
		if got := n.Counters().DuplicateBytes; got > copies[n] {
			t.Errorf("%s got %d bytes of copies that no move explains", n.name, got-copies[n])
		}
		if n.expect(1, 1, 380); n.readers[1].longestGap > 5*blockGap {
			t.Errorf("%s waited %v for a block", n.name, n.readers[1].longestGap)
		}
	}
}

func TestANeighborThatBreaksTheProtocolIsShunned(t *testing.T) {
	for _, message := range []gossip.Message{&gossip.Hello{Address: "another"}, &gossip.Ack{}} {
		r := newRig(t, 2)
		r.run(10 * time.Second) // until no filler awaits its Ack
		n, bad := r.nodes[1], r.nodes[2]
		n.hear(bad, message)
		r.run(10 * time.Second)
		if report := n.report(); report.Misbehaviors != 1 || len(report.Neighbors) != 1 || !report.Connected {
			t.Errorf("after %T: %+v", message, report)
		}
	}
}

func TestConnectionsThatSayNothingAreBoundedAndClosed(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	n.open(1, 1)
	var mutes []*puppet
	for range 3 * (membership.LeastPlaces + membership.PassingLinks) {
		r.conns++
		mute := &puppet{node: &rigNode{rig: r, peers: map[gossip.Conn]*rigNode{r.conns: {gone: true}}}, conn: r.conns}
		mute.node.puppet, n.peers[r.conns], mutes = mute, mute.node, append(mutes, mute)
		n.Connected(r.Now(), r.conns, "", "", false)
	}
	open := func() int {
		return len(slices.DeleteFunc(slices.Clone(mutes), func(p *puppet) bool { return p.closed }))
	}
	if r.publish(10); open() > (membership.LeastPlaces + membership.PassingLinks) {
		t.Errorf("%d are open", open())
	}
	if r.publish(1000); open() > 0 {
		t.Errorf("%d are open after 10 s", open())
	}
	n.expect(1, 1, 1010)
}

func TestAnUnsubscribeEndsTheFeed(t *testing.T) {
	r := newRig(t, 0)
	child := r.addPuppet(r.source)
	child.subscribe(1, 1)
	r.publish(8)
	for id := range gossip.ID(2 * gossip.Lanes) { // also some that it never had
		child.send(&gossip.Unsubscribe{ID: id})
		child.send(&gossip.Unsubscribe{ID: id})
	}
	r.run(blockGap)
	if r.publish(8); !r.source.Left() || len(child.pieces) != 8 {
		t.Errorf("the child got %d pieces of the 8 that it wanted", len(child.pieces))
	}
}

func TestASilentNeighborIsSentLittleAndThenDropped(t *testing.T) {
	r := newRig(t, 3)
	n := r.nodes[2]
	n.open(1, 1)
	r.publish(20)
	n.gone = true
	for range 100 {
		r.publish(10)
		for _, other := range r.nodes {
			if link, _ := other.neighbor(n); link.UnackedBytes > gossip.MaxUnackedBytes+blockBytes {
				t.Fatalf("%s has %d bytes on their way to it", other.name, link.UnackedBytes)
			}
		}
	}
	for _, other := range r.nodes {
		if _, linked := other.neighbor(n); linked {
			t.Errorf("%s keeps its link after 10 s", other.name)
		}
	}
	n.gone = false
	r.publish(100)
	r.run(3 * time.Second)
	n.expect(1, 1, 1120)
}

func TestNeighborsThatAskButDoNotReadHoldUpNobody(t *testing.T) {
	r := newRig(t, 1, withHistory(100))
	healthy := r.nodes[1]
	reader := healthy.open(1, 1)
	for range 3 {
		deaf := r.addPuppet(r.source)
		r.run(time.Second)
		deaf.deaf = true
		deaf.subscribe(1, 1)
		if r.run(time.Second); len(deaf.pieces) == 0 || len(deaf.pieces) > gossip.MaxUnackedBytes/blockBytes+1 {
			t.Fatalf("%d blocks were sent to it", len(deaf.pieces))
		}
	}
	r.publish(1)
	reader.longestGap = 0
	r.publish(200)
	if healthy.expect(1, 1, 301); reader.longestGap > 2*blockGap {
		t.Errorf("the reader waited %v for a block", reader.longestGap)
	}
}

func TestANeighborsSubscriptionsAreBoundedAndShutNobodyOut(t *testing.T) {
	r := newRig(t, 0, withHistory(100))
	greedy, accepted := r.addPuppet(r.source), 0
	greedy.onMessage = func(message gossip.Message) {
		if verdict, ok := message.(*gossip.Verdict); ok && verdict.Accepted {
			accepted++
		}
	}
	for i := range gossip.ID(1000) {
		greedy.subscribe(1+i*gossip.Lanes, 101)
	}
	if r.run(time.Second); accepted == 0 || accepted > 500 {
		t.Errorf("%d subscriptions of 4000 were accepted", accepted)
	}
	n := r.add()
	n.open(1, 1)
	r.publish(100)
	r.run(stream.DeliveryDeadline)
	n.expect(1, 1, 200)
}

// Each answer to a Find takes a walk over the pieces in memory.
func TestRepeatsOfAFindAreNotEachLookedUp(t *testing.T) {
	const repeats = 1000
	r := newRig(t, 1)
	r.nodes[1].open(1, 1)
	r.publish(20)
	pest, answers := r.addPuppet(r.nodes[1]), 0
	pest.onMessage = func(message gossip.Message) {
		if found, ok := message.(*gossip.Found); ok {
			if answers++; found.Number != 20 {
				t.Fatalf("the answer is %+v", found)
			}
		}
	}
	for range repeats {
		pest.send(&gossip.Find{Index: firstIndexOf(20)})
	}
	r.run(blockGap)
	if answers == 0 || answers > repeats/10 {
		t.Errorf("%d of %d that came at once were looked up", answers, repeats)
	}
	r.run(time.Second)
	answers = 0
	pest.send(&gossip.Find{Index: firstIndexOf(20)})
	if r.run(blockGap); answers != 1 {
		t.Errorf("a later one got %d answers", answers)
	}
}

func TestANeighborWithManySubscriptionsDoesNotStarveALaggard(t *testing.T) {
	for _, bytes := range []int{blockBytes, stream.MaxBodyBytes} {
		for _, places := range []uint64{1, 3, 50} {
			t.Run(fmt.Sprint(bytes, " bytes at ", places), func(t *testing.T) { shareHistory(t, bytes, places) })
		}
	}
}

// shareHistory has a laggard read beside a neighbor that asks for more places than
// the source's memory holds, and that reports no queue, so as to get the largest window.
func shareHistory(t *testing.T, bytes int, places uint64) {
	const seconds, uplink = 10, 25 << 20
	r := newRig(t, 0, withHistory(100_000), withBodies(func(uint64) int { return bytes }))
	r.source.uplink = uplink
	greedy := r.addPuppet(r.source)
	for i := range places {
		greedy.subscribe(gossip.ID(1+i*gossip.Lanes), 1+1000*i)
	}
	reader := r.add().open(1, firstIndexOf(90_000))
	r.run(seconds * time.Second)
	if len(reader.numbers)*bytes < seconds*uplink/6 {
		t.Errorf("the laggard got %d blocks, and the other %d pieces", len(reader.numbers), len(greedy.pieces))
	}
	if r.source.loads > 1000*seconds {
		t.Errorf("the source read its log %d times", r.source.loads)
	}
}

func TestRequestsForRunsThatDoNotExistHoldUpNoHistory(t *testing.T) {
	r := newRig(t, 1, withHistory(1000))
	r.unreadable = func(number uint64) bool { return number >= gossip.FirstRunNumber }
	pest, n := r.addPuppet(r.source), r.nodes[1]
	n.open(1, 1)
	for i := range uint64(3000) {
		pest.subscribe(gossip.ID(1+i*gossip.Lanes), gossip.FirstRunNumber+100*i)
		r.run(time.Millisecond)
	}
	n.expect(1, 1, 1000)
}

// acceptAll has a puppet accept all subscriptions, and returns those that stand.
func acceptAll(parent *puppet) map[gossip.ID]bool {
	standing := map[gossip.ID]bool{}
	parent.onMessage = func(message gossip.Message) {
		switch message := message.(type) {
		case *gossip.Subscribe:
			standing[message.ID] = true
			parent.send(&gossip.Verdict{ID: message.ID, Accepted: true})
		case *gossip.Unsubscribe:
			delete(standing, message.ID)
		}
	}
	return standing
}

// lureAway has a node take a puppet as its parent in all lanes, while the source is down.
func lureAway(r *rig, n *rigNode) (parent *puppet, subscriptions map[gossip.ID]bool) {
	r.t.Helper()
	parent = r.addPuppet(n, wholeStream(1))
	subscriptions = acceptAll(parent)
	r.source.SetLive(r.Now(), false)
	r.timeUntil(func() bool { return len(subscriptions) == gossip.Lanes })
	return parent, subscriptions
}

func TestAParentThatPromisesAndSendsNothingIsLeft(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	n.open(1, 1)
	r.publish(10)
	lureAway(r, n)
	r.source.SetLive(r.Now(), true)
	r.publish(1)
	r.publish(100)
	n.expect(1, 1, 111)
}

func TestANodeLeavesAParentWhosePathLeadsThroughItself(t *testing.T) {
	r := newRig(t, 1)
	n := r.nodes[1]
	n.open(1, 1)
	r.publish(10)
	parent, subscriptions := lureAway(r, n)
	parent.offers = []gossip.Offer{wholeStream(1, n.Name, 2)}
	parent.receive(&gossip.Status{Sent: r.Now()})
	if r.run(5 * r.delay); len(subscriptions) > 0 {
		t.Errorf("%d lanes still go round in a loop", len(subscriptions))
	}
	if r.run(time.Second); len(subscriptions) > 0 {
		t.Errorf("%d lanes went back into the loop", len(subscriptions))
	}
}

// Orphans take each other for parents, on offers that are out of date.
func TestNoLoopOutlastsTheReturnOfTheSource(t *testing.T) {
	for _, away := range []time.Duration{100 * time.Millisecond, time.Second, 10 * time.Second} {
		r := newRig(t, 20)
		for _, n := range r.receivers() {
			n.open(1, 1)
		}
		r.publish(100)
		for _, link := range r.source.report().Neighbors {
			r.source.Close(link.Conn)
			r.source.Closed(r.Now(), link.Conn)
		}
		r.source.gone = true
		r.run(away)
		r.source.gone = false
		r.publishEvery(100, stream.DeliveryDeadline/100)
		for _, n := range r.receivers() {
			n.expect(1, 1, 200)
		}
	}
}

func TestConnectionsThatAFirewallForgotAreReplacedWithinThePromise(t *testing.T) {
	// The firewall stands in front of so many of the receivers, the busiest first.
	for _, c := range []struct{ receivers, behind int }{{1, 1}, {30, 1}, {30, 30}} {
		for _, delay := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
			t.Run(fmt.Sprint(c, delay), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, c.receivers, withBodies(func(uint64) int { return 1000 }), func(r *rig) { r.delay = delay })
				for _, n := range r.receivers() {
					n.open(1, 1)
				}
				const gap = 5 * blockGap
				r.publishEvery(100, gap)
				r.forgotten = map[gossip.Conn]bool{}
				busiest := slices.SortedStableFunc(slices.Values(r.receivers()), func(a, b *rigNode) int { return b.View.Load - a.View.Load })
				for _, n := range busiest[:c.behind] {
					for conn := range n.peers {
						r.forgotten[conn] = true
					}
				}
				for range 100 {
					r.publishEvery(1, gap)
					for _, n := range r.receivers() {
						if owed := r.archive.Last + 1 - uint64(stream.DeliveryDeadline/gap); !n.readers[1].reached(owed) {
							t.Fatalf("%s lacks block %d", n.name, owed)
						}
					}
				}
			})
		}
	}
}
