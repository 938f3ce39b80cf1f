package stream

import "tidewater.example/tidewater/internal/base/codec"

const (
	// Lanes is the number of lanes that pieces are dealt into.
	Lanes = 4
	// MaxPieceBytes is the largest body that is one piece.
	MaxPieceBytes = 256 << 10
	// MaxParts is the most pieces that a block has.
	MaxParts = MaxBodyBytes / (coarsePartBytes >> FinestGrain)

	coarsePartBytes = MaxPieceBytes / 2
)

// Grain says how finely a block is cut: its parts are 128 KiB, halved so many times.
// A body of up to two parts stays whole. Blocks of formats 1 and 2 have grain 0.
type Grain uint8

// FinestGrain makes parts of 16 KiB, which is what BLAKE3 hashes at once.
const FinestGrain Grain = 3

// GrainFor returns the grain with the largest parts that are within a size, or else the finest.
func GrainFor(partBytes int) (g Grain) {
	for g < FinestGrain && g.PartBytes() > partBytes {
		g++
	}
	return g
}

// ReadGrain reads a Grain that was written as a uvarint.
func ReadGrain(r *codec.Reader) Grain { return Grain(r.Int(int(FinestGrain))) }

// PartBytes returns the size of each part but a block's last.
func (g Grain) PartBytes() int { return coarsePartBytes >> g }

// PartsOf returns how many pieces a body of some size makes.
func (g Grain) PartsOf(bodyBytes int) int {
	if bodyBytes <= 2*g.PartBytes() {
		return 1
	}
	return (bodyBytes + g.PartBytes() - 1) / g.PartBytes()
}

// PartRange returns which bytes of a body are a part.
func (g Grain) PartRange(bodyBytes, part int) (from, to int) {
	if g.PartsOf(bodyBytes) == 1 {
		return 0, bodyBytes
	}
	return part * g.PartBytes(), min((part+1)*g.PartBytes(), bodyBytes)
}

// Lane returns the lane of a block's part.
func Lane(number uint64, part int) int { return int((number + uint64(part)) % Lanes) }

// Layout says how a block lies in the lanes. It is signed with the block, so a
// relay cannot leave a piece out of a lane unnoticed.
type Layout struct {
	Parts int
	// skips holds Skips for the first Lanes parts, in two bits each.
	skips uint8
}

// NewLayout lays out a block of so many parts. partsBefore(n) is the parts of the block
// n places before it, or MaxParts if there is none, or that is not known.
func NewLayout(parts int, partsBefore func(n int) int) Layout {
	l := Layout{Parts: parts}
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

// append appends a byte each for Parts and skips. The first part has the lowest two bits of skips.
func (l Layout) append(b []byte) []byte { return append(b, byte(l.Parts), l.skips) }

func readLayout(r *codec.Reader) (l Layout) {
	if b := r.Take(2); b != nil && b[0] >= 1 && b[0] <= MaxParts {
		return Layout{Parts: int(b[0]), skips: b[1]}
	}
	r.Fail()
	return l
}
