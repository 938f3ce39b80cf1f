package stream

// A block travels between nodes whole if it is small, and in pieces otherwise.
// Each piece can be checked and passed on by itself: it is a branch of the BLAKE3
// tree whose root the core signed, and it carries the tops of all such branches.

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"

	"tidewater.example/tidewater/internal/codec"
)

const (
	// Lanes is the number of lanes that pieces are dealt into.
	Lanes = 4
	// MaxPieceBytes is the largest body that is one piece. A larger one is cut into parts of partBytes.
	MaxPieceBytes = 256 << 10
	partBytes     = 128 << 10
	// MaxParts is the most pieces that a block has.
	MaxParts = MaxBodyBytes / partBytes
	// MaxPieceHeadBytes is the size of the longest result of Piece.AppendHead.
	MaxPieceHeadBytes = MaxHeadBytes + 1 + MaxParts*len(Hash{})
)

// Lane returns the lane of a block's part.
func Lane(number uint64, part int) int { return int((number + uint64(part)) % Lanes) }

// PartsOf returns how many pieces a body of some size makes.
func PartsOf(bodyBytes int) int {
	if bodyBytes <= MaxPieceBytes {
		return 1
	}
	return (bodyBytes + partBytes - 1) / partBytes
}

// PartRange returns which bytes of a body are a part.
func PartRange(bodyBytes, part int) (from, to int) {
	if bodyBytes <= MaxPieceBytes {
		return 0, bodyBytes
	}
	return part * partBytes, min((part+1)*partBytes, bodyBytes)
}

// Layout says how a block lies in the lanes. It is signed with the block, so a
// relay cannot leave a piece out of a lane unnoticed.
type Layout struct {
	Parts int
	// skips holds Skips for the first Lanes parts, in two bits each.
	skips uint8
}

// NewLayout lays out a body. partsBefore(n) is the parts of the block n places
// before it, or MaxParts if there is none, or that is not known.
func NewLayout(bodyBytes int, partsBefore func(n int) int) Layout {
	l := Layout{Parts: PartsOf(bodyBytes)}
	for part := range min(l.Parts, Lanes) {
		skips := 0
		for (part+skips+1)%Lanes > 0 && partsBefore(skips+1) <= (part+skips+1)%Lanes {
			skips++
		}
		l.skips |= uint8(skips) << (2 * part)
	}
	return l
}

// Skips returns how many blocks right before this one have no piece in a part's lane.
func (l Layout) Skips(part int) int { return int(l.skips >> (2 * part) % Lanes) }

func (l Layout) append(b []byte) []byte { return append(b, byte(l.Parts), l.skips) }

func readLayout(r *codec.Reader) (l Layout) {
	if b := r.Take(2); b != nil && b[0] >= 1 && b[0] <= MaxParts {
		return Layout{Parts: int(b[0]), skips: b[1]}
	}
	r.Fail()
	return l
}

// Piece is a part of a signed block. Its Body is that part's bytes alone.
//
//	the head of Signed | part | each part's chaining value, 32 bytes, if there are several | bytes, to the end
type Piece struct {
	Signed
	Part int
	tops [][8]uint32
}

// Cut signs a block, and returns it whole and in pieces, which share its body.
func Cut(signer *Signer, epoch Epoch, block Block, layout Layout) (*Signed, []*Piece) {
	pieces := make([]*Piece, layout.Parts)
	var tops [][8]uint32
	for part := range pieces {
		from, to := PartRange(len(block.Body), part)
		pieces[part] = &Piece{Signed: Signed{Block: Block{Body: block.Body[from:to]}}, Part: part}
		if layout.Parts > 1 {
			tops = append(tops, pieces[part].top())
		}
	}
	pieces[0].tops = tops
	whole := &Signed{Block: block, Epoch: epoch, Layout: layout}
	whole.Seal = signer.seal(whole.statement(pieces[0].root()))
	for _, p := range pieces {
		p.Header, p.Epoch, p.Layout, p.Seal, p.tops = block.Header, epoch, layout, whole.Seal, tops
	}
	return whole, pieces
}

func (p *Piece) top() [8]uint32 {
	return guts.ChainingValue(hashTree(p.Body, uint64(p.Part*partBytes/guts.ChunkSize)))
}

// root returns the hash of the whole body, if the piece is what it says.
func (p *Piece) root() Hash {
	if len(p.tops) == 0 {
		return HashBody(p.Body)
	}
	return rootHash(joinTops(p.tops))
}

// joinTops returns the node above two or more neighboring branches.
func joinTops(tops [][8]uint32) guts.Node {
	top := func(tops [][8]uint32) [8]uint32 {
		if len(tops) == 1 {
			return tops[0]
		}
		return guts.ChainingValue(joinTops(tops))
	}
	split := 1 << (bits.Len(uint(len(tops)-1)) - 1)
	return guts.ParentNode(top(tops[:split]), top(tops[split:]), &guts.IV, 0)
}

// Verify reports whether the holder of key signed a block with exactly this part.
func (p *Piece) Verify(key *Key) bool {
	return (len(p.tops) == 0 || p.top() == p.tops[p.Part]) && key.verify(p.statement(p.root()), &p.Signature)
}

// AppendHead appends all of the encoding but the bytes of the part.
func (p *Piece) AppendHead(b []byte) []byte {
	b = codec.AppendUint(p.Signed.AppendHead(b), p.Part)
	for _, top := range p.tops {
		for _, word := range top {
			b = binary.LittleEndian.AppendUint32(b, word)
		}
	}
	return b
}

// ReadPiece reads a head and takes the rest of the input as the part, without
// copying it. It does not verify.
func ReadPiece(r *codec.Reader) *Piece {
	p := &Piece{Signed: readHead(r)}
	if p.Part = r.Int(max(p.Parts-1, 0)); p.Parts > 1 {
		p.tops = make([][8]uint32, p.Parts)
		if _, err := binary.Decode(r.Take(p.Parts*len(Hash{})), binary.LittleEndian, p.tops); err != nil {
			r.Fail()
		}
	}
	if p.Body = r.Rest(); len(p.Body) > MaxPieceBytes {
		r.Fail()
	}
	return p
}

// Join puts the checked pieces of a block together, in order, in buffer.
func Join(buffer []byte, pieces ...*Piece) *Signed {
	whole := pieces[0].Signed
	whole.Body = buffer[:0]
	for _, p := range pieces {
		whole.Body = append(whole.Body, p.Body...)
	}
	return &whole
}
