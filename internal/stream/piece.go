package stream

// A block travels between nodes whole if it is small, and in pieces otherwise.
// Each piece can be checked and passed on by itself: it is a branch of the BLAKE3
// tree whose root the core signed, and it carries the path from there to the root.

import (
	"fmt"

	"lukechampine.com/blake3/guts"

	"tidewater.example/tidewater/internal/base/codec"
)

const (
	// maxPathLength is the height of a tree of MaxParts.
	maxPathLength = 7
	// MaxPieceHeadBytes is the size of the longest result of Piece.AppendHead.
	MaxPieceHeadBytes = MaxHeadBytes + 1 + (maxPathLength+1)*len(Hash{}) + 3 + MaxKeyListBytes
)

// chainingValue stands for a branch of the tree.
type chainingValue = [8]uint32

// Piece is a part of a signed block. Its Body is that part's bytes alone, as they travel.
//
//	the head of Signed | part | path: chaining values of 32 bytes | if compressed, the plain body's hash |
//	in part 0 of a block with keys, its KeyList as bytes | bytes, to the end
type Piece struct {
	Signed
	Part int
	// path has the sibling of each branch that holds the part, from the lowest up.
	path []chainingValue
	// plainBytes is set if it is Compressed, and plainHash also by Claim.
	plainHash  Hash
	plainBytes int
}

// Cut signs a block, and returns it whole and in pieces, which share its body.
func Cut(signer *Signer, epoch Epoch, block Block, layout Layout) (*Signed, []*Piece) {
	whole, pieces := split(epoch, block, layout)
	sealAll(signer, whole, rootHash(linkPaths(pieces)), pieces)
	return whole, pieces
}

func split(epoch Epoch, block Block, layout Layout) (*Signed, []*Piece) {
	block.Runs = nil
	whole := &Signed{Block: block, Epoch: epoch, Layout: layout}
	pieces := make([]*Piece, layout.Parts)
	for part := range pieces {
		from, to := block.Grain.PartRange(len(block.Body), part)
		pieces[part] = &Piece{Signed: *whole, Part: part, path: make([]chainingValue, 0, pathLength(layout.Parts, part))}
		pieces[part].Body = block.Body[from:to]
	}
	return whole, pieces
}

func sealAll(signer *Signer, whole *Signed, body Hash, pieces []*Piece) {
	whole.addKeyList(signer.previous)
	pieces[0].Keys = whole.Keys
	whole.Seal = signer.seal(whole.statement(body))
	for _, p := range pieces {
		p.Additions, p.Seal = whole.Additions, whole.Seal
	}
}

// linkPaths returns the top of the branch over some pieces, and extends their paths up to it.
func linkPaths(pieces []*Piece) guts.Node {
	if len(pieces) == 1 {
		return pieces[0].leaf()
	}
	split := leftShare(len(pieces))
	left, right := guts.ChainingValue(linkPaths(pieces[:split])), guts.ChainingValue(linkPaths(pieces[split:]))
	for _, p := range pieces[:split] {
		p.path = append(p.path, right)
	}
	for _, p := range pieces[split:] {
		p.path = append(p.path, left)
	}
	return guts.ParentNode(left, right, &guts.IV, 0)
}

// pathLength returns how far below the root a part lies.
func pathLength(parts, part int) (length int) {
	for ; parts > 1; length++ {
		if split := leftShare(parts); part < split {
			parts = split
		} else {
			parts, part = parts-split, part-split
		}
	}
	return length
}

func (p *Piece) leaf() guts.Node {
	return hashTree(p.Body, uint64(p.Part*p.Grain.PartBytes()/guts.ChunkSize))
}

// climb returns the top of a branch of so many parts, of which the piece is one.
func (p *Piece) climb(parts, part int, path []chainingValue) guts.Node {
	if parts == 1 {
		return p.leaf()
	}
	split, below, sibling := leftShare(parts), path[:len(path)-1], path[len(path)-1]
	if part < split {
		return guts.ParentNode(guts.ChainingValue(p.climb(split, part, below)), sibling, &guts.IV, 0)
	}
	return guts.ParentNode(sibling, guts.ChainingValue(p.climb(parts-split, part-split, below)), &guts.IV, 0)
}

// Claim is all that a block's signature covers. The pieces of one block make the same.
type Claim struct {
	epoch     Epoch
	header    Header
	layout    Layout
	additions Additions
	body      Hash
}

// Claim hashes the piece, and returns what a core must have signed for it to be true.
// The piece keeps the hash, so it must not be shared yet.
func (p *Piece) Claim() Claim {
	body := p.bodyHash()
	if !p.Compressed() {
		p.plainHash = body
	}
	if p.Part == 0 && !p.hasTrueKeyList() {
		body = Hash{} // which no core signs
	}
	return Claim{p.Epoch, p.Header, p.Layout, p.Additions, body}
}

// Verify reports whether the holder of key signed the claim.
func (c *Claim) Verify(key *Key, signature *Signature) bool {
	block := Signed{Block: Block{Header: c.header}, Epoch: c.epoch, Layout: c.layout, Additions: c.additions}
	return key.verify(block.statement(c.body), signature)
}

// AppendHead appends all of the encoding but the bytes of the part.
func (p *Piece) AppendHead(b []byte) []byte {
	b = codec.AppendUint(p.Signed.AppendHead(b), p.Part)
	for _, sibling := range p.path {
		b = appendChainingValue(b, sibling)
	}
	if p.Compressed() {
		b = append(b, p.plainHash[:]...)
	}
	if p.carriesKeyList() {
		b = codec.AppendBytes(b, p.Keys)
	}
	return b
}

func (p *Piece) carriesKeyList() bool { return p.Part == 0 && p.Additions.keyListHash() != nil }

// ReadPiece reads a head and takes the rest of the input as the part, without
// copying it. It does not verify.
func ReadPiece(r *codec.Reader) *Piece {
	p := &Piece{Signed: readHead(r)}
	p.Part = r.Int(max(p.Parts-1, 0))
	p.path = make([]chainingValue, pathLength(p.Parts, p.Part))
	for i := range p.path {
		p.path[i] = readChainingValue(r)
	}
	if p.Compressed() {
		copy(p.plainHash[:], r.Take(len(p.plainHash)))
	}
	if p.carriesKeyList() {
		p.Keys = KeyList(r.Take(r.Int(MaxKeyListBytes)))
	}
	if p.Compressed() {
		p.readCompressed(r)
	} else {
		p.Body = r.Rest()
	}
	if len(p.Body) > MaxPieceBytes {
		r.Fail()
	}
	return p
}

// Join puts the checked pieces of a block together, in order, in buffer. It fails only if a core has
// signed a part that does not decompress.
func Join(buffer []byte, pieces ...*Piece) (_ *Signed, err error) {
	whole := pieces[0].Signed
	whole.Body = buffer[:0]
	for _, p := range pieces {
		whole.Body, err = p.appendPlain(whole.Body)
		if err != nil {
			return nil, fmt.Errorf("part %d of block %d is signed, and does not decompress: %w", p.Part, p.Number, err)
		}
	}
	return &whole, nil
}
