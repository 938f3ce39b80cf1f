package tidewater

import (
	"context"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/stream"
)

// The limits of a [Group].
const (
	// MaxGroupCommands is the most commands.
	MaxGroupCommands = stream.MaxGroupCommands
	// MaxConditionKeys is the most keys that a condition covers, those of the commands included.
	MaxConditionKeys = stream.MaxConditionKeys
	// MaxGroupBytes is the most data, of all commands together.
	MaxGroupBytes = stream.MaxGroupBytes
)

// Group is some commands that get consecutive indexes, or none. docs/conditions.md has the model.
type Group struct {
	Commands []KeyedCommand
	// UnchangedSince, if not nil, has the group rejected if a command since that position has the key of one of
	// Commands, or one of Check. It needs its Epoch, unless it is the stream's beginning.
	UnchangedSince *Position
	// Check has further keys for UnchangedSince. The credentials need not allow them.
	Check []string
}

// KeyedCommand is a command of a [Group]. The empty key is none, and no key may start with "tidewater/".
type KeyedCommand struct {
	Key  string
	Data []byte
}

// RejectedError ends a [Group] whose condition has failed. It wraps [ErrRejected]. Its fields are only hints,
// which are zero if the verdict had to be looked up after a lost answer:
//
//	Reason       RejectReason
//	ChangedIndex uint64 // with RejectedChanged, that of a command with one of the keys
type RejectedError = submit.RejectedError

// RejectReason says why a condition has failed.
type RejectReason = v1.RejectReason

const (
	// RejectedChanged says that a command since the position has one of the keys.
	RejectedChanged = v1.RejectReason_REJECT_REASON_CHANGED
	// RejectedTooOld says that the cores no longer remember the keys since the position.
	RejectedTooOld = v1.RejectReason_REJECT_REASON_TOO_OLD
	// RejectedOtherHistory says that the position is not known to be of this history, as after a restore.
	RejectedOtherHistory = v1.RejectReason_REJECT_REASON_OTHER_HISTORY
)

// ErrRejected means that a [Group]'s condition has failed, and that none of its commands is ever delivered. The error is a
// [*RejectedError]. Unlike a refusal it uses the group's numbers, and stops neither later commands nor a [Session].
var ErrRejected = submit.ErrRejected

// Causes, which [ErrRefused] comes with.
var (
	// ErrBadGroup refuses a [Group] that is empty or past a limit, or has a bad key or position.
	ErrBadGroup = submit.ErrBadGroup
	// ErrNotFinalized refuses every [Group] until an operator has finished the upgrade from v0.5.0.
	ErrNotFinalized = submit.ErrNotFinalized
)

// SubmitGroup is [Client.Submit] for a group. It returns the index of the first command.
func (c *Client) SubmitGroup(ctx context.Context, group Group) (firstIndex uint64, err error) {
	result := c.inner.SubmitGroup(ctx, group.request())
	return result.Index, result.Err
}

// SendGroup is [Client.Send] for a group, which takes a number for each command. The result has the first one's
// number and index.
func (c *Client) SendGroup(ctx context.Context, group Group, done func(Result)) error {
	return c.inner.SendGroup(ctx, group.request(), done)
}

func (g Group) request() *v1.SubmitGroupRequest {
	r := &v1.SubmitGroupRequest{Commands: make([]*v1.KeyedCommand, len(g.Commands)), Check: g.Check}
	for i, command := range g.Commands {
		r.Commands[i] = &v1.KeyedCommand{Key: command.Key, Data: command.Data}
	}
	if at := g.UnchangedSince; at != nil {
		r.UnchangedSince = &v1.Position{FromIndex: at.Index, Epoch: at.Epoch, Proof: at.Proof}
	}
	return r
}
