package tidewater

import (
	"context"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// oneBlock is a source that has the same block at every position.
type oneBlock struct{ block stream.Signed }

func (o *oneBlock) Open() (subscribe.Cursor, error) { return o, nil }

func (o *oneBlock) Block(context.Context, subscribe.Position) (*stream.Signed, error) {
	return &o.block, nil
}

func (*oneBlock) Close() {}

func TestNoCommandOfAMalformedBlockIsDelivered(t *testing.T) {
	var source oneBlock
	source.block.Header = stream.Header{Format: stream.Format5, Number: 1, FirstIndex: 1, Count: 2}
	source.block.Body = stream.AppendCommand(stream.AppendSender(nil, 7, "east", nil), 1, nil, []byte("the only one"))
	reader := Reader{source: &source, board: progress.NewBoard()}
	for from := uint64(1); from <= 2; from++ {
		for command, err := range reader.Subscribe(t.Context(), From(from)) {
			if err == nil || !strings.Contains(err.Error(), "malformed") {
				t.Fatalf("from %d: got %+v, %v", from, command, err)
			}
		}
	}
}
