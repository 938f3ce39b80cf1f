package submit

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/sequencer"
)

// ErrTooManyCommands refuses a request that holds more than a window.
var ErrTooManyCommands = fmt.Errorf("a request holds at most %d commands", sequencer.RetryWindow)

var (
	requestFields = new(v1.PipelineRequest).ProtoReflect().Descriptor().Fields()
	commandsField = requestFields.ByName("commands").Number()
	keysField     = requestFields.ByName("keys").Number()
)

// Unmarshal is proto.Unmarshal, but counts a request's commands and keys first. An empty one
// takes two bytes as it comes, and over ten times that once it is decoded.
func Unmarshal(data []byte, message proto.Message) error {
	if _, is := message.(*v1.PipelineRequest); is {
		for rest, commands, keys := data, 0, 0; len(rest) > 0; {
			field, _, size := protowire.ConsumeField(rest)
			if size < 0 {
				return protowire.ParseError(size)
			}
			rest = rest[size:]
			switch field {
			case commandsField:
				commands++
			case keysField:
				keys++
			default:
			}
			if max(commands, keys) > sequencer.RetryWindow {
				return ErrTooManyCommands
			}
		}
	}
	return proto.Unmarshal(data, message)
}
