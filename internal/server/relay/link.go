package relay

import (
	"errors"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/trace"
	"tidewater.example/tidewater/internal/stream"
)

// serve reads a connection until it ends. For one that this node dialed, asker
// is the machine that wanted it.
func (r *Relay) serve(conn *transport.Conn, asker *gossip.Machine, dialed string) {
	defer conn.Close()
	now := r.lock()
	if r.closed || (asker != nil && asker != r.machine) {
		r.unlock()
		return
	}
	r.lastID++
	id := gossip.Conn(r.lastID)
	l := &link{Conn: conn}
	r.links[id] = l
	r.tellEpoch(l)
	r.machine.Connected(now, id, dialed, conn.Peer().Name, conn.Peer().Role == identity.Core)
	r.unlock()

	defer r.dropSlices(l)
	for {
		in, err := r.nextFrame(l)
		if err == nil {
			err = r.receive(id, l, in)
			in.release()
			if err == nil {
				continue
			}
			if errors.Is(err, identity.ErrLapsed) {
				r.hangUp(id, err, (*gossip.Machine).Closed)
				return
			}
			r.config.Node.Logger().Warn("dropped a neighbor for what it sent", "neighbor", conn.Peer().Name, "sent", err)
			if in.parcel != nil { // any node that has its key may have changed it on the way
				r.hangUp(id, nil, (*gossip.Machine).Garbled)
				return
			}
			r.hangUp(id, nil, (*gossip.Machine).Misbehaved)
			return
		}
		in.release()
		r.hangUp(id, err, (*gossip.Machine).Closed)
		return
	}
}

// hangUp tells the machine that a connection is over, unless it has said so itself.
func (r *Relay) hangUp(id gossip.Conn, cause error, tell func(*gossip.Machine, time.Duration, gossip.Conn)) {
	now := r.lock()
	defer r.unlock()
	if r.links[id] == nil {
		return
	}
	delete(r.links, id)
	tell(r.machine, now, id)
	if errors.Is(cause, transport.ErrRefused) {
		r.dialError = cause
	}
}

// receive checks one frame and hands it to the machine. An error is the
// neighbor's fault, unless it is identity.ErrLapsed or the frame came in a parcel.
func (r *Relay) receive(id gossip.Conn, l *link, in incoming) error {
	arrivedAt := time.Since(r.started)
	f, err := parseFrame(in.bytes)
	if errors.Is(err, codec.ErrUnknownKind) {
		return nil
	}
	if err == nil && f.slice != nil {
		f.piece, err = r.gather(l, f.slice)
		in.memory, in.parcel = nil, nil // the piece is a copy
	}
	if err != nil {
		return err
	}
	if f.tick != nil && !r.isNews(*f.tick) {
		return nil
	}
	if err := r.checkSigned(f); err != nil || f.warrant != nil {
		return err
	}

	now := r.lock()
	defer r.unlock()
	switch {
	case r.links[id] == nil:
	case f.piece != nil:
		r.believe(f.piece.Signer)
		if r.inEpoch(now, id, f.piece.Epoch) && r.inBranch(now, id, f.piece.Header) {
			if !stream.IsChunk(f.piece.Number) {
				r.reach(now, f.piece.Number, f.piece.NextIndex(), f.piece.Branch)
				r.noteIdle(&f.piece.Signed)
				r.proofs.note(&f.piece.Signed)
				r.alertSkippers(f.piece)
			}
			r.config.Trace(trace.Event{
				Kind: trace.HasPiece, Block: f.piece.Number, Part: f.piece.Part,
				From: r.links[id].Peer().Name, Held: f.envelope.Waited, Check: now - arrivedAt,
			})
			piece := hold(f.piece, in.memory)
			piece.Data.(*held).parcel = in.parcel
			r.offerToSpool(piece)
			r.machine.ReceivePiece(now, id, f.envelope, piece, arrivedAt-in.beganAt)
		}
	case f.slice != nil:
		r.machine.ReceiveSlice(now, id, f.envelope, len(f.slice.bytes))
	case f.tick != nil:
		r.believe(f.tick.Signer)
		if r.followMajority(now, id, *f.tick); r.inEpoch(now, id, f.tick.Epoch) && r.inBranch(now, id, lastOf(*f.tick)) {
			r.receiveTick(now, *f.tick)
		}
	default:
		if status, ok := f.message.(*gossip.Status); ok {
			r.remind(r.links[id], status.TickStamp)
			if l.Peer().Role == identity.Core {
				r.offer.hearCore(status)
				r.trust.hearCore(status)
			}
		}
		if _, ok := f.message.(*gossip.Ack); ok {
			r.machine.NoteSendWait(id, l.TakeWriterWait())
		}
		r.machine.Receive(now, id, f.message)
	}
	return nil
}
