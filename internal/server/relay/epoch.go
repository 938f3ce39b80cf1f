package relay

// Which history a node follows, and which readers it serves from it.
//
// A receiver that has seen a signed history follows the epoch of the highest, and no other.
//
// A history from before format 5 is not signed, nor is a branch. As a rule the later of those is the
// cluster's. But they are ordered by the cores' clocks, and an operator can put an earlier one's disks
// back. Only one has a majority, and so ticks: where that contradicts the order, it decides.

import (
	"cmp"
	"time"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// rivalPatience is for how long ticks must contradict the order of epochs. Those of an epoch
	// that has ended may arrive for up to stream.DeliveryDeadline.
	rivalPatience = stream.DeliveryDeadline * 3 / 2
	// maxAskedEpochs bounds what readers can make a node remember.
	maxAskedEpochs = subscribe.MaxSubscriptions
)

// rivals is what a node knows of epochs other than its own. The relay's mutex guards it.
type rivals struct {
	// abandoned is a later epoch that the node has left. Neighbors may still be in it.
	abandoned stream.Epoch
	// abandonedBranch is the same for a branch of its own epoch.
	abandonedBranch stream.Branch
	// ticks has those of the other branches of its epoch.
	ticks map[stream.Branch]tickRun
	// enteredAt is when the node last started afresh, and tickedAt when it last took a tick.
	// Ticks have come with no long gap since tickingAt.
	enteredAt, tickedAt, tickingAt time.Duration
	// askedAt has when a reader first asked for each later epoch.
	askedAt map[uint64]time.Duration
}

// followHistory has a receiver give up an epoch that a signed history has replaced.
func (r *Relay) followHistory() {
	now := r.lock()
	defer r.unlock()
	if !r.closed && r.epoch.Number != 0 && r.ruledOut(r.epoch) {
		r.enterEpoch(now, r.credentials().History().Epoch)
	}
}

// ruledOut reports whether the highest signed history, if there is one, has another epoch.
func (r *Relay) ruledOut(epoch stream.Epoch) bool {
	signed := r.credentials().History().Epoch
	return signed.Number != 0 && epoch != signed
}

// inEpoch reports whether the machine may have what a neighbor sent. A receiver
// follows a later epoch. A neighbor in any other epoch is told of this one and
// dropped, since the two mean different blocks by the same numbers.
func (r *Relay) inEpoch(now time.Duration, id gossip.Conn, epoch stream.Epoch) bool {
	if epoch.Number > r.epoch.Number && epoch != r.rivals.abandoned && r.source == nil && !r.ruledOut(epoch) {
		r.enterEpoch(now, epoch)
	}
	if r.links[id] != nil && epoch != r.epoch {
		r.dismiss(now, id)
	}
	return r.links[id] != nil
}

// dismiss tells a neighbor of this node's history, and drops it.
func (r *Relay) dismiss(now time.Duration, id gossip.Conn) {
	if r.tick.Epoch.Number != 0 {
		r.sendTick(r.links[id], r.tick)
	}
	actions{r}.Close(id)
	r.machine.Closed(now, id)
}

// tellEpoch has a core that is in touch with a majority begin each connection with its
// tick, so that a node learns the epoch even if the core has no room for it.
func (r *Relay) tellEpoch(l *link) {
	if r.source != nil && r.source.wasLive && r.tick.Stamp != 0 {
		r.sendTick(l, r.tick)
	}
}

// followMajority acts on a tick of another history, unless word of the receiver's own comes in
// time. It follows a core's. Another receiver could be replaying old ticks, so on its word
// this one only joins its own branch afresh, which takes it to the cores.
func (r *Relay) followMajority(now time.Duration, id gossip.Conn, t stream.Tick) {
	r.followRival(now, t)
	if r.source != nil || r.links[id] == nil || r.ruledOut(t.Epoch) || (t.Epoch == r.epoch && !r.undone(lastOf(t))) {
		return
	}
	// Each such tick sets a timer, and all come due at once. The first clears r.branch, so the others must not read it.
	own, ownBranch, heardAt := r.epoch, r.branch, r.heardAt
	fromCore := r.links[id].Peer().Role == identity.Core
	time.AfterFunc(heardAt+rivalPatience-now, func() {
		now := r.lock()
		defer r.unlock()
		switch {
		case r.closed || r.epoch != own || r.heardAt != heardAt || r.ruledOut(t.Epoch):
		case fromCore && t.Epoch == own:
			r.rivals.abandonedBranch = ownBranch
			r.enterEpoch(now, own)
		case fromCore:
			r.rivals.abandoned = own
			r.enterEpoch(now, t.Epoch)
		case now-r.rivals.enteredAt > rivalPatience:
			r.enterEpoch(now, own)
			r.branch = ownBranch
		}
	})
}

// enterEpoch moves to another history. All that the machine and its neighbors
// know of each other is in the old one's block numbers, so it starts afresh.
func (r *Relay) enterEpoch(now time.Duration, epoch stream.Epoch) {
	was := r.epoch
	r.rivals.askedAt, r.rivals.enteredAt = nil, now
	r.epoch, r.tick, r.head, r.nextIndex = epoch, stream.Tick{}, 0, 0
	r.branch, r.idle, r.offer.epoch = stream.Branch{}, nil, stream.Epoch{}
	r.trim = stream.Trim{}
	r.proofs.leaveHistory()
	r.loss.Store(nil)
	r.progress.Restart()
	if was.Number != 0 {
		if epoch.Number != 0 && epoch != was {
			r.config.Node.Logger().Warn("the cluster was restored or formatted again", "epoch", epoch.Number, "first_index", epoch.FirstIndex)
		}
		for id := range r.links {
			actions{r}.Close(id)
		}
		r.retired = r.counters()
		r.clearSpool()
		r.machine.Discard()
		r.newMachine(now)
	}
	for _, c := range r.cursors {
		c.opened = c.opened && was.Number == 0
		c.wake.Raise()
	}
}

// admits reports whether a subscriber may read now. One from a later epoch waits for
// the node to follow, unless the node's own goes on. The caller holds the mutex.
func (r *Relay) admits(at subscribe.Position) (bool, error) {
	if r.closed {
		return false, cmp.Or(r.tick.Format.Check(), subscribe.ErrClosed)
	}
	if r.epoch.Number == 0 {
		return false, nil
	}
	switch ok, err := at.Admits(r.epoch, r.branch); {
	case err != nil && max(r.nextIndex, 1) < r.epoch.FirstIndex:
		return false, nil // it has yet to see the branches that the epoch goes on from
	case ok || err != nil:
		return ok, err
	}
	askedAt, known := r.rivals.askedAt[at.Epoch]
	switch {
	case at.Epoch == r.rivals.abandoned.Number, at.Epoch == r.rivals.abandonedBranch.Number, known && r.rivals.tickedAt-max(askedAt, r.rivals.tickingAt) > rivalPatience:
		err := at.Prove(r.epoch, r.branch) // the reader's later history was given up
		return err == nil, err
	case !known:
		if len(r.rivals.askedAt) == 0 || len(r.rivals.askedAt) >= maxAskedEpochs {
			r.rivals.askedAt = map[uint64]time.Duration{}
		}
		r.rivals.askedAt[at.Epoch] = time.Since(r.started)
	}
	return false, nil
}

// remindAskers has the readers that wait for a later epoch look again, after a tick. One
// that ends a silence proves little, for it may be as old as that.
func (r *Relay) remindAskers(now time.Duration) {
	if now-r.rivals.tickedAt > stream.DeliveryDeadline {
		r.rivals.tickingAt = now
	}
	if r.rivals.tickedAt = now; len(r.rivals.askedAt) > 0 {
		r.signalCursors()
	}
}
