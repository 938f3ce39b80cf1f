package stream

import (
	"tidewater.example/tidewater/internal/base/codec"
)

// Tick says how far the stream reaches. Cores that are in touch with a majority
// sign one now and then, so that a node can tell an idle stream from a lost one.
//
//	epoch | last uvarint | next index uvarint | stamp uvarint | branch | catalog | catalog pending bool | lost: first, next uvarint | trim: before, oldest uvarint, archive bytes | format | additions | seal
type Tick struct {
	Epoch Epoch
	// Last is the number of the newest block, or 0 before the first.
	Last uint64
	// NextIndex is the index of the first command after that block.
	NextIndex uint64
	// Stamp orders ticks. It follows the fastest core's clock, in Unix nanoseconds,
	// and is never compared with a receiver's.
	Stamp uint64
	// Format and Branch are those of the newest block.
	Format Format
	Branch Branch
	// Catalog has the snapshots that the cluster keeps.
	Catalog Catalog
	// CatalogPending says that the core has just started, and does not answer for Catalog yet.
	CatalogPending bool
	Trim           Trim
	// Lost are commands, if any, that a reader has lately wanted and no core has.
	Lost      Indexes
	Additions Additions
	Seal
}

// Indexes are those from First up to, but without, Next.
type Indexes struct{ First, Next uint64 }

// Trim is how far a core's log is trimmed.
type Trim struct {
	// Before is the trim point.
	Before uint64
	// Oldest is the first index that readers get: that of the block at the trim point.
	Oldest uint64
	// Archive is the location of a registered archive, if there is one.
	Archive string
}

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
	b = codec.AppendBool(t.Catalog.Append(t.Branch.Append(b)), t.CatalogPending)
	b = codec.AppendUint(codec.AppendUint(b, t.Lost.First), t.Lost.Next)
	b = codec.AppendBytes(codec.AppendUint(codec.AppendUint(b, t.Trim.Before), t.Trim.Oldest), t.Trim.Archive)
	return codec.AppendBytes(codec.AppendUint(b, t.Format), t.Additions)
}

// Append appends the encoding of t.
func (t Tick) Append(b []byte) []byte { return t.appendSeal(t.appendFields(b)) }

// ReadTick reads what Tick.Append wrote. It does not verify.
func ReadTick(r *codec.Reader) Tick {
	t := Tick{Epoch: ReadEpoch(r), Last: r.Uint(), NextIndex: r.Uint(), Stamp: r.Uint(), Branch: ReadBranch(r)}
	t.Catalog, t.CatalogPending = ReadCatalog(r), r.Bool()
	t.Lost, t.Trim = Indexes{r.Uint(), r.Uint()}, Trim{r.Uint(), r.Uint(), string(r.Bytes())}
	t.Format, t.Additions, t.Seal = FormatOf(r.Uint()), Additions(r.Bytes()), readSeal(r)
	return t
}
