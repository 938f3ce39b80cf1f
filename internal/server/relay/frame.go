package relay

import (
	"math"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// A gossip frame's first byte says what the rest is.
const (
	frameMessage = 0 // a gossip.Message
	framePiece   = 1 // a gossip.Envelope, then a stream.Piece
	frameTick    = 2 // a stream.Tick
	frameWarrant = 3 // a core's warrant: see signers.go
	frameSlice   = 4 // a gossip.Envelope, whether it is the last, then some bytes of a stream.Piece
)

// maxFrameBytes bounds any frame.
const maxFrameBytes = 1 + gossip.MaxEnvelopeBytes + stream.MaxPieceHeadBytes + stream.MaxPieceBytes

// frame is a decoded gossip frame. Exactly one of message, piece, slice, tick and warrant is set.
type frame struct {
	message  gossip.Message
	envelope gossip.Envelope
	piece    *stream.Piece
	slice    *slice
	tick     *stream.Tick
	warrant  []byte
}

func messageFrame(m gossip.Message) []byte {
	return gossip.AppendMessage(append(make([]byte, 0, 64), frameMessage), m)
}

// pieceFrameHead returns all of a piece's frame but its body.
func pieceFrameHead(envelope gossip.Envelope, piece *stream.Piece) []byte {
	const usualBytes = 384
	head := append(make([]byte, 0, usualBytes+len(piece.Keys)), piece.Format.NumberOf(framePiece))
	return piece.AppendHead(envelope.Append(head))
}

func sliceFrameHead(envelope gossip.Envelope, last bool) []byte {
	return codec.AppendBool(envelope.Append([]byte{frameSlice}), last)
}

func tickFrame(t stream.Tick) []byte { return t.Append([]byte{frameTick}) }

// parseFrame decodes and does not verify. Only a piece's body and a slice alias b. It may return codec.ErrUnknownKind.
func parseFrame(b []byte) (f frame, err error) {
	r := codec.NewReader(b)
	switch stream.KindOf(r.Int(math.MaxInt32)) {
	case frameWarrant:
		f.warrant = append([]byte{}, r.Rest()...)
	case framePiece:
		f.envelope = gossip.ReadEnvelope(r)
		f.piece = stream.ReadPiece(r)
	case frameSlice:
		f.envelope = gossip.ReadEnvelope(r)
		f.slice = &slice{last: r.Bool(), bytes: r.Rest()}
	case frameTick:
		f.tick = new(stream.ReadTick(r))
	case frameMessage:
		if r.Err() != nil || r.Len() > gossip.MaxMessageBytes {
			return f, codec.ErrMalformed
		}
		f.message, err = gossip.ParseMessage(r.Rest())
		return f, err
	default:
		return f, codec.ErrUnknownKind
	}
	return f, r.Close()
}
