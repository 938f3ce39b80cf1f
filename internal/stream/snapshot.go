package stream

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"tidewater.example/tidewater/internal/base/codec"
)

// A snapshot travels as a run of blocks, its chunks, whose numbers lie far beyond
// the stream's. A chunk's number is also its index, and says where its run ends:
//
//	31 bits that follow from the snapshot | place of the last chunk, 14 bits | place, 14 bits
const (
	// ChunkBytes is the size of each chunk but the last.
	ChunkBytes = 256 << 10
	// MaxSnapshotBytes is the size of the largest snapshot.
	MaxSnapshotBytes = ChunkBytes << placeBits
	// FirstChunkNumber is above the number of every block and the index of every command.
	FirstChunkNumber = 1 << 56

	// chunkNumbers is how many numbers there are for chunks. They end at 1<<59.
	chunkNumbers = 7 * FirstChunkNumber
	placeBits    = 14
	placeMask    = 1<<placeBits - 1
)

// Snapshot names an application's state as of a command. The zero Snapshot is none.
type Snapshot struct {
	// Application names the snapshot's line. It is empty in the unnamed line.
	Application string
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

// Chunks returns the number of chunks. An empty state has one.
func (s Snapshot) Chunks() int { return int(max(s.Size-1, 0)/ChunkBytes) + 1 }

// ChunkSize returns the size of the chunk at a place, from 0.
func (s Snapshot) ChunkSize(place int) int {
	return int(min(s.Size-int64(place)*ChunkBytes, ChunkBytes))
}

// ChunkHeader returns the header of the chunk at a place. It holds a digest of all
// that names the snapshot, so that a signature covers that, and the application's name too.
// A core adds the branch of the snapshot's last command.
func (s Snapshot) ChunkHeader(place int) Header {
	sum := sha256.Sum256(s.Append(codec.AppendBytes(nil, s.Application)))
	id := binary.LittleEndian.Uint64(sum[:]) % chunkNumbers >> (2 * placeBits)
	number := FirstChunkNumber + (id<<placeBits+uint64(s.Chunks()-1))<<placeBits + uint64(place)
	return Header{Number: number, FirstIndex: number, Count: 1,
		LastSlot: binary.LittleEndian.Uint64(sum[8:]), LastClient: ClientID(binary.LittleEndian.Uint64(sum[16:]))}
}

// IsChunk reports whether a block's number, or an index, is that of a chunk.
func IsChunk(number uint64) bool { return number-FirstChunkNumber < chunkNumbers }

// ChunkRun returns the numbers of the first and the last chunk of the snapshot that a chunk belongs to.
func ChunkRun(number uint64) (first, last uint64) {
	first = number &^ placeMask
	return first, first + number>>placeBits&placeMask
}

// Append appends the encoding of s within its line: index uvarint | size uvarint | hash, or a zero for none.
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
