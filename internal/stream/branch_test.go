package stream_test

import (
	"math"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

func TestABranchRecallsTheLatestForks(t *testing.T) {
	// Branch n has the indexes from base+10n on. Before each comes one without a command.
	const base, count = math.MaxUint64 - 1000, 2 * stream.MaxForks
	var b stream.Branch
	for n := uint64(1); n <= count; n++ {
		first := stream.Header{Number: n, FirstIndex: base + 10*n, Lease: stream.LeaseClock{Time: 1}}
		b = b.Next(base+2*n-1, first).Next(base+2*n, first)
		r := codec.NewReader(b.Append(nil))
		if read := stream.ReadBranch(r); read != b || r.Close() != nil {
			t.Fatalf("wrote %+v, and read %+v", b, read)
		}
	}
	for n := uint64(1); n <= count; n++ {
		want := base + 2*max(n, count-stream.MaxForks)
		if first, last := b.Before(base+10*n+1), b.Before(base+10*n+10); first != want || last != want {
			t.Errorf("branch %d's first and last commands are in %d and %d, want %d", n, first, last, want)
		}
	}
	head := stream.Signed{Block: stream.Block{Header: stream.Header{Branch: b}}}
	if size := len(head.AppendHead(nil)); size > stream.MaxHeadBytes {
		t.Errorf("a head has %d bytes", size)
	}
}

func TestABlockOfFormat2BeginsTheBranchThatItsCoresGaveIt(t *testing.T) {
	b := stream.Branch{Number: 30, FirstIndex: 10, FirstBlock: 5}.Next(50, stream.Header{Number: 9, FirstIndex: 30})
	if got := b.Append(nil); string(got) != string([]byte{50, 30, 30, 9}) {
		t.Errorf("got %v", got)
	}
}
