package stream_test

import (
	"testing"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
)

func TestOnlyTheZeroHeaderIsOfBlock0(t *testing.T) {
	for _, h := range []stream.Header{{}, {Count: 1}, {Time: 1, FirstIndex: 5}, {Grain: 1}} {
		r := codec.NewReader(h.Append(nil))
		if got := stream.ReadHeader(r); (r.Close() == nil) != (h == stream.Header{}) {
			t.Errorf("%+v is read as %+v, with error %v", h, got, r.Err())
		}
	}
}
