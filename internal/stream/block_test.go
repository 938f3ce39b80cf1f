package stream_test

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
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

func TestAHeaderOfALaterFormatIsPassedOnAsItCame(t *testing.T) {
	known := stream.Header{
		Format: stream.Format5 + 1, Number: 2, FirstIndex: 3, Count: 4, LastSlot: 5, LastClient: 6, Time: 7, Grain: 1,
		Restores: 11, Branch: stream.Branch{Number: 8, FirstIndex: 1, FirstBlock: 1}, Lease: stream.LeaseClock{Time: 9, Trail: 10},
	}
	const sizeAt = 3
	plain := known.Append(nil)
	if got := stream.ReadHeader(codec.NewReader(plain)); got != known {
		t.Fatalf("wrote %+v, and read %+v", known, got)
	}
	later := slices.Concat(plain, []byte("more"))
	later[sizeAt] += byte(len("more"))
	r := codec.NewReader(later)
	if again := stream.ReadHeader(r).Append(nil); !bytes.Equal(again, later) || r.Close() != nil {
		t.Errorf("%v is passed on as %v, with error %v", later, again, r.Err())
	}
}
