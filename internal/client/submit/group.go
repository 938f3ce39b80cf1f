package submit

// A group is one entry of the window, with a number for each of its commands. It goes only to a core that has said,
// on that very call, that it takes groups.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// reservedPrefix starts the keys of Tidewater's own packages.
	reservedPrefix = "tidewater/"
	// maxProofBytes keeps a request within its size, since line ends in a proof are skipped.
	maxProofBytes = 512
)

// The root package exports and documents these.
var (
	ErrRejected     = errors.New("rejected")
	ErrBadGroup     = errors.New("bad group")
	ErrNotFinalized = errors.New("the cluster takes groups and conditions only once all cores are upgraded, " +
		"and 'tidewater finalize' has put format 7 in force")
)

var errTooManyKeys = fmt.Errorf("a condition covers at most %d keys, with those of the commands", stream.MaxConditionKeys)

// RejectedError ends a group whose condition has failed.
type RejectedError struct {
	Reason v1.RejectReason
	// ChangedIndex is that of a command with one of the keys, or 0.
	ChangedIndex uint64
}

func (e *RejectedError) Error() string {
	why := "the condition did not hold when the group was first sent"
	switch e.Reason {
	case v1.RejectReason_REJECT_REASON_CHANGED:
		why = fmt.Sprintf("a key has changed since the position, at index %d", e.ChangedIndex)
	case v1.RejectReason_REJECT_REASON_TOO_OLD:
		why = "the position is too old, since the cores remember only the keys of recent commands; read again"
	case v1.RejectReason_REJECT_REASON_OTHER_HISTORY:
		why = "the position is of another history, as after a restore, or is past the last command; read again"
	default:
	}
	return fmt.Sprintf("%v: %s", ErrRejected, why)
}

// Unwrap returns ErrRejected.
func (e *RejectedError) Unwrap() error { return ErrRejected }

// Proto returns the rejection as the API has it.
func (e *RejectedError) Proto() *v1.Rejected {
	return &v1.Rejected{Reason: e.Reason, ChangedIndex: e.ChangedIndex}
}

// SendGroup is Send for a group. It ignores the request's client, seq and turn. The result has the first command's
// number and index.
func (c *Client) SendGroup(ctx context.Context, group *v1.SubmitGroupRequest, done func(Result)) error {
	cmd, err := c.newGroup(group)
	cmd.done = done
	return c.enqueue(ctx, cmd, err)
}

// SubmitGroup is Submit for a group.
func (c *Client) SubmitGroup(ctx context.Context, group *v1.SubmitGroupRequest) Result {
	cmd, err := c.newGroup(group)
	return c.await(ctx, cmd, err)
}

// held is the client's copy of a group.
type held struct {
	v1.SubmitGroupRequest
	bytes int
}

// newGroup returns an entry with a copy of a group, and why that is refused, if it is.
func (c *Client) newGroup(group *v1.SubmitGroupRequest) (*command, error) {
	if err := CheckGroup(group); err != nil {
		return new(command), err
	}
	for _, keyed := range group.GetCommands() {
		if err := c.CheckAllowed(keyed.GetKey()); err != nil {
			return new(command), err
		}
	}
	own := new(held)
	own.Commands, own.Check = make([]*v1.KeyedCommand, len(group.GetCommands())), slices.Clone(group.GetCheck())
	for i, keyed := range group.GetCommands() {
		own.Commands[i] = &v1.KeyedCommand{Key: keyed.GetKey(), Data: slices.Clone(keyed.GetData())}
	}
	if since := group.GetUnchangedSince(); since != nil {
		at := PositionOf(since)
		own.UnchangedSince = &v1.Position{FromIndex: at.Index, Epoch: at.Epoch, Proof: at.Proof}
	}
	own.bytes = GroupBytes(&own.SubmitGroupRequest)
	return &command{group: own}, nil
}

// GroupBytes returns about how much memory a group takes. A full request of such bytes keeps to its limit on keys of check.
func GroupBytes(group *v1.SubmitGroupRequest) int {
	const perKey = 32
	bytes := len(group.GetUnchangedSince().GetProof())
	for _, keyed := range group.GetCommands() {
		bytes += perKey + len(keyed.GetKey()) + len(keyed.GetData())
	}
	for _, key := range group.GetCheck() {
		bytes += perKey + len(key)
	}
	return bytes
}

// PositionOf returns a condition's position. That of the stream's beginning is the same in every history.
func PositionOf(at *v1.Position) history.Position {
	if at.GetFromIndex() <= 1 {
		return history.Position{Index: 1}
	}
	return history.Position{Index: at.GetFromIndex(), Epoch: at.GetEpoch(), Proof: at.GetProof()}
}

// CheckGroup refuses a group that no core would take, whatever the credentials.
func CheckGroup(group *v1.SubmitGroupRequest) error {
	err := checkCommands(group.GetCommands())
	if err == nil {
		err = checkCondition(group)
	}
	if err != nil {
		return refusal(fmt.Errorf("%w: %w", ErrBadGroup, err))
	}
	return nil
}

func checkCommands(commands []*v1.KeyedCommand) error {
	if n := len(commands); n == 0 || n > stream.MaxGroupCommands {
		return fmt.Errorf("a group has 1 to %d commands, and this one has %d", stream.MaxGroupCommands, n)
	}
	bytes := 0
	for _, keyed := range commands {
		if err := stream.CheckKey(keyed.GetKey()); err != nil {
			return err
		}
		if strings.HasPrefix(keyed.GetKey(), reservedPrefix) {
			return fmt.Errorf("a group may write no key under %q, such as %q", reservedPrefix, keyed.GetKey())
		}
		bytes += len(keyed.GetData())
	}
	if bytes > stream.MaxGroupBytes {
		return fmt.Errorf("%w, and so is a group, but this one has %d", ErrTooLarge, bytes)
	}
	return nil
}

func checkCondition(group *v1.SubmitGroupRequest) error {
	if len(group.ProtoReflect().GetUnknown()) > 0 {
		return errors.New("it has a field that this version does not know, and which may be a condition")
	}
	if group.GetUnchangedSince() == nil {
		if len(group.GetCheck()) > 0 {
			return errors.New("keys to check need a position, since which they are to be unchanged")
		}
		return nil
	}
	at := PositionOf(group.GetUnchangedSince())
	if at.Index > 1 && at.Epoch == 0 {
		return errors.New("the position has no epoch, so it could be of any history; give it whole, as it came with the read")
	}
	if _, err := at.ReadProof(); err != nil || len(at.Proof) > maxProofBytes {
		return history.ErrBadProof
	}
	return checkKeys(group)
}

func checkKeys(group *v1.SubmitGroupRequest) error {
	if len(group.GetCheck()) > stream.MaxConditionKeys {
		return errTooManyKeys
	}
	keys := make([]string, 0, 8)
	for _, key := range group.GetCheck() {
		if key == "" {
			return errors.New("a key to check is empty")
		}
		if err := stream.CheckKey(key); err != nil {
			return err
		}
		keys = append(keys, key)
	}
	for _, keyed := range group.GetCommands() {
		if keyed.GetKey() != "" {
			keys = append(keys, keyed.GetKey())
		}
	}
	if len(keys) == 0 { // It would pass for a guard, and guard nothing.
		return errors.New("the condition covers no key; give the commands keys, or name keys to check")
	}
	if len(keys) > stream.MaxConditionKeys {
		if slices.Sort(keys); len(slices.Compact(keys)) > stream.MaxConditionKeys {
			return errTooManyKeys
		}
	}
	return nil
}

// refuseGroups refuses the groups that it safely can, if the core in use serves and takes none. Any other waits at
// the window's cursor, since another core has taken groups, and so this one is only behind. The caller holds the mutex.
func (c *Client) refuseGroups() {
	if c.use == route.None || c.window.groups == 0 {
		return
	}
	if l := c.links[c.use]; l.state != route.Serving || l.takesGroups {
		return
	}
	for _, cmd := range slices.Clone(c.window.unlogged()) {
		if cmd.group != nil {
			c.refuseIfUnlogged(cmd, ErrNotFinalized)
		}
	}
	c.wakeWriter()
	c.broadcast()
}
