package paxos

// A block that is large for a cursor's window travels in pieces. Whole, it could take seconds on a thin line. It would
// hold up the batches behind it, and its parent would seem to have failed.

import (
	"bytes"
	"hash/crc32"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

// Whole describes a block's payload. Cores may compress a block differently, so only pieces of one Whole are joined.
type Whole struct {
	Header stream.Header
	// Epoch is as in Block.
	Epoch uint64
	// Compressed says that the payload is a row.
	Compressed bool
	// Bytes and Sum are the payload's size and CRC-32. BodyBytes is the size of the block's body.
	Bytes, BodyBytes int
	Sum              uint32
}

// cost returns the share of blockCost that falls to the payload from one offset to another.
func (w Whole) cost(from, to int) int {
	upTo := func(offset int) int { return int(int64(w.BodyBytes+recordCostBytes) * int64(offset) / int64(w.Bytes)) }
	return upTo(to) - upTo(from)
}

// cutter is a block that a Feed has yet to send from an offset on.
type cutter struct {
	whole   Whole
	payload []byte
	offset  int
}

func newCutter(m Block) *cutter {
	payload, _ := Payload(m)
	return &cutter{payload: payload, whole: Whole{
		Header: m.Header, Epoch: m.Epoch, Compressed: m.Compressed != nil,
		Bytes: len(payload), BodyBytes: len(m.Body), Sum: crc32.ChecksumIEEE(payload),
	}}
}

func (c *cutter) done() bool { return c.offset == len(c.payload) }

func (c *cutter) next() BlockPiece {
	end := min(c.offset+pieceBytes, len(c.payload))
	piece := BlockPiece{Whole: c.whole, Offset: c.offset, Piece: c.payload[c.offset:end]}
	c.offset = end
	return piece
}

func (m BlockPiece) cost() int { return m.Whole.cost(m.Offset, m.Offset+len(m.Piece)) }

// fits reports whether a Feed could have cut the piece.
func (m BlockPiece) fits() bool {
	w := m.Whole
	return m.Offset < w.Bytes && w.Bytes <= w.BodyBytes && m.Offset%pieceBytes == 0 && len(m.Piece) == min(pieceBytes, w.Bytes-m.Offset)
}

// joiner is a block of which some pieces have come. They may come in any order, and more than once.
type joiner struct {
	whole Whole
	// pieces are by offset. cost is theirs together.
	pieces map[int][]byte
	cost   int
}

// add takes a piece that fits the same Whole, and reports whether all have come.
func (j *joiner) add(m BlockPiece) (complete bool) {
	if j.pieces[m.Offset] == nil {
		j.pieces[m.Offset], j.cost = m.Piece, j.cost+m.cost()
	}
	return len(j.pieces)*pieceBytes >= j.whole.Bytes
}

// block returns false if the pieces do not make what their Whole describes.
func (j *joiner) block() (_ stream.Block, ok bool) {
	var inOrder [][]byte
	for _, offset := range slices.Sorted(maps.Keys(j.pieces)) {
		inOrder = append(inOrder, j.pieces[offset])
	}
	payload := bytes.Join(inOrder, nil)
	var flag []byte
	if j.whole.Compressed {
		flag = []byte{}
	}
	r := codec.NewReader(payload)
	body, row := readPayload(r, flag)
	if r.Err() != nil || crc32.ChecksumIEEE(payload) != j.whole.Sum {
		return stream.Block{}, false
	}
	return stream.Block{Header: j.whole.Header, Body: body, Runs: compress.RunsOf(row)}, true
}
