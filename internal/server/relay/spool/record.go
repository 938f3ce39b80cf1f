package spool

// A segment is a file of records:
//
//	record:  head | body
//	head:    kind, 1 byte | length, 4 | first index, 8 | next index, 8 | floor, 8 | CRC-32C of the body, 4 | of the head, 4
//	body:    a core's warrant, or:  length uvarint | stream.Piece | length uvarint | stream.Piece | ...

import (
	"encoding/binary"
	"hash/crc32"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/gossip"
	"tidewater.example/tidewater/internal/stream"
)

// The kinds of records.
const (
	// laneRecord is a chunk. Only the process that wrote it reads it.
	laneRecord = iota + 1
	// blocksRecord has all pieces of the blocks from its first index up to its next, in order.
	blocksRecord
	// warrantRecord comes before a segment's first block of that signer.
	warrantRecord
)

const (
	headBytes = 37
	// maxRecordBytes leaves room for the heads of the largest block's pieces, after a full chunk.
	maxRecordBytes = gossip.SpoolReadBytes + 2*stream.MaxBodyBytes
)

// head begins a record. Only one of blocks has indexes.
type head struct {
	Kind               uint8
	Length             uint32
	First, Next, Floor uint64
	Checksum           uint32
}

// seal completes a head, and returns the record in parts.
func (h *head) seal(body [][]byte) [][]byte {
	for _, part := range body {
		h.Length, h.Checksum = h.Length+uint32(len(part)), crc32.Update(h.Checksum, castagnoli, part)
	}
	b, _ := binary.Append(make([]byte, 0, headBytes), binary.BigEndian, h) // its size is fixed
	return append([][]byte{binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))}, body...)
}

// readHead reports whether some bytes begin with a head.
func readHead(b []byte) (h head, ok bool) {
	n, err := binary.Decode(b, binary.BigEndian, &h)
	ok = err == nil && len(b) >= headBytes && binary.BigEndian.Uint32(b[n:]) == crc32.Checksum(b[:n], castagnoli)
	return h, ok && h.Length <= maxRecordBytes
}

// bytes returns the size of the record.
func (h head) bytes() int64 { return headBytes + int64(h.Length) }

// appendPieces appends the parts of a body, which share the pieces' memory.
func appendPieces(body [][]byte, entries []Entry) [][]byte {
	for _, e := range entries {
		head := e.AppendHead(nil)
		body = append(body, codec.AppendUint(nil, len(head)+len(e.Body)), head, e.Body)
	}
	return body
}

// readPieces returns those of a body, which they alias.
func readPieces(body []byte) (pieces []*stream.Piece, _ error) {
	r := codec.NewReader(body)
	for r.Len() > 0 && r.Err() == nil {
		piece := codec.NewReader(r.Bytes())
		if pieces = append(pieces, stream.ReadPiece(piece)); piece.Close() != nil {
			return nil, errDamaged
		}
	}
	if r.Close() != nil {
		return nil, errDamaged
	}
	return pieces, nil
}
