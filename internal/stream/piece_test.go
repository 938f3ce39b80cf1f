package stream_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// cutBlock signs a body of random bytes, which follows small blocks.
func cutBlock(grain stream.Grain, bodyBytes int) (*stream.Signed, []*stream.Piece) {
	signer, _ := keys(1)
	body := make([]byte, bodyBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body) // it never fails
	block := stream.Block{Header: stream.Header{Number: 7, FirstIndex: 61, Count: 10, Grain: grain}, Body: body}
	return stream.Cut(signer, stream.Epoch{Number: 1}, block, stream.NewLayout(grain.PartsOf(bodyBytes), func(int) int { return 1 }))
}

func encodePiece(p *stream.Piece) []byte { return append(p.AppendHead(nil), p.Body...) }

// checkPiece returns the piece that some bytes encode, if a core signed it.
func checkPiece(key *stream.Key, wire []byte) *stream.Piece {
	r := codec.NewReader(wire)
	if p := stream.ReadPiece(r); r.Close() == nil && new(p.Claim()).Verify(key, &p.Signature) {
		return p
	}
	return nil
}

func TestPiecesOfEverySizeVerifyAloneAndJoinToTheSignedBlock(t *testing.T) {
	for grain := range stream.FinestGrain + 1 {
		cutEverySize(t, grain)
	}
}

func cutEverySize(t *testing.T, grain stream.Grain) {
	_, key := keys(1)
	_, otherKey := keys(2)
	sizes := []int{0, 1, 1024, 1025, stream.MaxBodyBytes - 5*grain.PartBytes() - 1, stream.MaxBodyBytes}
	for size := 2 * grain.PartBytes(); size < 16*grain.PartBytes(); size += grain.PartBytes() {
		sizes = append(sizes, size-1, size, size+1, size+1025)
	}
	for _, size := range sizes {
		whole, pieces := cutBlock(grain, size)
		var got []*stream.Piece
		for _, p := range pieces {
			wire := encodePiece(p)
			if got = append(got, checkPiece(key, wire)); got[p.Part] == nil || checkPiece(otherKey, wire) != nil {
				t.Fatalf("part %d of %d bytes does not verify with its own key alone", p.Part, size)
			}
			if len(p.Body) > 2*grain.PartBytes() || len(wire)-len(p.Body) > stream.MaxPieceHeadBytes {
				t.Errorf("part %d of %d bytes takes %d", p.Part, size, len(wire))
			}
		}
		joined, err := stream.Join(nil, got...)
		if err != nil {
			t.Fatal(err)
		}
		if len(got) > stream.MaxParts || !bytes.Equal(joined.Body, whole.Body) || joined.Header != whole.Header || !joined.Verify(key) || !whole.Verify(key) {
			t.Errorf("%d bytes in %d pieces do not join to the signed block", size, len(got))
		}
	}
}

func TestAPiecesSignatureCoversEveryByte(t *testing.T) {
	_, key := keys(1)
	for _, size := range []int{100, stream.MaxPieceBytes + 100, 3*stream.MaxPieceBytes + 100} {
		_, pieces := cutBlock(2, size)
		for _, p := range []*stream.Piece{pieces[0], pieces[len(pieces)-1]} {
			wire := encodePiece(p)
			head := len(wire) - len(p.Body)
			// The signer's id only picks the key, so a wrong one fails there.
			const signerBytes = 4
			signerAt := bytes.Index(wire, p.Signature[:]) - signerBytes
			for i := 0; i < len(wire); i++ {
				wire[i] ^= 1
				if (i < signerAt || i >= signerAt+signerBytes) && checkPiece(key, wire) != nil {
					t.Errorf("byte %d of part %d of %d bytes is not covered", i, p.Part, size)
				}
				if wire[i] ^= 1; i > head+100 {
					i += 1000 // still in each chunk of the hash
				}
			}
			if checkPiece(key, wire[:len(wire)-1]) != nil || checkPiece(key, append(wire, 0)) != nil {
				t.Errorf("part %d of %d bytes verifies at another length", p.Part, size)
			}
		}
	}
}

// A hash tree has many cuts with the same root. If a second one verified, a relay
// could have a receiver join pieces of both, and deliver bytes twice or not at all.
func TestNoOtherCutOfTheSameBodyVerifies(t *testing.T) {
	_, key := keys(1)
	whole, pieces := cutBlock(0, 2*stream.MaxPieceBytes)
	for _, p := range pieces {
		for part := range pieces {
			for _, body := range [][]byte{pieces[part].Body, whole.Body[:stream.MaxPieceBytes], whole.Body[stream.MaxPieceBytes:], nil} {
				forged := *p
				if forged.Body = body; !bytes.Equal(body, p.Body) && checkPiece(key, encodePiece(&forged)) != nil {
					t.Errorf("part %d verifies with %d other bytes", p.Part, len(body))
				}
			}
		}
	}
	// The halves of the body are the two branches under its root.
	signer, _ := keys(1)
	for parts := 1; parts < len(pieces); parts++ {
		forged := &stream.Piece{Signed: *whole}
		if parts > 1 {
			_, other := stream.Cut(signer, whole.Epoch, whole.Block, stream.Layout{Parts: parts})
			forged = other[0]
		}
		if forged.Seal, forged.Parts = whole.Seal, parts; checkPiece(key, encodePiece(forged)) != nil {
			t.Errorf("it verifies in %d parts", parts)
		}
	}
	for grain := stream.Grain(1); grain <= stream.FinestGrain; grain++ {
		_, finer := cutBlock(grain, len(whole.Body))
		if finer[0].Seal = whole.Seal; checkPiece(key, encodePiece(finer[0])) != nil {
			t.Errorf("it verifies at grain %d", grain)
		}
	}
	if checkPiece(key, encodePiece(&stream.Piece{Signed: *whole})) != nil {
		t.Error("the whole block verifies as its first part")
	}
}

// In each lane, a piece says how far back the one before it is. So a receiver can
// tell that it has missed none.
func TestSkipsLeadBackToTheLanesLastPiece(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	parts := []int{stream.MaxParts} // of the blocks so far; there is no block 0
	var last [stream.Lanes]int
	for number := 1; number < 10_000; number++ {
		size := 1 + random.IntN(stream.MaxBodyBytes>>random.IntN(5))
		layout := stream.NewLayout(stream.Grain(random.IntN(4)).PartsOf(size), func(n int) int { return parts[max(number-n, 0)] })
		parts = append(parts, layout.Parts)
		for part := range layout.Parts {
			lane := stream.Lane(uint64(number), part)
			if want := max(number-last[lane]-1, 0); layout.Skips(part) != want {
				t.Fatalf("part %d skips %d blocks, not %d, when the latest have %v parts", part, layout.Skips(part), want, parts[max(number-4, 0):])
			}
			last[lane] = number
		}
	}
}

func FuzzReadPiece(f *testing.F) {
	_, key := keys(1)
	var signed [][]byte
	for _, size := range []int{100, stream.MaxPieceBytes + 100} {
		_, pieces := cutBlock(stream.FinestGrain, size)
		for _, p := range pieces {
			signed = append(signed, p.Body)
		}
		f.Add(encodePiece(pieces[len(pieces)-1]))
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		p := checkPiece(key, wire)
		if p == nil {
			return
		}
		if !slices.ContainsFunc(signed, func(body []byte) bool { return bytes.Equal(body, p.Body) }) || checkPiece(key, encodePiece(p)) == nil {
			t.Errorf("part %d of %d, of %d bytes, verifies", p.Part, p.Parts, len(p.Body))
		}
	})
}
