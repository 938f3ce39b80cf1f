package stream

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"tidewater.example/tidewater/internal/codec"
)

// A snapshot travels as a run of blocks, its pieces, whose numbers lie far beyond
// the stream's. A piece's number is also its index, and says where its run ends:
//
//	31 bits that follow from the snapshot | place of the last piece, 14 bits | place, 14 bits
const (
	// PieceBytes is the size of each piece but the last.
	PieceBytes = 256 << 10
	// MaxSnapshotBytes is the size of the largest snapshot.
	MaxSnapshotBytes = PieceBytes << placeBits
	// FirstPieceNumber is above the number of every block and the index of every command.
	FirstPieceNumber = 1 << 56

	// pieceNumbers is how many numbers there are for pieces. They end at 1<<59.
	pieceNumbers = 7 * FirstPieceNumber
	placeBits    = 14
	placeMask    = 1<<placeBits - 1
)

// Snapshot names an application's state as of a command. The zero Snapshot is none.
type Snapshot struct {
	// Index is that of the last command that the state includes.
	Index uint64
	Size  int64
	// Hash is the SHA-256 of the state.
	Hash [sha256.Size]byte
}

// Newer orders snapshots by index. The hash only breaks a tie.
func (s Snapshot) Newer(o Snapshot) bool {
	return cmp.Or(cmp.Compare(s.Index, o.Index), bytes.Compare(s.Hash[:], o.Hash[:])) > 0
}

// Pieces returns the number of pieces. An empty state has one.
func (s Snapshot) Pieces() int { return int(max(s.Size-1, 0)/PieceBytes) + 1 }

// PieceSize returns the size of the piece at a place, from 0.
func (s Snapshot) PieceSize(place int) int {
	return int(min(s.Size-int64(place)*PieceBytes, PieceBytes))
}

// PieceHeader returns the header of the piece at a place. It repeats the
// snapshot's index and the start of its hash, so that a signature covers them.
func (s Snapshot) PieceHeader(place int) Header {
	sum := sha256.Sum256(s.Append(nil))
	id := binary.LittleEndian.Uint64(sum[:]) % pieceNumbers >> (2 * placeBits)
	number := FirstPieceNumber + (id<<placeBits+uint64(s.Pieces()-1))<<placeBits + uint64(place)
	return Header{Number: number, FirstIndex: number, Count: 1, LastSlot: s.Index, LastClient: ClientID(binary.LittleEndian.Uint64(s.Hash[:]))}
}

// IsPiece reports whether a block's number, or an index, is that of a piece.
func IsPiece(number uint64) bool { return number-FirstPieceNumber < pieceNumbers }

// PieceRun returns the numbers of the first and the last piece of the snapshot that a piece belongs to.
func PieceRun(number uint64) (first, last uint64) {
	first = number &^ placeMask
	return first, first + number>>placeBits&placeMask
}

// Append appends the encoding of s: index uvarint | size uvarint | hash, or a zero for none.
func (s Snapshot) Append(b []byte) []byte {
	if b = codec.AppendUint(b, s.Index); s.Index == 0 {
		return b
	}
	return append(codec.AppendUint(b, s.Size), s.Hash[:]...)
}

// ReadSnapshot reads what Snapshot.Append wrote.
func ReadSnapshot(r *codec.Reader) (s Snapshot) {
	if s.Index = r.Uint(); s.Index > 0 {
		if s.Size = int64(r.Uint()); uint64(s.Size) > MaxSnapshotBytes {
			s.Size = 0
			r.Fail()
		}
		copy(s.Hash[:], r.Take(len(s.Hash)))
	}
	return s
}
