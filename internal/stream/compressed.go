package stream

// A core may compress the parts of a block, each by itself. It then signs two hashes: that of the plain body, as ever,
// and as the first of the additions the root of a tree over the compressed parts. A relay checks a piece against that
// root, so it decompresses nothing to pass it on, and can pass on no other bytes than those that the core made.
// All cores cut a body at the same places, so the pieces of different signers join, however each has compressed.

import (
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream/compress"
)

// compressedRoot returns the root of the tree over a block's compressed parts, if they are compressed.
func (a Additions) compressedRoot() (root Hash, compressed bool) {
	if len(a) <= len(root) || int(a[0]) != len(root) {
		return root, false
	}
	copy(root[:], a[1:])
	return root, true
}

// Compressed reports whether the piece's Body is a row of package compress.
func (p *Piece) Compressed() bool {
	_, compressed := p.Additions.compressedRoot()
	return compressed
}

// PlainBytes returns the size of the part once it is decompressed.
func (p *Piece) PlainBytes() int {
	if p.Compressed() {
		return p.plainBytes
	}
	return len(p.Body)
}

// Cuts returns where each of a block's parts but the first begins.
func (b Block) Cuts() (cuts []int) {
	for part := 1; part < b.Grain.PartsOf(len(b.Body)); part++ {
		cuts = append(cuts, part*b.Grain.PartBytes())
	}
	return cuts
}

// CutCompressed is Cut for a block whose body has been compressed into a row, with no run across its Cuts.
// The pieces share the row. The whole block has the plain body.
func CutCompressed(signer *Signer, epoch Epoch, block Block, layout Layout, row []byte) (*Signed, []*Piece) {
	whole, pieces := split(epoch, block, layout)
	plain, runs := HashBody(block.Body), compress.RunsOf(row)
	for _, p := range pieces {
		from, to := block.Grain.PartRange(len(block.Body), p.Part)
		size := 0
		for _, run := range runs.Slice(from, to, 0) {
			size, p.plainBytes = size+len(run.Row), p.plainBytes+run.To-run.From
		}
		if p.plainBytes != to-from {
			panic("stream: a row was not cut where its block is")
		}
		p.Body, p.plainHash, row = row[:size], plain, row[size:]
	}
	root := rootHash(linkPaths(pieces))
	whole.Additions = Additions(codec.AppendBytes(nil, root[:]))
	sealAll(signer, whole, plain, pieces)
	return whole, pieces
}

// readCompressed reads a compressed piece's bytes.
func (p *Piece) readCompressed(r *codec.Reader) {
	p.Body = r.Rest()
	var err error
	p.plainBytes, err = compress.PlainBytes(p.Body, MaxPieceBytes)
	if err != nil {
		r.Fail()
	}
}

// bodyHash returns the hash of the plain body that the piece would be a part of. It is zero, which no core
// signs, if the piece's bytes are not those of its additions.
func (p *Piece) bodyHash() Hash {
	reached := rootHash(p.climb(p.Parts, p.Part, p.path))
	switch root, compressed := p.Additions.compressedRoot(); {
	case !compressed:
		return reached
	case reached == root:
		return p.plainHash
	default:
		return Hash{}
	}
}

// appendPlain appends the part to those before it.
func (p *Piece) appendPlain(body []byte) ([]byte, error) {
	if p.Compressed() {
		return compress.Decompress(body, p.Body, max(MaxBodyBytes-len(body), 0))
	}
	return append(body, p.Body...), nil
}
