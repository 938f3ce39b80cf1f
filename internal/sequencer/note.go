package sequencer

import (
	"slices"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
)

// note says who sends a run of one client's entries in a batch. One that
// changes the table goes into the block, so that the table follows from blocks alone.
type note struct {
	client stream.ClientID
	from   Holder
	Sender
}

// NoteBytes is the most that a note takes in a batch, with its pair in the list of senders.
const NoteBytes = 3 + 1 + 10 + 8 + senderFields*10 + 3 + 8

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
		if c.sender.Process == 0 {
			if n.Process == 0 && c.owner == n.from && t.noted {
				return false // all its commands count as AnySender's as it is
			}
			if n.Process > 1 {
				t.takenOver = append(t.takenOver, c)
			}
		}
		joined := c.sender.Join(n.Sender)
		changed = c.owner != n.from || c.sender != joined
		c.owner, c.sender = n.from, joined
	}
	changed, t.noted = changed || !t.noted, true
	return changed
}

// senderOf returns what a client's processes have left. One that takes over from processes
// which named none answers for them up to the end of that block, since only there do all cores agree on the last number.
func (t *table) senderOf(c *client) Sender {
	if slices.Contains(t.takenOver, c) {
		return c.sender.Join(AnySender(c.lastSeq))
	}
	return c.sender
}

// endTakeovers is for the end of a block.
func (t *table) endTakeovers() {
	for _, c := range t.takenOver {
		c.sender = c.sender.Join(AnySender(c.lastSeq))
	}
	t.takenOver = nil
}
