package subscribe

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/stream"
)

func TestOneSignatureProvesARunOfSkippedBlocks(t *testing.T) {
	core, wanted := identitytest.New(t, 1).Core(0), stream.Prefixes{"east"}.Selection()
	var wire [][]byte
	var previous *stream.Signed
	for i, key := range []string{"west", "north", "east", "west", "south"} {
		n := uint64(i + 1)
		previous = stream.Sign(core.StreamSigner().After(previous), stream.Epoch{Number: 1}, stream.Block{
			Header: stream.Header{Format: stream.Format5, Number: n, FirstIndex: n, Count: 1},
			Body:   stream.AppendCommand(stream.AppendSender(nil, 1, "app", nil), n, []byte(key), make([]byte, 50<<10)),
		})
		if previous.Lacks(wanted) {
			wire = append(wire, previous.AppendOutline(nil))
		} else {
			wire = append(wire, previous.AppendExcerpt(nil, wanted))
		}
	}
	var verified []uint64
	verify := func(s *stream.Signed) error {
		verified = append(verified, s.Number)
		return core.CheckSigned(s.Signer, s.Verify)
	}
	genuine, err := readOutlines(wire, wanted, verify)
	if err != nil || !slices.Equal(verified, []uint64{5, 3}) {
		t.Fatalf("it checked the signatures of %v, and got %v", verified, err)
	}

	same := func(a, b *stream.Signed) bool {
		return a.Epoch == b.Epoch && a.Header == b.Header && a.Keys == b.Keys && bytes.Equal(a.Body, b.Body)
	}
	for i, outline := range wire {
		for bit := range 8 * min(len(outline), 256) {
			outline[bit/8] ^= 1 << (bit % 8)
			got, err := readOutlines(wire, wanted, verify)
			if err == nil && !slices.EqualFunc(got, genuine, same) {
				t.Fatalf("outline %d passes with bit %d changed", i, bit)
			}
			outline[bit/8] ^= 1 << (bit % 8)
		}
	}
}
