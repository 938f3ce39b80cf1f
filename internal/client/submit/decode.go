package submit

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// ErrTooManyCommands refuses a request that holds more than a window.
var ErrTooManyCommands = fmt.Errorf("a request holds at most %d commands, and as many keys to check", sequencer.RetryWindow)

// ErrLongGroup refuses a group that is too long to be decoded.
var ErrLongGroup = fmt.Errorf("a group has at most %d commands, and %d keys to check", stream.MaxGroupCommands, stream.MaxConditionKeys)

var (
	requestFields = new(v1.PipelineRequest).ProtoReflect().Descriptor().Fields()
	commandsField = requestFields.ByName("commands").Number()
	keysField     = requestFields.ByName("keys").Number()
	groupsField   = requestFields.ByName("groups").Number()

	groupFields  = new(v1.SubmitGroupRequest).ProtoReflect().Descriptor().Fields()
	membersField = groupFields.ByName("commands").Number()
	checkField   = groupFields.ByName("check").Number()
)

// Unmarshal is proto.Unmarshal, but counts a request's commands, groups and keys first. An empty one
// takes two bytes as it comes, and over ten times that once it is decoded.
func Unmarshal(data []byte, message proto.Message) error {
	var n counts
	var err error
	switch message.(type) {
	case *v1.PipelineRequest:
		err = n.add(data, false)
	case *v1.SubmitGroupRequest:
		if err = n.add(data, true); errors.Is(err, ErrTooManyCommands) {
			err = ErrLongGroup
		}
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}

type counts struct{ commands, keys, groups, checks int }

// add counts what an encoded PipelineRequest has, or a group.
func (n *counts) add(data []byte, inGroup bool) error {
	for len(data) > 0 {
		field, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		switch {
		case inGroup && field == membersField, !inGroup && field == commandsField:
			n.commands++
		case inGroup && field == checkField:
			n.checks++
		case !inGroup && field == keysField:
			n.keys++
		case !inGroup && field == groupsField && kind == protowire.BytesType:
			n.groups++
			_, _, tagSize := protowire.ConsumeTag(data)
			group, _ := protowire.ConsumeBytes(data[tagSize:])
			if err := n.add(group, true); err != nil {
				return err
			}
		}
		if max(n.commands, n.keys, n.groups, n.checks) > sequencer.RetryWindow {
			return ErrTooManyCommands
		}
		data = data[size:]
	}
	return nil
}
