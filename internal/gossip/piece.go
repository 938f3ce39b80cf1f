package gossip

import "tidewater.example/tidewater/internal/stream"

// Lanes is the number of lanes that pieces are dealt into.
const Lanes = stream.Lanes

const roundBits = 5 // enough for stream.MaxParts / Lanes

// Position is a place in the stream: a block's number, and a round of that block's
// parts, in which each lane is dealt one. As a cursor, it stands for the first piece
// of a lane that is not before it.
type Position uint64

func at(number uint64, part int) Position { return Position(number<<roundBits) + Position(part/Lanes) }

func (p Position) block() uint64 { return uint64(p >> roundBits) }

// part returns which part of the position's block lies there in a lane.
func (p Position) part(lane int) int {
	return int((uint64(lane)-p.block())%Lanes) + Lanes*int(p%(1<<roundBits))
}

// Piece is a part of a block, whose signature the driver has checked.
type Piece struct {
	// Number, FirstIndex and Count are those of the block's stream.Header.
	Number, FirstIndex, Count uint64
	// Part counts from 0 up to Parts.
	Part, Parts int
	// Skips is how many blocks right before this one have no piece in its lane.
	Skips int
	// Size is its length on the wire and in memory.
	Size int
	// Data is the driver's. The machine never looks inside.
	Data any
}

func (p *Piece) lane() int { return stream.Lane(p.Number, p.Part) }

// follows reports whether p is the piece that a cursor in its lane stands for.
func (p *Piece) follows(cursor Position) bool { return p.from() <= cursor && cursor < p.after() }

// from is the least cursor that stands for p.
func (p *Piece) from() Position {
	if p.Part >= Lanes {
		return at(p.Number, p.Part)
	}
	return at(p.Number-uint64(p.Skips), 0)
}

// after is the cursor once p has been taken.
func (p *Piece) after() Position {
	if p.Part+Lanes < p.Parts {
		return at(p.Number, p.Part+Lanes)
	}
	return at(p.Number+1, 0)
}

// cost is the memory that p takes, which is also what it takes of a credit.
func (p *Piece) cost() int { return p.Size + pieceOverheadBytes }

const pieceOverheadBytes = 400

// Block is all the pieces of one block, in order.
type Block []Piece

func (b Block) covers(index uint64) bool { return index-b[0].FirstIndex < b[0].Count }

// firstIn returns the first block from a cursor on that is sure to have a piece in a lane.
func firstIn(lane int, cursor Position) uint64 {
	number := cursor.block()
	if cursor > at(number, 0) {
		return number
	}
	return number + (uint64(lane)-number)%Lanes
}
