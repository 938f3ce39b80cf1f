package relay

// Each core signs with its own key. Before a node first sends a neighbor
// something that a key signed, it sends that key's warrant. So a signature of an
// unknown signer is the neighbor's fault. One of a lapsed signer is not, since
// word of a revocation takes time to spread.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// doubtFor is how long the other cores have to bear out how far a revoked one
// said that the stream reaches.
const doubtFor = 3 * tickInterval

func (r *Relay) credentials() *identity.Credentials { return r.config.Node.Credentials() }

// checkSigned checks a frame's signature, if it has one, and takes in a warrant.
func (r *Relay) checkSigned(f frame) error {
	switch {
	case f.warrant != nil:
		return r.credentials().AddWarrant(f.warrant)
	case f.piece != nil:
		return r.checkPiece(f.piece)
	case f.tick != nil:
		return r.credentials().CheckSigned(f.tick.Signer, f.tick.Verify)
	}
	return nil
}

func (r *Relay) lapsed(signer stream.SignerID) bool {
	_, err := r.credentials().Warrant(signer)
	return err != nil
}

// introduce sees to it that a neighbor knows a signer, and reports whether that
// signer's work may be sent. The caller holds the mutex.
func (r *Relay) introduce(l *link, signer stream.SignerID) bool {
	warrant, err := r.credentials().Warrant(signer)
	if err != nil {
		return false
	}
	if !slices.Contains(l.knows, signer) {
		if l.knows = append(l.knows, signer); !l.Send(append([]byte{frameWarrant}, warrant...)) {
			l.Abort(errBacklog)
		}
	}
	return true
}

// introduceBlock is introduce for a block that the machine counts as sent. If it
// cannot be, as when its signer has just expired, the link ends.
func (r *Relay) introduceBlock(l *link, block *stream.Signed) bool {
	if r.introduce(l, block.Signer) {
		return true
	}
	l.Abort(identity.ErrLapsed)
	go r.forgetLapsed()
	return false
}

// sendTick sends a tick, unless its signer has lapsed. The caller holds the mutex.
func (r *Relay) sendTick(l *link, t stream.Tick) {
	if l != nil && r.introduce(l, t.Signer) && !l.Send(tickFrame(t)) {
		l.Abort(errBacklog)
	}
}

// forgetLapsed drops the blocks that lapsed signers signed. The cores sign them
// again for whoever still needs them.
func (r *Relay) forgetLapsed() {
	_ = r.credentials().Reload() // a core's renewal, if its old key was revoked; status reports a bad one
	r.lock()
	defer r.unlock()
	r.machine.Forget(func(p gossip.Piece) bool { return r.lapsed(p.Data.(*held).Signer) })
	if s := r.source; s != nil && slices.ContainsFunc(s.signed.blocks, func(b *stream.Signed) bool { return r.lapsed(b.Signer) }) {
		s.signed = recent{}
	}
	if r.idle != nil && r.lapsed(r.idle.Signer) {
		r.idle = nil
	}
	r.signalCursors()
	if r.source == nil && slices.ContainsFunc(r.believed, r.lapsed) {
		r.believed = slices.DeleteFunc(r.believed, r.lapsed)
		r.clearSpool()
		r.proofs = proofs{}
		r.doubt()
	}
}

// believe notes that a signer has had a say in the node's epoch, head or tick.
// The caller holds the mutex.
func (r *Relay) believe(signer stream.SignerID) {
	if !slices.Contains(r.believed, signer) {
		r.believed = append(r.believed, signer)
	}
}

// doubt has the node start afresh unless other cores soon go on from its epoch,
// branch, head and tick, any of which a thief may have made up. The caller holds the mutex.
func (r *Relay) doubt() {
	epoch, head, stamp := r.epoch, r.head, r.tick.Stamp
	time.AfterFunc(doubtFor, func() {
		now := r.lock()
		defer r.unlock()
		switch {
		case r.closed, r.epoch != epoch, r.tick.Stamp > stamp && r.tick.Last >= head && r.tick.Branch == r.branch:
		case r.head > head:
			r.doubt() // a busy stream may bring no ticks, so the stamp is still in doubt
		default:
			r.config.Node.Logger().Warn("no core bears out what a revoked one signed; joining the stream afresh", "block", head)
			r.enterEpoch(now, stream.Epoch{})
		}
	})
}
