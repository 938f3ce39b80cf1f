package stream

import (
	"runtime"

	"tidewater.example/tidewater/internal/base/codec"
)

// Command is a committed command. Its slices alias its block.
type Command struct {
	Client ClientID
	// Seq counts a client's commands from 1, also those that were rejected.
	Seq uint64
	// GroupEnd is the index of the last command of its group, or 0 outside a group of several.
	GroupEnd uint64
	// Sender is the name in the credentials that submitted it. Blocks of formats 1 to 4 have neither names nor keys.
	Sender []byte
	Key    []byte
	Data   []byte
}

// Commands yields the commands of a block of any format, with their indexes. It ends early unless b is WellFormed.
func (b Block) Commands(yield func(uint64, Command) bool) {
	prefetch(b.Body)
	body := codec.NewReader(b.Body)
	var command Command
	for index := b.FirstIndex; index-b.FirstIndex < b.Count; index++ {
		if !command.readNext(body, b.Format, index) || !yield(index, command) {
			return
		}
	}
}

// prefetch brings a body into the processor's cache at the speed of memory. Going from one
// entry to the next would wait for a miss at each.
func prefetch(body []byte) {
	const cacheLineBytes = 64
	var sum byte
	for i := 0; i < len(body); i += cacheLineBytes {
		sum += body[i]
	}
	runtime.KeepAlive(sum)
}

// WellFormed reports whether b has as many commands as its header says, and ends within no group.
func (b Block) WellFormed() bool {
	var count, groupEnd uint64
	for _, command := range b.Commands {
		count, groupEnd = count+1, command.GroupEnd
	}
	return count == b.Count && (groupEnd == 0 || groupEnd < b.NextIndex())
}

// readNext replaces c by the next command, which has the index, and reports whether there is one.
func (c *Command) readNext(body *codec.Reader, format Format, index uint64) bool {
	if format == 0 {
		entry := ReadEntry(body)
		c.Client, c.Seq, c.Data = entry.Client, entry.Seq, entry.Data
		return body.Err() == nil
	}
	if c.GroupEnd < index {
		c.GroupEnd = 0
	}
	for body.Len() > 0 {
		kind, bytes := ReadKind(body)
		payload := codec.NewReader(bytes)
		switch kind {
		case KindSender:
			c.Client, c.Sender = ReadSender(payload)
		case KindCommand:
			c.Seq, c.Key, c.Data = ReadCommand(payload)
			return payload.Err() == nil && c.Client != 0
		case KindGroup:
			if mark := ReadMark(payload); mark.Count > 1 && mark.Committed(*body) {
				c.GroupEnd = index + mark.Count - 1
			}
		default:
		}
		if payload.Err() != nil {
			return false
		}
	}
	return false
}
