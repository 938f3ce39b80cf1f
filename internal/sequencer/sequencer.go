// Package sequencer is the deterministic step after ordering. It drops repeats
// and commands that come ahead of their turn, hands out gapless indexes and
// client ids, and cuts blocks.
//
// At the end of a block its state follows from the blocks alone: a dropped
// entry changes nothing, registrations show in Header.LastClient and at the end of
// the body, notes and motions follow them, and only there are motions judged and clients evicted.
// So a core that applies decided batches and one that installs finished blocks arrive
// at the same table.
package sequencer

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxSlotBytes bounds the batches of one slot, unless it has only one entry.
	MaxSlotBytes = 128 << 10
	// A block ends at these sizes even if no value seals it. With MaxSlotBytes
	// and stream.MaxEntryBytes that keeps it under stream.MaxBodyBytes.
	fullBlockBytes = 512 << 10
	fullBlockSlots = 1024
	// replayCostBytes is what replaying a block costs apart from its body.
	replayCostBytes = 4 << 10
)

// Limits bound the client table. All but CheckpointBytes must be the same on all
// cores, for the whole life of a cluster; only tests use other than DefaultLimits.
type Limits struct {
	// Clients and Indexes are the most clients, and the most remembered indexes
	// over all of them. Past either, the longest idle clients are forgotten.
	Clients, Indexes int
	// Window is the most indexes remembered for one client.
	Window int
	// CheckpointBytes is the least stream between two checkpoints. A restart
	// replays up to that much.
	CheckpointBytes int
}

// DefaultLimits are the limits of every real cluster.
var DefaultLimits = Limits{Clients: 1 << 16, Indexes: 1 << 24, Window: RetryWindow, CheckpointBytes: 32 << 20}

// Cut is a finished block, whose body still lies in pieces.
type Cut struct {
	Header stream.Header
	Parts  [][]byte
}

// Block joins the pieces.
func (c Cut) Block() stream.Block {
	return stream.Block{Header: c.Header, Body: bytes.Join(c.Parts, nil)}
}

// Sequencer holds the client table and the open block.
type Sequencer struct {
	table table
	last  stream.Header // of the last finished block

	// The open block.
	time   stream.Time
	lease  stream.LeaseClock
	branch uint64
	grain  stream.Grain
	count  uint64
	pieces
	// registrations are its requests to register; owned says that some name an owner.
	registrations pieces
	owned         bool
	// notes are those that changed the table.
	notes   pieces
	motions pieces
	// reseats says that one of those may change the list of cores, which ends the block.
	reseats bool

	sinceCheckpointBytes int
	// checkpointed are the facts as of the last checkpoint.
	checkpointed trims
	hurried      bool
}

// trims is how far the log may be given up.
type trims struct{ trimmedBefore, releasedBefore uint64 }

func (t *table) trims() trims {
	return trims{t.docket.State.TrimmedBefore, t.docket.State.ReleasedBefore}
}

// Replay rebuilds a Sequencer from a log's checkpoint and the blocks after it.
func Replay(limits Limits, state record.State, read func(number uint64) (stream.Block, error)) (*Sequencer, error) {
	s := &Sequencer{table: table{limits: limits}}
	if err := s.Rebase(state.Checkpoint, state.Table); err != nil {
		return nil, err
	}
	if isFormat1(state.Table) {
		s.table.restoreDigests(s.last.Number, read)
	}
	var outcomes []Outcome
	for s.last.Number < state.Last.Number {
		block, err := read(s.last.Number + 1)
		if err != nil {
			return nil, fmt.Errorf("replay block %d: %w", s.last.Number+1, err)
		}
		if outcomes, err = s.Install(block, outcomes[:0]); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// ReadDocket returns the facts that Replay would find, and spares the work on the clients.
func ReadDocket(state record.State, read func(number uint64) (stream.Block, error)) (d facts.Docket, err error) {
	if !isFormat1(state.Table) {
		d, err = readTableHead(codec.NewReader(state.Table))
	}
	for n := state.Checkpoint.Number + 1; n <= state.Last.Number && err == nil; n++ {
		var block stream.Block
		block, err = read(n)
		for r := codec.NewReader(block.Body); r.Len() > 0; {
			if entry := stream.ReadEntry(r); facts.IsMotion(entry) {
				d = d.Judge(entry, block.Header)
			}
		}
	}
	return d, cmp.Or(err, d.Err())
}

// Last returns the header of the last finished block.
func (s *Sequencer) Last() stream.Header { return s.last }

// LastIndex returns the highest index handed out.
func (s *Sequencer) LastIndex() uint64 { return s.nextIndex() - 1 }

func (s *Sequencer) nextIndex() uint64 { return s.last.NextIndex() + s.count }

// Apply takes the next ordered batch, and appends what became of its entries.
func (s *Sequencer) Apply(batch record.Batch, outcomes []Outcome) []Outcome {
	r := codec.NewReader(batch.Entries)
	var from senders
	keptFrom, at := 0, 0
	for r.Len() > 0 {
		entry := stream.ReadEntry(r)
		if r.Err() != nil {
			break
		}
		end, fresh := len(batch.Entries)-r.Len(), false
		switch {
		case isNote(entry):
			n := readNote(entry)
			if from.notes = append(from.notes, n.Sender); s.table.takeNote(n) {
				s.notes.keep(batch, at, end)
			}
		case entry.Client == 0 && entry.Seq == 0:
			from = senders{list: *codec.NewReader(entry.Data)}
		case facts.IsMotion(entry):
			s.motions.keep(batch, at, end)
			s.reseats = s.reseats || facts.Reseats(batch.Entries)
		default:
			outcomes, fresh = s.table.admit(outcomes, from.of(entry), s.nextIndex(), s.last.Number+1)
			if entry.Client == 0 {
				s.registrations.keep(batch, at, end)
				owner, _ := readRegistration(entry)
				s.owned = s.owned || owner != 0
			}
		}
		if fresh {
			s.count++
		} else {
			s.keep(batch, keptFrom, at)
			keptFrom = end
		}
		at = end
	}
	s.keep(batch, keptFrom, at)
	return outcomes
}

// pieces are slices of batches.
type pieces struct {
	bytes   int
	extents []record.Extent
	parts   [][]byte
}

func (p *pieces) keep(batch record.Batch, from, to int) {
	if from < to {
		p.extents = append(p.extents, record.Extent{Batch: batch.ID, Offset: from, Length: to - from})
		p.parts = append(p.parts, batch.Entries[from:to])
		p.bytes += to - from
	}
}

// trailer returns what follows the commands in the open block: its requests to
// register, from which a core that gets only blocks learns their ids and owners, its notes and its motions.
// Requests of format 1 name no owner, and their block must stay as a core of that format cut it.
func (s *Sequencer) trailer() pieces {
	r, n, m := s.registrations, s.notes, s.motions
	if !s.owned {
		r = pieces{}
	}
	return pieces{r.bytes + n.bytes + m.bytes, slices.Concat(r.extents, n.extents, m.extents), slices.Concat(r.parts, n.parts, m.parts)}
}

// Docket returns the facts as of the last finished block.
func (s *Sequencer) Docket() facts.Docket { return s.table.docket }

// Recall returns the commands of a holder's client that are committed, from a number
// on or from the oldest that is remembered.
func (s *Sequencer) Recall(asker Holder, id stream.ClientID, from uint64) Recalled {
	c := s.table.clients[id]
	if c == nil || c.refuses(asker) {
		return Recalled{First: from}
	}
	oldest := c.lastSeq + 1 - uint64(len(c.latest))
	first := max(from, oldest)
	return Recalled{First: first, Commands: c.from(first), Oldest: oldest, Sender: s.table.senderOf(c)}
}

// Advance takes the time, the branch and the grain of the next slot. A block has the latest
// time and branch so far, and the finest grain of its own slots.
func (s *Sequencer) Advance(v record.Value) {
	s.lease = v.Move(s.LeaseClock(), max(s.last.Time, s.time))
	s.time, s.branch, s.grain = max(s.time, v.Time), max(s.branch, v.Branch), max(s.grain, v.Grain)
}

// LeaseClock returns the clock of leases as of the last slot.
func (s *Sequencer) LeaseClock() stream.LeaseClock { return cmp.Or(s.lease, s.last.Lease) }

// Full reports whether the open block must end with this slot.
func (s *Sequencer) Full(slot uint64) bool {
	return s.reseats || s.bytes+s.trailer().bytes >= fullBlockBytes || slot-s.last.LastSlot >= fullBlockSlots
}

// Seal ends the open block with this slot. It returns the block for the stream
// and for the log.
func (s *Sequencer) Seal(slot uint64) (Cut, record.Block) {
	header := stream.Header{
		Number: s.last.Number + 1, FirstIndex: s.last.NextIndex(), Count: s.count,
		LastSlot: slot, LastClient: s.table.lastID, Time: max(s.time, s.last.Time), Branch: s.last.Branch,
		Lease: s.LeaseClock(), Grain: s.grain,
	}
	if s.branch > header.Branch.Number {
		header.Branch = header.Branch.Next(s.branch, header)
	}
	trailer := s.trailer()
	cut := Cut{Header: header, Parts: append(s.parts, trailer.parts...)}
	stored := record.Block{Header: header, Extents: append(s.extents, trailer.extents...)}
	for _, motion := range s.motions.parts {
		s.table.docket = s.table.docket.Judge(stream.ReadEntry(codec.NewReader(motion)), header)
	}
	s.finish(header, s.bytes+trailer.bytes)
	return cut, stored
}

// Install takes the next block, finished elsewhere, in place of the open one, and
// appends the outcomes of its commands. An error means that the block belongs to
// another history, or is facts.ErrLaterVersion.
func (s *Sequencer) Install(block stream.Block, outcomes []Outcome) ([]Outcome, error) {
	if block.Number != s.last.Number+1 || block.FirstIndex != s.last.NextIndex() ||
		block.Count < s.count || block.LastClient < s.table.lastID {
		return nil, fmt.Errorf("block %+v does not follow %+v", block.Header, s.last)
	}
	if !s.table.takeRegistrations(block, len(s.registrations.parts)) {
		return nil, fmt.Errorf("block %d: its requests to register do not end with the id %d", block.Number, block.LastClient)
	}
	r := codec.NewReader(block.Body)
	for i := range block.Count {
		entry := stream.ReadEntry(r)
		if i < s.count {
			continue // applied already, from its batch
		}
		var fresh bool
		if outcomes, fresh = s.table.admit(outcomes, Submitted{Entry: entry}, block.FirstIndex+i, block.Number); !fresh {
			return nil, fmt.Errorf("block %d: command %d of client %d is out of turn", block.Number, entry.Seq, entry.Client)
		}
	}
	s.table.takeTrailer(block.Header, r)
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("block %d: %w", block.Number, err)
	}
	s.finish(block.Header, len(block.Body))
	return outcomes, s.table.docket.Err()
}

// Rebase drops everything and continues from a checkpoint.
func (s *Sequencer) Rebase(header stream.Header, encoded []byte) error {
	restored, err := decodeTable(s.table.limits, header.LastClient, encoded)
	if err != nil {
		return fmt.Errorf("client table at block %d: %w", header.Number, err)
	}
	*s = Sequencer{table: restored, last: header, checkpointed: restored.trims()}
	return nil
}

func (s *Sequencer) finish(header stream.Header, bodyBytes int) {
	s.table.endTakeovers()
	s.table.evict()
	*s = Sequencer{
		table: s.table, last: header, checkpointed: s.checkpointed, hurried: s.hurried,
		sinceCheckpointBytes: s.sinceCheckpointBytes + bodyBytes + replayCostBytes,
	}
}

// Checkpoint returns a checkpoint if one is due. Call it right after a block
// was finished. Checkpoints stay a small share of the log however large the
// table is. The log can be freed only up to a checkpoint, so they come sooner while it is being given up.
func (s *Sequencer) Checkpoint() (record.Checkpoint, bool) {
	const streamBytesPerIndex, leastBytesPerIndex = 128, 16
	now, due := s.table.trims(), max(s.table.limits.CheckpointBytes, streamBytesPerIndex*s.table.indexes)
	if now != s.checkpointed {
		due = leastBytesPerIndex * s.table.indexes
	}
	// A trim may pass a block that no core has, and then only a later checkpoint lets the log be opened.
	urgent := s.hurried || now.trimmedBefore != s.checkpointed.trimmedBefore
	if !urgent && s.sinceCheckpointBytes < due {
		return record.Checkpoint{}, false
	}
	s.sinceCheckpointBytes, s.checkpointed, s.hurried = 0, now, false
	return record.Checkpoint{Header: s.last, Table: s.table.snapshot(), Urgent: urgent}, true
}

// Hurry makes an urgent checkpoint due after the next block.
func (s *Sequencer) Hurry() { s.hurried = true }
