package stream

import (
	"fmt"

	"tidewater.example/tidewater/internal/base/codec"
)

// The limits of a group: commands of one client that get consecutive indexes in one block, or none.
const (
	// MaxGroupCommands is the most commands in a group.
	MaxGroupCommands = 128
	// MaxGroupBytes is the most data in all of a group's commands.
	MaxGroupBytes = MaxCommandBytes
	// MaxConditionKeys is the most keys that a group's condition may cover.
	MaxConditionKeys = 128
	// ConditionWindow is the most commands that may lie between a condition's position and its group.
	ConditionWindow = 1 << 18
)

// Mark says that a group has used Count of its client's numbers, from Seq on. If the group was committed, its commands
// come right after the mark. Otherwise the mark is all that a block has of it.
type Mark struct{ Seq, Count uint64 }

// AppendMark appends the entry of a mark. Only cores read more.
func AppendMark(b []byte, m Mark, more []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, KindGroup), uintBytes(m.Seq)+uintBytes(m.Count)+len(more))
	return append(codec.AppendUint(codec.AppendUint(b, m.Seq), m.Count), more...)
}

// ReadMark reads the start of a KindGroup's payload.
func ReadMark(payload *codec.Reader) Mark {
	m := Mark{Seq: payload.Uint(), Count: payload.UpTo(MaxGroupCommands)}
	if m.Count == 0 {
		payload.Fail()
	}
	return m
}

// Committed reports whether the group's commands follow, given the entries after its mark.
func (m Mark) Committed(rest codec.Reader) bool {
	kind, payload := ReadKind(&rest)
	return kind == KindCommand && codec.NewReader(payload).Uint() == m.Seq
}

// CheckEnd fails if a state or a log that ends with one of the block's commands would have only a part of a group.
func (b Block) CheckEnd(lastIndex uint64) error {
	var groupStart, groupEnd uint64
	for index, command := range b.Commands {
		if command.GroupEnd != groupEnd {
			groupStart, groupEnd = index, command.GroupEnd
		}
		if index == lastIndex && index < groupEnd {
			return fmt.Errorf("index %d lies within a group, which is kept whole or not at all: "+
				"end at index %d, before the group, or at %d, its last", index, groupStart-1, groupEnd)
		}
	}
	return nil
}
