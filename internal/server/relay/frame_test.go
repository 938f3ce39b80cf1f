package relay

import (
	"bytes"
	"reflect"
	"testing"

	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// BlockFrame, TickFrame and WarrantFrame let the tests outside the package play a neighbor.
func BlockFrame(block *stream.Signed) []byte {
	return append(pieceFrameHead(gossip.Envelope{}, &stream.Piece{Signed: *block}), block.Body...)
}

func MessageFrame(m gossip.Message) []byte { return messageFrame(m) }

// MessageIn returns the message in a frame, or nil.
func MessageIn(b []byte) gossip.Message {
	f, _ := parseFrame(b)
	return f.message
}

func TickFrame(t stream.Tick) []byte { return tickFrame(t) }

func WarrantFrame(warrant []byte) []byte { return append([]byte{frameWarrant}, warrant...) }

func FuzzParseFrame(f *testing.F) {
	f.Add(BlockFrame(&stream.Signed{Block: stream.Block{Header: stream.Header{Number: 3}, Body: []byte("body")}, Layout: stream.Layout{Parts: 1}}))
	f.Add(TickFrame(stream.Tick{Last: 3, Stamp: 9}))
	f.Add([]byte{frameMessage, 1, 2, 3})
	f.Fuzz(func(t *testing.T, b []byte) {
		parsed, err := parseFrame(bytes.Clone(b))
		if err != nil {
			return
		}
		switch {
		case parsed.piece != nil:
			b = append(pieceFrameHead(parsed.envelope, parsed.piece), parsed.piece.Body...)
		case parsed.tick != nil:
			b = tickFrame(*parsed.tick)
		case parsed.warrant != nil:
			b = WarrantFrame(parsed.warrant)
		default:
			b = messageFrame(parsed.message)
		}
		if again, err := parseFrame(b); err != nil || !reflect.DeepEqual(again, parsed) {
			t.Fatalf("%+v came back as %+v, %v", parsed, again, err)
		}
	})
}

func SliceFrame(bytes []byte, last bool) []byte {
	return append(sliceFrameHead(gossip.Envelope{}, last), bytes...)
}
