package stream

import "tidewater.example/tidewater/internal/base/codec"

// Proof names a block whatever its branch, and by its trail all commands up to its last.
// A block of format 1 or 2 has no trail, and its Proof is the zero one.
type Proof struct {
	FirstIndex, Count uint64
	Time              Time
	Trail             uint64
	// Forks says that readers get the block's forks with it. That is so from format 7 on, since v0.5.0 refuses them.
	Forks bool
}

// forksBit stands for Forks in an encoded count. No block has as many commands.
const forksBit = 1 << 31

func (p Proof) markedCount() uint64 {
	if p.Forks {
		return p.Count | forksBit
	}
	return p.Count
}

func markedProof(firstIndex, markedCount uint64, time Time, trail uint64) Proof {
	return Proof{firstIndex, markedCount &^ forksBit, time, trail, markedCount&forksBit != 0}
}

// Proof returns that of the block.
func (h Header) Proof() Proof {
	if h.Lease.Trail == 0 {
		return Proof{}
	}
	return Proof{h.FirstIndex, h.Count, h.Time, h.Lease.Trail, h.Format >= Format7}
}

// Append appends the encoding of p: first index, count and time as uvarints | trail 8 bytes.
func (p Proof) Append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, p.FirstIndex), p.markedCount()), p.Time), p.Trail)
}

// ReadProof reads what Proof.Append wrote.
func ReadProof(r *codec.Reader) Proof {
	return markedProof(r.Uint(), r.Uint(), Time(r.Uint()), r.Fixed())
}

// AddProof has a chunk's header carry the proof of its snapshot's last command, so that a core's
// signature covers it. A chunk has no use for the clock of leases, whose time takes the block's extent.
func (s Snapshot) AddProof(chunk *Header, p Proof) {
	if p.Trail != 0 {
		chunk.Time, chunk.Lease = p.Time, LeaseClock{Time: Time((s.Index-p.FirstIndex)<<32 | p.markedCount()), Trail: p.Trail}
	}
}

// ProofIn returns what AddProof has added.
func (s Snapshot) ProofIn(chunk Header) Proof {
	if chunk.Lease.Trail == 0 {
		return Proof{}
	}
	extent := uint64(chunk.Lease.Time)
	return markedProof(s.Index-extent>>32, uint64(uint32(extent)), chunk.Time, chunk.Lease.Trail)
}
