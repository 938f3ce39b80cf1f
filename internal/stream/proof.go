package stream

import "tidewater.example/tidewater/internal/base/codec"

// Proof names a block whatever its branch, and by its trail all commands up to its last.
// A block of format 1 or 2 has no trail, and its Proof is the zero one.
type Proof struct {
	FirstIndex, Count uint64
	Time              Time
	Trail             uint64
}

// Proof returns that of the block.
func (h Header) Proof() Proof {
	if h.Lease.Trail == 0 {
		return Proof{}
	}
	return Proof{h.FirstIndex, h.Count, h.Time, h.Lease.Trail}
}

// Append appends the encoding of p: first index, count and time as uvarints | trail 8 bytes.
func (p Proof) Append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, p.FirstIndex), p.Count), p.Time), p.Trail)
}

// ReadProof reads what Proof.Append wrote.
func ReadProof(r *codec.Reader) Proof { return Proof{r.Uint(), r.Uint(), Time(r.Uint()), r.Fixed()} }

// AddProof has a chunk's header carry the proof of its snapshot's last command, so that a core's
// signature covers it. A chunk has no use for the clock of leases, whose time takes the block's extent.
func (s Snapshot) AddProof(chunk *Header, p Proof) {
	if p.Trail != 0 {
		chunk.Time, chunk.Lease = p.Time, LeaseClock{Time: Time((s.Index-p.FirstIndex)<<32 | p.Count), Trail: p.Trail}
	}
}

// ProofIn returns what AddProof has added.
func (s Snapshot) ProofIn(chunk Header) Proof {
	chunk.FirstIndex, chunk.Count = s.Index-uint64(chunk.Lease.Time>>32), uint64(uint32(chunk.Lease.Time))
	return chunk.Proof()
}
