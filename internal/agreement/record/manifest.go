package record

import (
	"cmp"
	"crypto/sha256"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// FirstRank is the rank of the manifest that is signed when a cluster's authority is made.
const FirstRank = 1

// Manifest is the authority's word that a history may begin. The zero Manifest, of rank 0, is
// that of a history from before format 5.
type Manifest struct {
	// Rank rises with each manifest that the authority signs. ID is random.
	Rank, ID uint64
	Origin   Origin
	// Cores says where the cores were found, by place, and Generation which list of cores they are of.
	// It is empty if they were not asked.
	Cores      [MaxCores]Hint
	Generation uint64
	// Moved says that a core was found elsewhere than the others had it.
	Moved     bool
	Signature string
}

// Origin is what a history goes on from.
type Origin struct {
	// Parent is the number of the epoch, and Block the last that is kept of it. Both are 0 after a format.
	Parent, Block uint64
	// FirstIndex is the index of the history's first command of its own.
	FirstIndex uint64
	// Hash covers the epoch's forks and the header that follows Block. Those identify all earlier blocks.
	Hash [sha256.Size]byte
}

// Hint is a core's address. The zero Hint is none.
type Hint struct {
	Name, Address string
	// Since is that of the last Spare whose own address this one overrules.
	Since uint64
}

// OriginOf returns the origin of a draft with an epoch and an opener.
func OriginOf(epoch stream.Epoch, opener stream.Header) Origin {
	return Origin{
		Parent: epoch.Parent, Block: max(opener.Number, 1) - 1, FirstIndex: epoch.FirstIndex,
		Hash: sha256.Sum256(opener.Append(epoch.Append(nil))),
	}
}

// Addresses returns those of the hints.
func (m Manifest) Addresses() (addresses []string) {
	for _, hint := range m.Cores {
		if hint.Address != "" {
			addresses = append(addresses, hint.Address)
		}
	}
	return addresses
}

// Statement returns what the authority signs: a run of fields.
func (m Manifest) Statement() []byte {
	return codec.AppendFields(nil, func(b []byte) []byte {
		for _, v := range [...]uint64{m.Rank, m.ID, m.Origin.Parent, m.Origin.Block, m.Origin.FirstIndex} {
			b = codec.AppendUint(b, v)
		}
		b = codec.AppendUint(codec.AppendBytes(b, m.Origin.Hash[:]), m.Generation)
		for _, hint := range m.Cores {
			b = codec.AppendUint(codec.AppendBytes(codec.AppendBytes(b, hint.Name), hint.Address), hint.Since)
		}
		return codec.AppendBool(b, m.Moved)
	})
}

// Append appends the statement, and the signature as bytes.
func (m Manifest) Append(b []byte) []byte {
	return codec.AppendBytes(append(b, m.Statement()...), m.Signature)
}

// ReadManifest reads what Manifest.Append wrote.
func ReadManifest(r *codec.Reader) (m Manifest) {
	r.Fields(func() {
		m.Rank, m.ID = r.Uint(), r.Uint()
		m.Origin = Origin{Parent: r.Uint(), Block: r.Uint(), FirstIndex: r.Uint()}
		copy(m.Origin.Hash[:], r.Bytes())
		m.Generation = r.Uint()
		for place := range m.Cores {
			m.Cores[place] = Hint{Name: string(r.Bytes()), Address: string(r.Bytes()), Since: r.Uint()}
		}
		m.Moved = r.Bool()
	})
	m.Signature = string(r.Bytes())
	return m
}

// HistoryID orders a cluster's histories. The authority's rank comes first. The epoch's number only
// tells apart two foundings under one manifest, and is 0 until a founding.
type HistoryID struct{ Rank, Epoch uint64 }

// After reports whether h takes the place of another history.
func (h HistoryID) After(other HistoryID) bool {
	return cmp.Or(cmp.Compare(h.Rank, other.Rank), cmp.Compare(h.Epoch, other.Epoch)) > 0
}

// MayAppeal reports whether the authority cannot have meant a later place to end h. paxos/dispute.go says why.
func (h HistoryID) MayAppeal(over HistoryID) bool {
	return h.Rank == 0 && h.Epoch > over.Epoch || h.Rank == FirstRank && over.Rank == FirstRank
}

// History is a manifest that counts: a core has signed that a majority has founded an epoch under it.
// The zero History is none.
type History struct {
	Manifest Manifest
	Epoch    stream.Epoch
	// Signer is the core's certificate, in DER.
	Signer, Signature string
	// Appeal is zero as a rule. It is no part of the History's own encoding.
	Appeal Appeal
	// Grown is for whoever has checked the signer to set. It says that a history under the first manifest has
	// had a core added, which takes the authority.
	Grown bool
}

// Appeal is the signer's word that its history goes on in the place of a later one, which runs nowhere.
type Appeal struct {
	// Manifest and Epoch are that one's, so no appeal reaches a rank that the authority has not signed.
	Manifest Manifest
	Epoch    uint64
	// Round counts the appeals that its place has had.
	Round     uint64
	Signature string
}

// Over returns the place that the appeal takes.
func (a Appeal) Over() HistoryID { return HistoryID{a.Manifest.Rank, a.Epoch} }

// Statement returns what the core signs, after the statement of its History.
func (a Appeal) Statement() []byte {
	return codec.AppendUint(codec.AppendUint(a.Manifest.Append(nil), a.Epoch), a.Round)
}

// Append appends the statement, and the signature as bytes.
func (a Appeal) Append(b []byte) []byte {
	return codec.AppendBytes(append(b, a.Statement()...), a.Signature)
}

// ReadAppeal reads what Appeal.Append wrote.
func ReadAppeal(r *codec.Reader) Appeal {
	return Appeal{Manifest: ReadManifest(r), Epoch: r.Uint(), Round: r.Uint(), Signature: string(r.Bytes())}
}

// ID names the history.
func (h History) ID() HistoryID { return HistoryID{h.Manifest.Rank, h.Epoch.Number} }

// Place returns its place among the others.
func (h History) Place() HistoryID { return cmp.Or(h.Appeal.Over(), h.ID()) }

// After reports whether h is a later word than another.
func (h History) After(other History) bool {
	switch {
	case h.Place() != other.Place():
		return h.Place().After(other.Place())
	case h.Grown != other.Grown:
		return h.Grown
	case h.Appeal.Round != other.Appeal.Round:
		return h.Appeal.Round > other.Appeal.Round
	default:
		return h.ID().After(other.ID())
	}
}

// Replaces reports whether by this word a history must not go on.
func (h History) Replaces(id HistoryID) bool { return id != h.ID() && !id.After(h.Place()) }

// Statement returns what the core signs: the manifest, and the epoch.
func (h History) Statement() []byte { return h.Epoch.Append(h.Manifest.Append(nil)) }

// Append appends the statement, and then the signer and the signature as bytes.
func (h History) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(b, h.Statement()...), h.Signer), h.Signature)
}

// ReadHistory reads what History.Append wrote.
func ReadHistory(r *codec.Reader) History {
	return History{Manifest: ReadManifest(r), Epoch: stream.ReadEpoch(r), Signer: string(r.Bytes()), Signature: string(r.Bytes())}
}
