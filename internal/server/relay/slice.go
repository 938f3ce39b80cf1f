package relay

// The slices of a piece are its encoding, cut anywhere. They follow each other on one connection, with other
// frames in between. Nothing in them counts until the last has come, and the piece is checked as any other.

import (
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// slice is a decoded one.
type slice struct {
	bytes []byte
	last  bool
}

// unshared is memory that the garbage collector frees.
type unshared struct{}

// Release implements transport.Shared.
func (unshared) Release() {}

func (a actions) SendSlice(id gossip.Conn, envelope gossip.Envelope, s gossip.Slice) {
	l := a.links[id]
	if l == nil {
		return
	}
	if s.Of != nil {
		piece := s.Of.Data.(*held)
		if !a.announce(l, piece) {
			return
		}
		l.unsliced = append(piece.AppendHead(nil), piece.Body...)
	}
	next := l.unsliced
	if l.unsliced = nil; !s.Last {
		cut := min(s.Bytes, len(next))
		next, l.unsliced = next[:cut], next[cut:]
	}
	if !l.SendPaced(a.config.Pacer, unshared{}, sliceFrameHead(envelope, s.Last), next) {
		l.Abort(errBacklog)
	}
}

// gather keeps a slice, and returns the unchecked piece if it was the last.
func (r *Relay) gather(l *link, s *slice) (*stream.Piece, error) {
	if len(l.gathered)+len(s.bytes) > maxFrameBytes {
		return nil, codec.ErrMalformed
	}
	l.gathered = append(l.gathered, s.bytes...)
	r.pin(l, len(s.bytes))
	if !s.last {
		return nil, nil
	}
	whole := codec.NewReader(slices.Clone(l.gathered)) // the machine counts no spare capacity
	r.dropSlices(l)
	piece := stream.ReadPiece(whole)
	return piece, whole.Close()
}

func (r *Relay) dropSlices(l *link) {
	r.pin(l, -len(l.gathered))
	l.gathered = nil
}
