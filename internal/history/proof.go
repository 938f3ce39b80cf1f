package history

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// ErrBadProof refuses a position whose proof did not come with a command.
var ErrBadProof = errors.New("the position's proof is cut short or changed: give it whole, as it came with the last command, or leave it out")

// A proof's first byte says what it has. It also keeps the text from starting with a dash.
const (
	blockOnly   = 1
	withLineage = 2
)

// Proof is what a reader keeps of the block of its last command. Its text is, in base64 for URLs, one of:
//
//	1 | block
//	2 | block | epoch | branch | CRC-32 of all before it, 4 bytes
type Proof struct {
	// Proof names the block. Its Trail is 0 in a proof that has only forks: that of an undo, and of some read indexes.
	stream.Proof
	// Lineage is the zero one for a block from before format 7.
	Lineage Lineage
}

// ProofText returns the text of the proof of a block with this lineage.
func (l Lineage) ProofText(block stream.Proof) string {
	if !block.Forks {
		l = Lineage{}
	}
	return Proof{block, l}.Text()
}

// ProofAt returns the proof of a position that came with no command. It is empty until format 7 is in force.
func (l Lineage) ProofAt(index uint64, inForce stream.Format) string {
	if inForce < stream.Format7 {
		return ""
	}
	return l.proofAt(index)
}

// proofAt returns the text of a proof that has only the forks, for the position at an index.
// Its block has the index before that, a count of 1, and zeros for the time and the trail.
func (l Lineage) proofAt(index uint64) string {
	if index <= 1 {
		return ""
	}
	return Proof{stream.Proof{FirstIndex: index - 1, Count: 1}, l}.Text()
}

// Text returns the proof as applications store it. It is empty if the proof shows nothing.
func (p Proof) Text() string {
	b := make([]byte, 0, 128)
	switch {
	case p.Lineage != Lineage{}:
		b = p.Append(append(b, withLineage))
		b = p.Lineage.Branch.Append(p.Lineage.Epoch.Append(b))
		b = appendChecksum(b)
	case p.Trail != 0:
		b = p.Append(append(b, blockOnly))
	}
	return base64.RawURLEncoding.EncodeToString(b)
}

func appendChecksum(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// ReadProof returns the position's proof. That is the zero one if it has none, or if the
// application has since moved the index away from it, or cleared the epoch.
func (p Position) ReadProof() (Proof, error) {
	if p.Proof == "" {
		return Proof{}, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(p.Proof)
	if err != nil {
		return Proof{}, ErrBadProof
	}
	proof, whole := decodeProof(data)
	if !whole {
		return Proof{}, ErrBadProof
	}
	if p.Epoch == 0 || p.Index <= proof.FirstIndex || p.Index-proof.FirstIndex > proof.Count {
		return Proof{}, nil
	}
	return proof, nil
}

func decodeProof(data []byte) (proof Proof, whole bool) {
	r := codec.NewReader(data)
	kind := r.Uint()
	proof.Proof = stream.ReadProof(r)
	if kind != withLineage {
		return proof, kind == blockOnly && r.Close() == nil
	}
	proof.Lineage = Lineage{stream.ReadEpoch(r), stream.ReadBranch(r)}
	r.Take(crc32.Size)
	if r.Close() != nil {
		return Proof{}, false
	}
	body := len(data) - crc32.Size
	return proof, binary.LittleEndian.Uint32(data[body:]) == crc32.ChecksumIEEE(data[:body])
}

// Matches reports whether the block at the proof's index ends the very same commands, whatever their epochs.
// The trail is a hash of all values up to there, but for their branches.
func (p Proof) Matches(block stream.Header) bool { return p.Trail != 0 && p.Trail == block.Lease.Trail }

// Mismatch returns the error for a position that the forks admit, although its proof does not match the block.
// Either the proof is miscopied, or a log of format 4 went on from old copies under its old epoch. No fork says where.
func (p Position) Mismatch(epoch stream.Epoch, block stream.Header) error {
	proof, err := p.ReadProof()
	if err != nil || proof.isMiscopied(block) {
		return ErrBadProof
	}
	return &UnknownHistoryError{Was: p.Epoch, Epoch: Lineage{epoch, block.Branch}.Number()}
}

// isMiscopied reports whether a proof without a checksum must have come from a block that it does not match. From
// format 5 on, another history has another epoch. Here the rest agrees too, or the trails differ in only a character.
func (p Proof) isMiscopied(block stream.Header) bool {
	const characterBits = 6
	nearly := bits.OnesCount64(p.Trail^block.Lease.Trail) <= characterBits
	p.Trail = block.Lease.Trail
	return p.Lineage == Lineage{} && block.Format >= stream.Format5 && (nearly || p.Proof == block.Proof())
}
