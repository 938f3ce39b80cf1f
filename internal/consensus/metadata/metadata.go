// Package metadata is what the cores agree on apart from the commands. A core proposes a
// Change, which is ordered like a command but takes no index and reaches no application.
// Every core judges it at the end of its block, so the State follows from the blocks
// alone, and goes wherever the client table goes: into checkpoints, refills and backups.
//
// The package has no I/O, clock or goroutine. To add a kind of change, give State a
// field, write a type with the methods of Change, and list it in kinds. Both are stored
// as JSON, so their names are part of the format. A core that lacks a kind or a field cannot
// skip it, and stops: so propose it only once its format is in force.
//
// The reasons are in journal/decisions: 0120.
package metadata

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/stream"
)

// State is the metadata as of the end of a block. Nobody changes one that a Table has returned.
type State struct {
	// Cores is the list of cores, or zero until it first changes.
	Cores Cores `json:"cores,omitzero"`
	// Revoked are the credentials that no node may accept.
	Revoked Revocations `json:"revoked,omitempty"`
	// TrimmedBefore is the index before which an operator has given up the commands for good,
	// and ExpiredBefore that before which the retention has.
	TrimmedBefore uint64 `json:"trimmedBefore,omitempty"`
	ExpiredBefore uint64 `json:"expiredBefore,omitempty"`
	// LackedBefore is the index before which most cores had no command at an upgrade, since each trimmed by itself
	// up to format 4, or before which none has any now. It is 0 until the logs are found to begin apart.
	LackedBefore uint64 `json:"lackedBefore,omitempty"`
	// ReleasedBefore is the index before which any core may lack them. The changes of formats 3 and 4 go by it.
	ReleasedBefore uint64 `json:"releasedBefore,omitempty"`
	// Keeps has each core's retention, and KeepsVersion counts its changes.
	Keeps        Keeps  `json:"keeps,omitzero"`
	KeepsVersion uint64 `json:"keepsVersion,omitempty"`
	// Lines has the snapshots by application, and LinesChangedIn is the block that last changed it.
	Lines          map[string]Line `json:"lines,omitempty"`
	LinesChangedIn uint64          `json:"linesChangedIn,omitempty"`
	// Sweeps counts the changes of that kind by bin, and Inherited is the highest index of an Inherit.
	Sweeps    map[Bin]uint64 `json:"sweeps,omitempty"`
	Inherited uint64         `json:"inherited,omitempty"`
	// CheckpointAskedIn is the block of the last Checkpoint.
	CheckpointAskedIn uint64 `json:"checkpointAskedIn,omitempty"`
	// Roster has the receivers and subscriptions to expect.
	Roster Roster `json:"roster,omitempty"`
	// RosterVouched is the cluster's count of restores when the Roster was last known to lack no receiver.
	RosterVouched uint64 `json:"rosterVouched,omitempty"`
	// Archives has those that are registered.
	Archives Archives `json:"archives,omitempty"`
	// Wishes are the deletions that wait for an archive's writer, and Inquiry has them in format 6.
	Wishes  Wishes  `json:"wishes,omitzero"`
	Inquiry Inquiry `json:"inquiry,omitzero"`
	// Replaced has the snapshots that wait for them, oldest first.
	Replaced []Replaced `json:"replaced,omitempty"`
	// Format is the last that an operator has finalized, or 0.
	Format stream.Format `json:"format,omitempty"`
}

// Change is a request to change the State.
type Change interface {
	// Kind is its name in the log.
	Kind() string
	// apply judges it at the end of a block, from its arguments alone. It may change the
	// State and all that this points to but Revoked and Roster. The changes are dropped if it refuses.
	apply(s *State, block stream.Header) Verdict
}

// kinds has a decoder for each kind of change.
var kinds = index(
	kindOf[Barrier](),
	kindOf[Checkpoint](),
	kindOf[Finalize](),
	kindOf[Revoke](),
	kindOf[Enrol](),
	kindOf[Attend](),
	kindOf[Staff](),
	kindOf[Vouch](),
	kindOf[Trim](),
	kindOf[Release](),
	kindOf[Retain](),
	kindOf[Expire](),
	kindOf[Lack](),
	kindOf[Publish](),
	kindOf[Sweep](),
	kindOf[Inherit](),
	kindOf[Withdraw](),
	kindOf[Retire](),
	kindOf[Name](),
	kindOf[AsSeen[Trim]](),
	kindOf[AsSeen[Withdraw]](),
	kindOf[AsSeen[Retire]](),
	kindOf[AsSeen[Name]](),
	kindOf[Reseat](),
	kindOf[RegisterArchive](),
	kindOf[ReportArchive](),
	kindOf[ReleaseArchive](),
	kindOf[NoteCopies](),
	kindOf[PassToken](),
	kindOf[Clear](),
	kindOf[CancelTrim](),
	kindOf[Inquire](),
	kindOf[ConfirmArchive](),
)

// Refusal is why a change changed nothing.
type Refusal string

// Malformed is the refusal of a change that no core would propose.
const Malformed Refusal = "malformed"

// Verdict is what became of a change. The zero Verdict grants it.
type Verdict struct {
	Refusal Refusal `json:"refusal,omitempty"`
	// Text explains a refusal to a person.
	Text string `json:"text,omitempty"`
}

func refuse(why Refusal, format string, args ...any) Verdict {
	return Verdict{why, fmt.Sprintf(format, args...)}
}

// Err returns a refusal as a *RefusedError, and otherwise nil.
func (v Verdict) Err() error {
	if v.Refusal == "" {
		return nil
	}
	return &RefusedError{v}
}

// RefusedError is a change that was decided, and changed nothing.
type RefusedError struct{ Verdict }

func (e *RefusedError) Error() string { return e.Text }

// Barrier changes nothing. A core that has its verdict knows all that was decided before it asked.
type Barrier struct{}

// Kind implements Change.
func (Barrier) Kind() string { return "barrier" }

func (Barrier) apply(*State, stream.Header) Verdict { return Verdict{} }

// Checkpoint has every core make one at the end of its block.
type Checkpoint struct{}

// Kind implements Change.
func (Checkpoint) Kind() string { return "checkpoint" }

func (Checkpoint) apply(s *State, block stream.Header) Verdict {
	s.CheckpointAskedIn = block.Number
	return Verdict{}
}

// Window is how many of the latest verdicts a Table keeps.
const Window = 256

// Table is the State, and the verdicts that led to it. The zero Table is that of an
// empty log. Its methods leave it unchanged, so any goroutine may read a copy.
type Table struct {
	State State `json:"state"`
	// Count is how many changes were ever judged, and Latest has the last of them.
	Count  uint64   `json:"count,omitempty"`
	Latest []Ruling `json:"latest,omitempty"`

	err error
}

// ErrLaterVersion is the cause of an error about a change or a fact that this version lacks.
var ErrLaterVersion = errors.New("a later version of tidewater has written to the log; install that version on this core, whose data is whole")

// Err returns why the table stands still: it has met a change that it cannot judge as the other
// cores do. It is then that of an earlier block, and its core must stop without storing it.
func (d Table) Err() error { return d.err }

// Ruling is the verdict on the proposal with an id.
type Ruling struct {
	ID uint64 `json:"id"`
	Verdict
}

// Verdict returns that on a proposal, if it is among the latest.
func (d Table) Verdict(id uint64) (_ Verdict, found bool) {
	i := slices.IndexFunc(d.Latest, func(r Ruling) bool { return r.ID == id })
	if i < 0 {
		return Verdict{}, false
	}
	return d.Latest[i].Verdict, true
}

// covers reports whether Latest has all verdicts after the first seen.
func (d Table) covers(seen uint64) bool { return d.Count <= seen+Window }

// Judge returns the table after an entry for which IsChange holds. A proposal is judged at
// most once: a repeat is either among the latest, or so old that it is dropped unread.
func (d Table) Judge(entry stream.Entry, block stream.Header) Table {
	seen, change, err := decodeProposal(entry)
	if _, repeat := d.Verdict(entry.Seq); repeat || !d.covers(seen) || d.err != nil {
		return d
	}
	if errors.Is(err, ErrLaterVersion) {
		d.err = fmt.Errorf("block %d: %w", block.Number, err)
		return d
	}
	verdict := refuse(Malformed, "the cores cannot read the change")
	if _, barrier := change.(Barrier); barrier && err == nil {
		verdict = Verdict{} // which spares the copy
	} else if err == nil {
		next := d.State.clone()
		verdict = change.apply(&next, block)
		d.err = next.Format.Check()
		if d.err != nil {
			return d
		}
		if verdict.Refusal == "" {
			d.State = next
		}
	}
	d.Count, d.Latest = d.Count+1, append(slices.Clone(d.Latest[max(len(d.Latest)+1-Window, 0):]), Ruling{entry.Seq, verdict})
	return d
}

// clone goes by way of the encoding, so a core that runs on has only what a checkpoint would give it.
func (s State) clone() (c State) {
	revoked, roster := s.Revoked, s.Roster // which are too large for that, and are replaced, never changed
	s.Revoked, s.Roster = nil, nil
	if err := decode(encode(s), &c); err != nil {
		panic(err)
	}
	c.Revoked, c.Roster = revoked, roster
	return c
}

// Encode returns the table as it is stored.
func (d Table) Encode() []byte { return encode(d) }

// Decode reads what Table.Encode returned.
func Decode(data []byte) (d Table, err error) {
	err = decode(data, &d)
	return d, cmp.Or(d.State.Format.Check(), err)
}

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // the types of this package are all plain data
	}
	return data
}

func decode(data []byte, to any) error {
	d := json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields()
	err := d.Decode(to)
	if err != nil && json.Unmarshal(data, to) == nil { // so all that is wrong is an unknown field
		return fmt.Errorf("%w: %w", err, ErrLaterVersion)
	}
	return err
}
