package stream_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// cutText signs a body of dispatch commands, with its parts compressed by a function, or not at all.
func cutText(signer *stream.Signer, size int, compressPart func([]byte) []byte) (*stream.Signed, []*stream.Piece) {
	block := stream.Block{Header: stream.Header{Number: 7, FirstIndex: 61, Count: 10, Grain: 2}, Body: dispatch.Text(size)}
	epoch, layout := stream.Epoch{Number: 1}, stream.Layout{Parts: block.Grain.PartsOf(size)}
	if compressPart == nil {
		return stream.Cut(signer, epoch, block, layout)
	}
	var row []byte
	for part := range layout.Parts {
		from, to := block.Grain.PartRange(size, part)
		row = append(row, compressPart(block.Body[from:to])...)
	}
	return stream.CutCompressed(signer, epoch, block, layout, row)
}

func compressedAt(level compress.Level) func([]byte) []byte {
	return func(part []byte) []byte { return new(compress.Compressor).Append(nil, part, level) }
}

func TestPiecesOfCoresThatCompressDifferentlyJoin(t *testing.T) {
	ways := []func([]byte) []byte{compressedAt(compress.Tight), nil, compressedAt(compress.Light)}
	for _, size := range []int{900, 64 << 10, 64<<10 + 1, 200_000} {
		var cuts [][]*stream.Piece
		var signers []*stream.Key
		for i, way := range ways {
			signer, key := keys(byte(i + 1))
			whole, pieces := cutText(signer, size, way)
			if !whole.Verify(key) {
				t.Fatalf("core %d's whole block of %d bytes does not verify", i, size)
			}
			cuts, signers = append(cuts, pieces), append(signers, key)
		}
		for first := range ways {
			var got []*stream.Piece
			for part := range cuts[0] {
				from := (first + part) % len(ways)
				got = append(got, checkPiece(signers[from], encodePiece(cuts[from][part])))
			}
			if slices.Contains(got, nil) {
				t.Fatalf("a piece of %d bytes does not verify alone", size)
			}
			joined, err := stream.Join(nil, got...)
			if err != nil || !bytes.Equal(joined.Body, dispatch.Text(size)) || !joined.Verify(signers[first]) {
				t.Errorf("%d bytes do not join to a block that a subscriber can verify: %v", size, err)
			}
		}
	}
}

func TestARelayCanPassOnOnlyTheBytesThatTheCoreCompressed(t *testing.T) {
	signer, key := keys(1)
	for _, size := range []int{3000, 66_000} {
		whole, pieces := cutText(signer, size, compressedAt(compress.Tight))
		_, plainPieces := cutText(signer, size, nil)
		piece, plain := pieces[len(pieces)-1], plainPieces[len(pieces)-1]
		for what, body := range map[string][]byte{
			"stored":          compressedAt(compress.None)(plain.Body),
			"compressed less": compressedAt(compress.Light)(plain.Body),
			"with padding":    slices.Concat(piece.Body, []byte{0, 0, 0}),
		} {
			if same, err := compress.Decompress(nil, body, size); err != nil || !bytes.Equal(same, plain.Body) {
				t.Fatalf("the part %s does not decompress to the same bytes: %v", what, err)
			}
			forged := *piece
			forged.Body = body
			if checkPiece(key, encodePiece(&forged)) != nil {
				t.Errorf("the same part verifies %s", what)
			}
		}
		plain.Seal = whole.Seal
		if checkPiece(key, encodePiece(plain)) != nil {
			t.Error("the seal of a compressed block holds for a plain piece")
		}
		const signerBytes = 4 // which only pick the key
		wire := encodePiece(piece)
		signatureAt := bytes.Index(wire, piece.Signature[:])
		for i := range wire {
			wire[i] ^= 1
			if (i < signatureAt-signerBytes || i >= signatureAt) && checkPiece(key, wire) != nil {
				t.Errorf("byte %d of a compressed piece is not covered", i)
			}
			wire[i] ^= 1
		}
	}
}

func TestEvenWhatACoreHasSignedDecompressesWithinBounds(t *testing.T) {
	signer, key := keys(1)
	_, pieces := cutText(signer, 1000, func(part []byte) []byte {
		bomb := codec.NewReader(compressedAt(compress.Tight)(make([]byte, 8<<20)))
		level, _ := bomb.Uint(), bomb.Uint()
		return codec.AppendBytes(codec.AppendUint(codec.AppendUint(nil, level), len(part)), bomb.Bytes())
	})
	if _, err := stream.Join(nil, checkPiece(key, encodePiece(pieces[0]))); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("a part that outgrows its length gives %v", err)
	}
	pieces[0].Body = compressedAt(compress.Tight)(make([]byte, stream.MaxPieceBytes+1))
	r := codec.NewReader(encodePiece(pieces[0]))
	stream.ReadPiece(r)
	if r.Err() == nil {
		t.Error("a piece may claim more than the largest part")
	}
	_, pieces = cutText(signer, 64<<10, compressedAt(compress.Tight))
	if _, err := stream.Join(nil, slices.Repeat(pieces, 33)...); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("parts that outgrow the largest block give %v", err)
	}
}
