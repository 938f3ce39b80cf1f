package record

import (
	"cmp"
	"crypto/sha256"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Manifest is the authority's word that a history may begin. The zero Manifest, of rank 0, is
// that of a history from before format 5. Histories that earlier releases began without `found` have rank 1.
type Manifest struct {
	// Rank rises with each manifest that the authority signs. ID is random.
	Rank, ID uint64
	Origin   Origin
	// Cores says where the cores were found, by place, and Generation which list of cores they are of.
	// It is empty after a format.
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
	// Hash is the SHA-256 of the bootstrap record (the epoch, the header that follows Block, and the founders) and the lead.
	Hash [sha256.Size]byte
}

// Hint is a core's address. The zero Hint is none.
type Hint struct {
	Name, Address string
	// Since is that of the last Spare whose own address this one overrules.
	Since uint64
}

func (h Hint) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendBytes(codec.AppendBytes(b, h.Name), h.Address), h.Since)
}

func readHint(r *codec.Reader) Hint {
	return Hint{Name: string(r.Bytes()), Address: string(r.Bytes()), Since: r.Uint()}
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

// Statement returns what the authority signs, which is a run of fields:
//
//	rank | id | parent's epoch | last kept block | first index | the origin's hash as bytes | generation |
//	for each of seven cores: name as bytes, address as bytes, since | moved (1)
func (m Manifest) Statement() []byte {
	return codec.AppendFields(nil, func(b []byte) []byte {
		for _, v := range [...]uint64{m.Rank, m.ID, m.Origin.Parent, m.Origin.Block, m.Origin.FirstIndex} {
			b = codec.AppendUint(b, v)
		}
		b = codec.AppendUint(codec.AppendBytes(b, m.Origin.Hash[:]), m.Generation)
		for _, hint := range m.Cores {
			b = hint.append(b)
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
			m.Cores[place] = readHint(r)
		}
		m.Moved = r.Bool()
	})
	m.Signature = string(r.Bytes())
	return m
}

// HistoryID orders a cluster's histories. The authority's rank comes first. The epoch's number tells
// apart two of one rank, and is 0 in a draft.
type HistoryID struct{ Rank, Epoch uint64 }

// After reports whether h takes the place of another history.
func (h HistoryID) After(other HistoryID) bool {
	return cmp.Or(cmp.Compare(h.Rank, other.Rank), cmp.Compare(h.Epoch, other.Epoch)) > 0
}

// History is a manifest that counts: a core has signed that a majority has founded an epoch under it.
// The zero History is none.
type History struct {
	Manifest Manifest
	Epoch    stream.Epoch
	// Signer is the core's certificate, in DER.
	Signer, Signature string
}

// ID returns the history's place among the others.
func (h History) ID() HistoryID { return HistoryID{h.Manifest.Rank, h.Epoch.Number} }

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
