// Package subscribe reads the stream on behalf of applications: the rules that
// every subscription keeps, and the caller of the network API.
//
// The reasons are in journal/decisions: 0060 and 1101.
package subscribe

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

// ErrClosed ends the subscriptions of a receiver or subscriber that was closed.
var ErrClosed = errors.New("tidewater: closed")

// ErrTooMany refuses a subscription past MaxSubscriptions.
var ErrTooMany = fmt.Errorf("tidewater: this node already serves %d subscriptions", MaxSubscriptions)

// MaxSubscriptions is the most readers that one holder has at a node at a time.
const MaxSubscriptions = 256

// TrimmedError says that an operator has deleted the index that was asked for.
type TrimmedError struct {
	// Index was asked for.
	Index uint64
	// Oldest is the oldest index left.
	Oldest uint64
	// Archive is the location of a registered archive, if there is one.
	Archive string
}

func (e *TrimmedError) Error() string {
	if stream.IsChunk(e.Index) {
		return "the snapshot is not to be had here"
	}
	text := fmt.Sprintf("index %d was trimmed: the oldest index left is %d", e.Index, e.Oldest)
	if e.Archive != "" {
		text += fmt.Sprintf("; look for it with 'tidewater export --archive %s --from %d'", e.Archive, e.Index)
	}
	return text
}

// LostError says that the command that was asked for is damaged on every core.
type LostError struct {
	// Index was asked for, and Next is the first index after the damage.
	Index, Next uint64
}

func (e *LostError) Error() string {
	return fmt.Sprintf("index %d is lost: no core has a good copy of it; the log goes on at %d", e.Index, e.Next)
}

// isGone reports whether an error says that a source no longer has some commands.
func isGone(err error) bool { return isA[*TrimmedError](err) || isA[*LostError](err) }

// Package history judges positions. A subscription fetches the blocks that it needs for that.
type (
	// Position is where a subscriber stands.
	Position = history.Position
	// EpochError says that the subscriber has commands to undo.
	EpochError = history.EpochError
)

// Cursor is one reader's view of the stream. It is not safe for concurrent use.
type Cursor interface {
	// Block waits for the verified block that holds at.Index, in an epoch that
	// at admits. Indexes must not fall from call to call. The block may be used
	// until the next call. Meanwhile it may return empty blocks that end at
	// at.Index, for their time.
	Block(ctx context.Context, at Position) (*stream.Signed, error)
	// Close frees what the cursor holds.
	Close()
}

// Skipper is a Cursor that can save work for a reader of some keys.
type Skipper interface {
	// Skip lets Block return the outline of a block that lacks them.
	Skip(allBut stream.Prefixes)
}

// Appetite is how much of the stream a reader will take.
type Appetite int

const (
	// Endless is that of a subscription.
	Endless Appetite = iota
	// OnePage is a few blocks.
	OnePage
	// OneHead is the header of the block at the reader's index, and those of any empty ones before it.
	OneHead
)

// Sparer is a Cursor that can fetch less for a small appetite.
type Sparer interface {
	// Expect comes before the first block. With OneHead, Block may return any block's outline.
	Expect(Appetite)
}

// Lender is a Cursor that holds memory for its last block.
type Lender interface {
	// Release ends the use of that block.
	Release()
}

// Recaller is a Cursor that can spare a subscription the search for its proof.
type Recaller interface {
	// Recalls reports whether the history of its last block is known to have the block of a proof.
	Recalls(stream.Proof) bool
}

// Witness is a Cursor whose node may have delivered the commands of a history that it has since left.
type Witness interface {
	// Delivered returns the proof that came with the last command before a position, or the zero one.
	Delivered(Position) stream.Proof
}

// Source is a place to read the stream from.
type Source interface {
	Open() (Cursor, error)
}

// Subscription reads a Source in order. Whatever the source does, it passes on
// no gap, no repeat and no second history.
type Subscription struct {
	source, beside  Source // beside reads from where cursor does
	cursor          Cursor
	bare            Cursor // cursor without what wraps it
	keys            stream.Prefixes
	selection       stream.Selection // of keys
	at              Position
	time, leaseTime stream.Time // of the last run
	tracker         tracker
	loader          *loader // nil unless it uses snapshots
	bridge          *bridge // nil unless it uses an archive
	// unproved says that the proof with which it began is yet to be checked. search is nil unless one is being.
	unproved bool
	search   *search
	// proved says that the block of a proof has been found.
	proved bool
	// keylessAt is as in Keyless.
	keylessAt Position
	// read is as in ReadWith.
	read func(Run) (whole bool)
}

// Open starts a subscription. Index 0 means 1.
func Open(source Source, from Position) (*Subscription, error) {
	proof, err := from.ReadProof()
	if err != nil {
		return nil, err
	}
	if proof == (history.Proof{}) {
		from.Proof = ""
	}
	cursor, err := source.Open()
	if err != nil {
		return nil, err
	}
	from.Index = max(from.Index, 1)
	s := &Subscription{source: source, beside: source, cursor: cursor, at: from, tracker: untracked{}, unproved: proof.Trail != 0}
	s.bare, s.read = cursor, Run.WellFormed
	switch cursor := cursor.(type) {
	case *remoteCursor:
		s.beside = sameNode{cursor}
	case placedCursor: // the few that it needs beside that one share its place
		s.source, s.beside, s.bare = cursor.source, cursor.source, cursor.Cursor
	}
	return s, nil
}

// Select has the runs of a new subscription yield only the commands of some keys.
func (s *Subscription) Select(keys stream.Prefixes) {
	s.keys, s.selection = keys, keys.Selection()
	if cursor, ok := s.bare.(Skipper); ok {
		cursor.Skip(keys)
	}
}

// Expect tells the source of a new subscription how much it will take.
func (s *Subscription) Expect(appetite Appetite) {
	if cursor, ok := s.bare.(Sparer); ok {
		cursor.Expect(appetite)
	}
}

// Release ends the use of the last run.
func (s *Subscription) Release() {
	if cursor, ok := s.bare.(Lender); ok {
		cursor.Release()
	}
}

// ReadWith has read go through the commands of each run before Next returns it, and report whether all
// were there. That saves the subscription a pass of its own.
func (s *Subscription) ReadWith(read func(Run) (whole bool)) { s.read = read }

// Run is the part of a block that is new to a subscriber. It is empty if the
// stream is idle, and then only its times are new.
type Run struct {
	*stream.Signed
	// From is the first new index.
	From uint64
	// Proof is that of the position after each of its commands, and after the run.
	Proof string
	// Chunk is set in place of all else, and only after UseSnapshots.
	Chunk *Chunk

	// Selection is that of the subscription.
	Selection stream.Selection
}

func (s *Subscription) nextRun(ctx context.Context) (Run, error) {
	for {
		s.tracker.Waiting()
		run, err := s.nextOrChunk(ctx)
		s.tracker.Handed(run.Signed)
		if run.Chunk != nil {
			s.trackChunk()
		}
		if isA[unconfirmed](err) {
			continue
		}
		if err != nil {
			if err := s.cross(ctx, err); err != nil {
				return Run{}, err
			}
			continue
		}
		if run.Chunk != nil {
			return run, nil
		}
		if run.Count > 0 || run.Time > s.time || run.Lease.Time > s.leaseTime {
			s.time, s.leaseTime = run.Time, run.Lease.Time
			return run, nil
		}
	}
}

func (s *Subscription) next(ctx context.Context) (Run, error) {
	if err := ctx.Err(); err != nil && ctx != noWait {
		return Run{}, err
	}
	block, err := s.block(ctx)
	if err != nil {
		return Run{}, err
	}
	if err := block.Format.Check(); err != nil {
		return Run{}, err
	}
	if !Continues(block.Header, s.at.Index) {
		return Run{}, fmt.Errorf("tidewater: wanted index %d of epoch %d, got block %+v of epoch %d",
			s.at.Index, s.at.Epoch, block.Header, block.EpochNumber())
	}
	run := Run{Signed: block, From: s.at.Index, Proof: s.at.Proof, Selection: s.selection}
	if block.Count > 0 {
		run.Proof = history.Of(block).ProofText(block.Proof())
	}
	if !stream.IsChunk(block.Number) && !s.read(run) {
		return Run{}, fmt.Errorf("tidewater: a core has signed block %d, whose commands are malformed", block.Number)
	}
	if s.keylessAt = (Position{}); block.Format == 0 && block.Count > 0 {
		s.keylessAt = s.at
	}
	s.at = Position{Index: block.NextIndex(), Epoch: block.EpochNumber(), Proof: run.Proof}
	return run, nil
}

// Keyless returns where the last run began, if its commands are of a format that has no keys.
func (s *Subscription) Keyless() (Position, bool) { return s.keylessAt, s.keylessAt.Index > 0 }

// Close ends the subscription.
func (s *Subscription) Close() {
	s.tracker.Close()
	s.loader.close()
	s.search.close()
	s.cursor.Close()
}

// Holds reports whether the block with header h holds a command at index.
func Holds(h stream.Header, index uint64) bool { return h.FirstIndex <= index && index < h.NextIndex() }

// Continues reports whether the block with header h is news to a subscriber who
// wants index: it holds that command, or it is empty and comes right before it.
func Continues(h stream.Header, index uint64) bool { return Holds(h, index) || h.FirstIndex == index }

// WellFormed reports whether the block is an outline, or has as many commands as its header says.
func (r Run) WellFormed() bool { return r.IsOutline() || r.Block.WellFormed() }

// Commands yields the run's selected commands with their indexes. They alias the block.
func (r Run) Commands(yield func(uint64, stream.Command) bool) {
	for index, command := range r.Block.Commands {
		if index >= r.From && r.Selection.Select(command.Key) && !yield(index, command) {
			return
		}
	}
}

// TimeLayout is RFC 3339 for a time in UTC, with a fixed width so that times sort as text.
const TimeLayout = "2006-01-02T15:04:05.000000Z"
