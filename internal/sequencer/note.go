package sequencer

import (
	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Sender is what the processes that use a client id leave for the next one. Its fields
// are those of the API's message. Each only rises, so notes may come twice or out of turn.
type Sender struct {
	// Process is 0 for a caller that does not say. Only it has a say in what is committed.
	Process           uint64
	RefusedAt, TwinAt uint64
	TimedOut          bool
}

// Join returns the higher of each field.
func (s Sender) Join(o Sender) Sender {
	return Sender{max(s.Process, o.Process), max(s.RefusedAt, o.RefusedAt), max(s.TwinAt, o.TwinAt), s.TimedOut || o.TimedOut}
}

func (s Sender) appendTo(b []byte) []byte {
	return codec.AppendBool(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.Process), s.RefusedAt), s.TwinAt), s.TimedOut)
}

func readSender(r *codec.Reader) Sender { return Sender{r.Uint(), r.Uint(), r.Uint(), r.Bool()} }

// note says who sends a run of one client's entries in a batch. One that
// changes the table goes into the block, so that the table follows from blocks alone.
type note struct {
	client stream.ClientID
	from   Holder
	Sender
}

// NoteBytes is the most that a note takes in a batch, with its pair in the list of senders.
const NoteBytes = 3 + 1 + 10 + 8 + 3*10 + 1 + 3 + 8

// isNote tells a note from a list of senders, whose first count is never zero.
func isNote(e stream.Entry) bool {
	return e.Client == 0 && e.Seq == 0 && len(e.Data) > 0 && e.Data[0] == 0
}

func (n note) appendTo(batch []byte) []byte {
	data := codec.AppendFixed(codec.AppendUint(make([]byte, 1, NoteBytes), uint64(n.client)), uint64(n.from))
	return stream.AppendEntry(batch, stream.Entry{Data: n.Sender.appendTo(data)})
}

func readNote(e stream.Entry) note {
	r := codec.NewReader(e.Data[1:])
	return note{stream.ClientID(r.Uint()), Holder(r.Fixed()), readSender(r)}
}

// takeNote reports whether a note changed the table. An id without an owner goes to its sender.
func (t *table) takeNote(n note) (changed bool) {
	if n.from == 0 {
		return false
	}
	if n.client != 0 {
		c := t.clients[n.client]
		if c == nil || c.refuses(n.from) {
			return false
		}
		joined := c.sender.Join(n.Sender)
		changed = c.owner != n.from || c.sender != joined
		c.owner, c.sender = n.from, joined
	}
	changed, t.noted = changed || !t.noted, true
	return changed
}
