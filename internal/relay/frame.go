package relay

import (
	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// A gossip frame's first byte says what the rest is.
const (
	frameMessage = 0 // a gossip.Message
	frameBlock   = 1 // a gossip.Envelope, then a stream.Signed
	frameTick    = 2 // a stream.Tick
	frameWarrant = 3 // a core's warrant: see signers.go
)

// maxBlockHeadBytes bounds what precedes the body in a block's frame.
const maxBlockHeadBytes = 1 + 11 + stream.MaxHeadBytes

// frame is a decoded gossip frame. Exactly one of message, block, tick and warrant is set.
type frame struct {
	message  gossip.Message
	envelope gossip.Envelope
	block    *stream.Signed
	tick     *stream.Tick
	warrant  []byte
}

func messageFrame(m gossip.Message) []byte {
	return m.Append(append(make([]byte, 0, 64), frameMessage))
}

// blockFrameHead returns all of a block's frame but its body.
func blockFrameHead(envelope gossip.Envelope, block *stream.Signed) []byte {
	return block.AppendHead(envelope.Append(append(make([]byte, 0, maxBlockHeadBytes), frameBlock)))
}

func tickFrame(t stream.Tick) []byte { return t.Append([]byte{frameTick}) }

// parseFrame decodes and does not verify. Only a block's body aliases b.
func parseFrame(b []byte) (f frame, err error) {
	r := codec.NewReader(b)
	switch r.Int(frameWarrant) {
	case frameWarrant:
		f.warrant = append([]byte{}, r.Rest()...)
	case frameBlock:
		f.envelope = gossip.ReadEnvelope(r)
		f.block = stream.ReadSigned(r)
	case frameTick:
		f.tick = new(stream.ReadTick(r))
	default:
		if r.Err() != nil || r.Len() > gossip.MaxMessageBytes {
			return f, codec.ErrMalformed
		}
		f.message, err = gossip.ParseMessage(r.Rest())
		return f, err
	}
	return f, r.Close()
}
