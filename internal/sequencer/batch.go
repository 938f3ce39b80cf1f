package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Holder stands for the name in a client's credentials. Zero is nobody in
// particular: format 1 recorded no names.
type Holder uint64

// HolderOf returns the Holder of a name, whatever its case.
func HolderOf(name string) Holder {
	sum := sha256.Sum256([]byte(strings.ToLower(name)))
	return Holder(binary.LittleEndian.Uint64(sum[:]) | 1)
}

// Submitted is an entry, and who sent it.
type Submitted struct {
	stream.Entry
	From Holder
}

// EncodeBatch returns a batch's entries. The first, which has neither client nor
// number, lists the senders of the others as pairs of a count and a holder. The
// commands thus stay in one piece, for a block to point to.
//
// A request to register gets its sender as its data, because it goes into the block.
func EncodeBatch(entries []Submitted) []byte { return EncodeBatchAbove(entries, 0) }

// EncodeBatchAbove is EncodeBatch for requests to register whose ids must be above a floor. That goes into
// their data too, so every core gives the same id, whichever leader orders the request and in whichever branch.
func EncodeBatchAbove(entries []Submitted, floor stream.ClientID) []byte {
	var senders []byte
	size, from := 0, 0
	for i, e := range entries {
		size += len(e.Data) + EntryOverhead
		if i+1 == len(entries) || entries[i+1].From != e.From {
			senders, from = codec.AppendFixed(codec.AppendUint(senders, i+1-from), uint64(e.From)), i+1
		}
	}
	batch := stream.AppendEntry(make([]byte, 0, EntryOverhead+len(senders)+size), stream.Entry{Data: senders})
	for _, e := range entries {
		if e.Client == 0 {
			if e.Data = codec.AppendFixed(nil, uint64(e.From)); floor != 0 && e.From != 0 {
				e.Data = codec.AppendUint(append(e.Data, 0), floor) // see facts.IsMotion
			}
		}
		batch = stream.AppendEntry(batch, e.Entry)
	}
	return batch
}

// EntryOverhead is the most that an entry adds to its command.
const EntryOverhead = stream.MaxEntryBytes - stream.MaxCommandBytes

// senders reads a batch's list of senders.
type senders struct {
	list    codec.Reader
	current Holder
	left    uint64
}

// next returns the sender of the next entry, which is zero past the list's end.
func (s *senders) next() Holder {
	if s.left == 0 {
		s.left, s.current = max(s.list.Uint(), 1), Holder(s.list.Fixed())
	}
	s.left--
	return s.current
}

// readRegistration returns whose request to register an entry is, and its floor. Those of formats 1 and 2 have none.
func readRegistration(e stream.Entry) (owner Holder, floor stream.ClientID) {
	r := codec.NewReader(e.Data)
	if owner = Holder(r.Fixed()); r.Skip(0) {
		floor = stream.ClientID(r.Uint())
	}
	return owner, floor
}
