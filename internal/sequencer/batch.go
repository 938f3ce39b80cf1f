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
	From   Holder
	Sender Sender
}

func (e *Submitted) note() note { return note{e.Client, e.From, e.Sender} }

// noteOf returns the note for a run of entries. It speaks for a sender that does not,
// whose successor would otherwise go by what an earlier process has left.
func noteOf(run []Submitted) note {
	n := run[0].note()
	if n.client != 0 && n.Process == 0 {
		for _, e := range run {
			if e.Seq < Unreached {
				n.Sender = n.Join(AnySender(e.Seq))
			}
		}
	}
	return n
}

// Continues reports whether an entry needs no note of its own after another.
func (e *Submitted) Continues(before *Submitted) bool { return e.note() == before.note() }

// EncodeBatch returns a batch's entries. The first, which has neither client nor
// number, lists the senders of the others as pairs of a count and a holder. A note follows for
// each pair. The commands thus stay in one piece, for a block to point to.
//
// A request to register gets its sender as its data, because it goes into the block.
func EncodeBatch(entries []Submitted) []byte { return EncodeBatchAbove(entries, 0) }

// EncodeBatchAbove is EncodeBatch for requests to register whose ids must be above a floor. That goes into
// their data too, so every core gives the same id, whichever leader orders the request and in whichever branch.
func EncodeBatchAbove(entries []Submitted, floor stream.ClientID) []byte {
	var senders, notes []byte
	size, from := 0, 0
	for i, e := range entries {
		size += len(e.Data) + EntryOverhead
		if i+1 == len(entries) || !entries[i+1].Continues(&e) {
			notes = noteOf(entries[from : i+1]).appendTo(notes)
			senders, from = codec.AppendFixed(codec.AppendUint(senders, i+1-from), uint64(e.From)), i+1
		}
	}
	batch := stream.AppendEntry(make([]byte, 0, EntryOverhead+len(senders)+len(notes)+size), stream.Entry{Data: senders})
	batch = append(batch, notes...)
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

// senders reads a batch's list of senders, and the notes that go with it.
type senders struct {
	list    codec.Reader
	notes   []Sender
	current Submitted
	left    uint64
}

// of returns the next entry with its sender, which is zero past the list's end.
func (s *senders) of(entry stream.Entry) Submitted {
	if s.left == 0 {
		s.left, s.current = max(s.list.Uint(), 1), Submitted{From: Holder(s.list.Fixed())}
		if len(s.notes) > 0 {
			s.current.Sender, s.notes = s.notes[0], s.notes[1:]
		}
	}
	s.left--
	s.current.Entry = entry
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
