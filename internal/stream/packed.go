package stream

// A core may pack the parts of a block, each by itself. It then signs two hashes: that of the plain body, as ever,
// and as the first of the additions the root of a tree over the packed parts. A relay checks a piece against that
// root, so it unpacks nothing to pass it on, and can pass on no other bytes than those that the core made.
// All cores cut a body at the same places, so the pieces of different signers join, however each has packed.

import (
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream/pack"
)

// packedRoot returns the root of the tree over a block's packed parts, if they are packed.
func (a Additions) packedRoot() (root Hash, packed bool) {
	if len(a) <= len(root) || int(a[0]) != len(root) {
		return root, false
	}
	copy(root[:], a[1:])
	return root, true
}

// Packed reports whether the piece's Body is a row of package pack.
func (p *Piece) Packed() bool {
	_, packed := p.Additions.packedRoot()
	return packed
}

// PlainBytes returns the size of the part once it is unpacked.
func (p *Piece) PlainBytes() int {
	if p.Packed() {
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

// CutPacked is Cut for a block whose body has been packed into a row, with no run across its Cuts.
// The pieces share the row. The whole block has the plain body.
func CutPacked(signer *Signer, epoch Epoch, block Block, layout Layout, row []byte) (*Signed, []*Piece) {
	whole, pieces := split(epoch, block, layout)
	plain, runs := HashBody(block.Body), pack.RunsOf(row)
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

// readPacked reads a packed piece's bytes.
func (p *Piece) readPacked(r *codec.Reader) {
	p.Body = r.Rest()
	var err error
	p.plainBytes, err = pack.PlainBytes(p.Body, MaxPieceBytes)
	if err != nil {
		r.Fail()
	}
}

// bodyHash returns the hash of the plain body that the piece would be a part of. It is zero, which no core
// signs, if the piece's bytes are not those of its additions.
func (p *Piece) bodyHash() Hash {
	reached := rootHash(p.climb(p.Parts, p.Part, p.path))
	switch root, packed := p.Additions.packedRoot(); {
	case !packed:
		return reached
	case reached == root:
		return p.plainHash
	default:
		return Hash{}
	}
}

// appendPlain appends the part to those before it.
func (p *Piece) appendPlain(body []byte) ([]byte, error) {
	if p.Packed() {
		return pack.Unpack(body, p.Body, max(MaxBodyBytes-len(body), 0))
	}
	return append(body, p.Body...), nil
}
