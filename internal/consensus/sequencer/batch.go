package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// EntryOverhead is more than an entry adds to its key and its command.
const EntryOverhead = 32

// Holder stands for the name in a client's credentials. Zero is nobody in
// particular: format 1 recorded no names.
type Holder uint64

// HolderOf returns the Holder of a name: the start of the SHA-256 of it in lower case, with the lowest bit set.
func HolderOf(name string) Holder {
	sum := sha256.Sum256([]byte(strings.ToLower(name)))
	return Holder(binary.LittleEndian.Uint64(sum[:]) | 1)
}

// Origin is where a run of commands comes from. Only Client and Name get into a block.
type Origin struct {
	Client stream.ClientID
	// Name is that in the credentials, and From its Holder.
	Name string
	From Holder
	// Turn is what the process got when it opened its session, or 0 for a client without a name.
	Turn uint64
	// Call is a random number by which a call knows the verdicts on its own attempts.
	Call uint64
	// Acknowledged is a number that the client knew to be committed when it sent the commands.
	Acknowledged uint64
}

// Bytes returns the most that an origin takes in a batch.
func (o *Origin) Bytes() int { return 64 + len(o.Name) }

// Continues reports whether o's commands may go on in the run of another.
func (o *Origin) Continues(run *Origin) bool {
	return run != nil && o.Client == run.Client && o.Call == run.Call && o.Turn == run.Turn && o.From == run.From
}

func (o *Origin) appendHead(head []byte) []byte {
	head = codec.AppendFixed(codec.AppendFixed(head, uint64(o.From)), o.Call)
	return codec.AppendUint(codec.AppendUint(head, o.Turn), o.Acknowledged)
}

// readOrigin reads the next origin of a batch's head. It leaves the name out.
func readOrigin(client stream.ClientID, head *codec.Reader) Origin {
	return Origin{
		Client: client, From: Holder(head.Fixed()), Call: head.Fixed(), Turn: head.Uint(), Acknowledged: head.Uint(),
	}
}

// Submitted is a command, or else an Opening or a Group.
type Submitted struct {
	Origin    *Origin
	Seq       uint64
	Key, Data []byte

	Opening *Opening
	// Group stands in place of Key and Data. It uses one number for each of its commands, from Seq on.
	Group *Group
}

// Bytes returns the most that an entry takes in a batch, without its origin.
func (e *Submitted) Bytes() int {
	if e.Opening != nil {
		return 2*EntryOverhead + len(e.Opening.Name)
	}
	if e.Group != nil {
		return e.Group.bytes()
	}
	return EntryOverhead + len(e.Key) + len(e.Data)
}

// EncodeBatch returns a batch. Its head has the rest of the origin for each sender entry, and the
// conditions, so that the entries stay in one piece for a block to point to.
//
//	batch   0 | 0 | 0 | head as bytes | entries
//	head    in the order of the entries, the origin of each sender and the condition of each mark that has one
//	origin  owner (8) | call (8) | turn | last seq known to be used
//
// The ids and turns that its openings get are above floor. That goes into their entries, so every
// core gives the same ones, whichever leader orders them and in whichever branch.
func EncodeBatch(entries []Submitted, floor stream.ClientID) []byte {
	var head []byte
	var run *Origin
	size := EntryOverhead
	for i := range entries {
		e := &entries[i]
		size += e.Bytes()
		if e.Opening == nil && !e.Origin.Continues(run) {
			run = e.Origin
			head, size = run.appendHead(head), size+run.Bytes()
		}
		if e.Group != nil {
			head = e.Group.appendHead(head)
		}
	}
	batch := stream.AppendBatchHead(make([]byte, 0, size), head)
	run = nil
	for i := range entries {
		e := &entries[i]
		if e.Opening != nil {
			batch = e.Opening.appendTo(batch, floor)
			continue
		}
		if !e.Origin.Continues(run) {
			run = e.Origin
			batch = stream.AppendSender(batch, run.Client, run.Name, nil)
		}
		if e.Group != nil {
			batch = e.Group.appendTo(batch, e.Seq)
		} else {
			batch = stream.AppendCommand(batch, e.Seq, e.Key, e.Data)
		}
	}
	return batch
}
