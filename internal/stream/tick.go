package stream

import "tidewater.example/tidewater/internal/codec"

// Tick says how far the stream reaches. Cores that are in touch with a majority
// sign one now and then, so that a node can tell an idle stream from a lost one.
//
//	epoch | last uvarint | next index uvarint | stamp uvarint | branch | snapshot | its branch uvarint | lost: first, next uvarint | seal
type Tick struct {
	Epoch Epoch
	// Last is the number of the newest block, or 0 before the first.
	Last uint64
	// NextIndex is the index of the first command after that block.
	NextIndex uint64
	// Stamp orders ticks. It follows the fastest core's clock, in Unix nanoseconds,
	// and is never compared with a receiver's.
	Stamp uint64
	// Branch is that of the newest block.
	Branch Branch
	// Snapshot is the newest that the core holds, if any, and SnapshotBranch the
	// number of its last command's branch.
	Snapshot       Snapshot
	SnapshotBranch uint64
	// Lost are commands, if any, that a reader has lately wanted and no core has.
	Lost Indexes
	Seal
}

// Indexes are those from First up to, but without, Next.
type Indexes struct{ First, Next uint64 }

// SignTick returns t with its signature.
func SignTick(signer *Signer, t Tick) Tick {
	t.Seal = signer.seal(t.appendFields([]byte(tickDomain)))
	return t
}

// Verify reports whether the holder of key signed exactly this tick.
func (t Tick) Verify(key *Key) bool {
	return key.verify(t.appendFields([]byte(tickDomain)), &t.Signature)
}

func (t Tick) appendFields(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(t.Epoch.Append(b), t.Last), t.NextIndex), t.Stamp)
	b = codec.AppendUint(t.Snapshot.Append(t.Branch.Append(b)), t.SnapshotBranch)
	return codec.AppendUint(codec.AppendUint(b, t.Lost.First), t.Lost.Next)
}

// Append appends the encoding of t.
func (t Tick) Append(b []byte) []byte { return t.appendSeal(t.appendFields(b)) }

// ReadTick reads what Tick.Append wrote. It does not verify.
func ReadTick(r *codec.Reader) Tick {
	t := Tick{Epoch: ReadEpoch(r), Last: r.Uint(), NextIndex: r.Uint(), Stamp: r.Uint(), Branch: ReadBranch(r)}
	t.Snapshot, t.SnapshotBranch, t.Lost = ReadSnapshot(r), r.Uint(), Indexes{r.Uint(), r.Uint()}
	t.Seal = readSeal(r)
	return t
}
