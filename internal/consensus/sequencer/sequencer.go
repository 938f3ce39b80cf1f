// Package sequencer is the deterministic step after ordering. It drops repeats
// and commands that come ahead of their turn, judges conditions, hands out gapless
// indexes and client ids, and cuts blocks.
//
// At the end of a block its state follows from the blocks alone: a block is the entries that
// changed the table, in their order, and only at its end are metadata changes judged and clients evicted.
// So a core that applies decided batches and one that installs finished blocks arrive
// at the same table.
//
// The reasons are in journal/decisions: 0013, 0920 and 7100.
package sequencer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

const (
	// MaxSlotBytes bounds the batches of one slot, unless it has only one entry.
	MaxSlotBytes = 128 << 10
	// A block ends at these sizes even if no value seals it. With MaxSlotBytes
	// and the limits of a group that keeps it under stream.MaxBodyBytes.
	fullBlockBytes = 512 << 10
	fullBlockSlots = 1024
	// replayCostBytes is what replaying a block costs apart from its body.
	replayCostBytes = 4 << 10
)

// Limits bound the client table. They must be the same on all
// cores, for the whole life of a cluster; only tests use other than DefaultLimits.
type Limits struct {
	// Clients is the most clients without a name. Past it, the longest idle are forgotten.
	Clients int
	// Sessions is the most clients with a name. Past it, new ones are refused.
	Sessions int
	// Window is how many of a client's latest commands a repeat is answered for.
	Window int
	// Indexes is the most commands that a core caches, over all clients.
	Indexes int
	// CheckpointBytes is the least stream between two checkpoints. A restart
	// replays up to that much.
	CheckpointBytes int
	// Keys is how many of the latest commands a condition can reach back over.
	Keys int
	// Anchors is how many of the latest blocks can be a condition's Anchor.
	Anchors int
}

// DefaultLimits are the limits of every real cluster.
var DefaultLimits = Limits{
	Clients: 1 << 16, Sessions: 1 << 16, Window: RetryWindow, Indexes: 1 << 24, CheckpointBytes: 32 << 20,
	Keys: stream.ConditionWindow, Anchors: 4096,
}

// Cut is a finished block, whose body still lies in pieces.
type Cut struct {
	Header stream.Header
	Parts  [][]byte
	Runs   compress.Runs
}

// Block joins the pieces.
func (c Cut) Block() stream.Block {
	return stream.Block{Header: c.Header, Body: bytes.Join(c.Parts, nil), Runs: c.Runs}
}

// Sequencer holds the client table and the open block.
type Sequencer struct {
	table table
	last  stream.Header // of the last finished block
	// proof is that of the last finished block with commands, unless that is from before the checkpoint at which s began.
	proof stream.Proof

	// The open block.
	time        stream.Time
	lease       stream.LeaseClock
	branch      uint64
	grain       stream.Grain
	count       uint64
	body        pieces
	metaChanges []stream.Entry
	// reseats says that one of those may change the list of cores, which ends the block.
	reseats bool

	sinceCheckpointBytes int
	// checkpointed are the metadata as of the last checkpoint.
	checkpointed trims
	// checkpoint is the latest that was due, until it is taken.
	checkpoint record.Checkpoint

	err error
}

// trims is how far the log may be given up.
type trims struct{ trimmedBefore, releasedBefore uint64 }

func (t *table) trims() trims {
	return trims{t.metaTable.State.TrimmedBefore, t.metaTable.State.ReleasedBefore}
}

// Replay rebuilds a Sequencer from a log's checkpoint and the blocks after it.
func Replay(limits Limits, state record.State, read func(number uint64) (stream.Block, error)) (*Sequencer, error) {
	s := &Sequencer{table: table{limits: limits}}
	if err := s.Rebase(state.Checkpoint, state.Table); err != nil {
		return nil, err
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

// ReadTable returns the metadata that Replay would find, and spares the work on the clients.
func ReadTable(state record.State, read func(number uint64) (stream.Block, error)) (d metadata.Table, err error) {
	if err := state.Last.Format.Check(); err != nil {
		return d, err
	}
	_, d, err = readTableHead(codec.NewReader(state.Table))
	for n := state.Checkpoint.Number + 1; n <= state.Last.Number && err == nil; n++ {
		var block stream.Block
		block, err = read(n)
		for metaChange := range metadata.Changes(block.Format, block.Body) {
			d = d.Judge(metaChange, block.Header)
		}
	}
	return d, cmp.Or(err, d.Err())
}

// Last returns the header of the last finished block.
func (s *Sequencer) Last() stream.Header { return s.last }

// LastProof returns that of the last finished block with commands, or the zero one if it has seen none.
func (s *Sequencer) LastProof() stream.Proof { return s.proof }

// LastIndex returns the highest index handed out.
func (s *Sequencer) LastIndex() uint64 { return s.nextIndex() - 1 }

func (s *Sequencer) nextIndex() uint64 { return s.last.NextIndex() + s.count }

// Apply takes the next ordered batch, and appends what became of its entries. It drops one of formats 1 to 4 once
// format 5 is in force. No older program has applied that slot, so nobody was told that the batch is committed.
func (s *Sequencer) Apply(batch record.Batch, outcomes []Outcome) []Outcome {
	r := codec.NewReader(batch.Entries)
	headBytes, found := stream.ReadBatchHead(r)
	switch {
	case s.Err() != nil:
		return outcomes
	case !found && s.table.earlier != nil:
		return s.applyEarlier(batch, outcomes)
	case !found:
		return outcomes
	case !s.upgrade():
		panic("sequencer: a batch was applied without EndsBefore")
	}
	head := codec.NewReader(headBytes)
	var run run
	var sender, kept span // a sender entry is kept only with one of its commands or marks
	for r.Len() > 0 {
		at := span{from: len(batch.Entries) - r.Len()}
		kind, payload := stream.ReadKind(r)
		at.to = len(batch.Entries) - r.Len()
		var changed bool
		switch {
		case r.Err() != nil:
		case kind == stream.KindSender:
			run, sender = readSender(payload), at
			run.origin = readOrigin(run.origin.Client, head)
		case kind == stream.KindCommand:
			outcomes, changed = s.takeCommand(outcomes, &run, payload)
		case kind == stream.KindGroup:
			var won bool
			if outcomes, changed, won = s.applyGroup(outcomes, &run, payload, head, r); won {
				at.to = len(batch.Entries) - r.Len()
			}
		case kind == stream.KindSession:
			outcomes, changed = s.takeOpening(outcomes, payload)
		case kind == stream.KindMetaChange:
			s.takeMetaChange(stream.ReadEntry(codec.NewReader(payload)), batch)
			changed = true
		default:
			s.err = laterKind(kind)
		}
		if changed && sender != (span{}) && (kind == stream.KindCommand || kind == stream.KindGroup) {
			kept, sender = s.body.extend(batch, kept, sender), span{}
		}
		if changed {
			kept = s.body.extend(batch, kept, at)
		}
	}
	s.body.keep(batch, kept)
	return outcomes
}

// Err is metadata.ErrLaterVersion or stream.ErrLaterFormat once the log has what this version cannot apply.
// The Sequencer is then of no more use.
func (s *Sequencer) Err() error { return cmp.Or(s.err, s.table.metaTable.Err()) }

// Format returns that in which to make new batches.
func (s *Sequencer) Format() stream.Format { return s.table.metaTable.State.FormatInForce() }

func laterKind(kind stream.Kind) error {
	return fmt.Errorf("an entry of kind %d: %w", kind, metadata.ErrLaterVersion)
}

// run is what the latest sender entry says.
type run struct {
	origin Origin
	name   []byte
}

func readSender(payload []byte) (r run) {
	r.origin.Client, r.name = stream.ReadSender(codec.NewReader(payload))
	return r
}

func (s *Sequencer) takeCommand(outcomes []Outcome, run *run, payload []byte) (_ []Outcome, fresh bool) {
	r := codec.NewReader(payload)
	seq, key, data := stream.ReadCommand(r)
	if r.Err() != nil {
		return outcomes, false
	}
	c := s.table.clients[run.origin.Client]
	outcomes, fresh = s.admit(outcomes, c, &run.origin, seq, key, data)
	if fresh {
		c.adopt(run)
	}
	return outcomes, fresh
}

// admit judges a command of the client c, and appends the outcome. If it is fresh, it takes the next index.
func (s *Sequencer) admit(
	outcomes []Outcome, c *client, from *Origin, seq uint64, key, data []byte,
) (_ []Outcome, fresh bool) {
	var outcome Outcome
	digest := s.table.judge(&outcome, c, from, seq)
	if fresh = outcome.fresh(); fresh {
		outcome.Index, digest = s.commit(hashOfKey(key)), DigestOf(key, data)
		s.use(c, cached{outcome.Index, digest}, digest)
	}
	return appendOutcome(outcomes, &outcome, digest), fresh
}

// commit hands out the next index.
func (s *Sequencer) commit(key keyHash) uint64 {
	if s.table.metaTable.State.Format >= stream.Format7 {
		s.table.recent.add(key)
	}
	s.count++
	return s.LastIndex()
}

// use takes a client's next number. The sum goes by the command alone, whatever its group and its verdict.
func (s *Sequencer) use(c *client, by cached, command Digest) {
	c.lastSeq, c.lastBlock, c.sum = c.lastSeq+1, s.last.Number+1, c.sum.With(command)
	c.cache.add(by, s.table.limits.Window)
	s.table.unswept++
}

func (s *Sequencer) takeOpening(outcomes []Outcome, payload []byte) (_ []Outcome, granted bool) {
	r := codec.NewReader(payload)
	opening, floor := readOpening(r)
	if r.Err() != nil {
		return outcomes, false
	}
	outcome := s.table.open(opening, floor, s.last.Number+1)
	return append(outcomes, outcome), outcome.Verdict == Registered
}

func (s *Sequencer) takeMetaChange(metaChange stream.Entry, batch record.Batch) {
	s.metaChanges = append(s.metaChanges, metaChange)
	s.reseats = s.reseats || metadata.Reseats(batch.Entries)
}

// MetaTable returns the metadata as of the last finished block.
func (s *Sequencer) MetaTable() metadata.Table { return s.table.metaTable }

// Recall returns the verdicts on those of count numbers, from first on, that a client has used. It needs no batch.
func (s *Sequencer) Recall(from Origin, first uint64, count int) (outcomes []Outcome) {
	c := s.table.clients[from.Client]
	for seq := first; c != nil && seq <= c.lastSeq && seq-first < uint64(count); seq++ {
		var outcome Outcome
		digest := s.table.judge(&outcome, c, &from, seq)
		if !outcome.Verdict.Used() {
			break
		}
		outcomes = appendOutcome(outcomes, &outcome, digest)
	}
	return outcomes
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
	bytes := s.body.bytes + s.table.earlier.trailer().bytes
	return s.reseats || bytes >= fullBlockBytes || slot-s.last.LastSlot >= fullBlockSlots
}

// Seal ends the open block with this slot. It returns the block for the stream
// and for the log.
func (s *Sequencer) Seal(slot uint64) (Cut, record.Block) {
	header := stream.Header{
		Number: s.last.Number + 1, FirstIndex: s.last.NextIndex(), Count: s.count,
		LastSlot: slot, LastClient: s.table.lastID, Time: max(s.time, s.last.Time), Branch: s.last.Branch,
		Lease: s.LeaseClock(), Grain: s.grain, Restores: s.last.Restores,
	}
	if s.table.earlier == nil {
		header.Format = s.Format()
	}
	if s.branch > header.Branch.Number {
		header.Branch = header.Branch.Next(s.branch, header)
	}
	body := s.body.and(s.table.earlier.trailer())
	for _, metaChange := range s.metaChanges {
		s.table.metaTable = s.table.metaTable.Judge(metaChange, header)
	}
	s.finish(header, body.bytes)
	return Cut{Header: header, Parts: body.parts, Runs: body.runs}, record.Block{Header: header, Extents: body.extents}
}

// Install takes the next block, finished elsewhere, in place of the open one, and
// appends the outcomes of its commands. An error means that the block belongs to
// another history, or is as in Err.
func (s *Sequencer) Install(block stream.Block, outcomes []Outcome) ([]Outcome, error) {
	if block.Number != s.last.Number+1 || block.FirstIndex != s.last.NextIndex() ||
		block.Count < s.count || block.LastClient < s.table.lastID || block.LastSlot < s.last.LastSlot {
		return nil, fmt.Errorf("block %+v does not follow %+v", block.Header, s.last)
	}
	var err error
	switch {
	case block.Format > stream.Latest:
		err = block.Format.Check()
	case block.Format == 0 && s.table.earlier != nil:
		outcomes, err = s.installEarlier(block, outcomes)
	// The empty block that opens a restore has the format of the one before, even if that has finalized another.
	case (block.Format != s.Format() && len(block.Body) > 0) || !s.upgrade():
		err = errors.New("its format is not the one in force")
	default:
		outcomes, err = s.installEntries(block, outcomes)
	}
	if err == nil && (s.count != block.Count || s.table.lastID != block.LastClient) {
		err = fmt.Errorf("it has %d commands and ends with the id %d, which its header denies", s.count, s.table.lastID)
	}
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", block.Number, err)
	}
	for metaChange := range metadata.Changes(block.Format, block.Body) {
		s.table.metaTable = s.table.metaTable.Judge(metaChange, block.Header)
	}
	s.finish(block.Header, len(block.Body))
	return outcomes, s.table.metaTable.Err()
}

// installEntries takes the entries of a block, which begins with those of the open one.
func (s *Sequencer) installEntries(block stream.Block, outcomes []Outcome) ([]Outcome, error) {
	var run run
	r := codec.NewReader(block.Body)
	for r.Len() > 0 {
		applied := len(block.Body)-r.Len() < s.body.bytes
		kind, payload := stream.ReadKind(r)
		changed := true
		switch {
		case r.Err() != nil || kind == stream.KindMetaChange:
		case kind == stream.KindSender:
			run = readSender(payload)
		case applied:
		case kind == stream.KindCommand || kind == stream.KindGroup:
			if c := s.table.clients[run.origin.Client]; c != nil {
				run.origin.Turn = c.turn
			}
			if kind == stream.KindCommand {
				outcomes, changed = s.takeCommand(outcomes, &run, payload)
			} else {
				outcomes, changed = s.installGroup(outcomes, &run, payload, r)
			}
		case kind == stream.KindSession:
			outcomes, changed = s.takeOpening(outcomes, payload)
		default:
			return nil, laterKind(kind)
		}
		if !changed {
			return nil, fmt.Errorf("the entry that ends at byte %d is out of turn", len(block.Body)-r.Len())
		}
	}
	if s.opensRestore(block.Header) {
		s.table.restore(block.LastClient)
	}
	return outcomes, r.Err()
}

// Rebase drops everything and continues from a checkpoint.
func (s *Sequencer) Rebase(header stream.Header, encoded []byte) error {
	if err := header.Format.Check(); err != nil {
		return err
	}
	if header.Number > s.last.Number && header.LastSlot < s.last.LastSlot {
		return fmt.Errorf("the checkpoint at %+v does not follow %+v", header, s.last)
	}
	restored, err := decodeTable(s.table.limits, header, encoded)
	if err != nil {
		return fmt.Errorf("client table at block %d: %w", header.Number, err)
	}
	*s = Sequencer{table: restored, last: header, checkpointed: restored.trims()}
	return nil
}

func (s *Sequencer) finish(header stream.Header, bodyBytes int) {
	if t := &s.table; t.earlier != nil {
		t.finishEarlier()
	} else {
		t.evict(use{clients: len(t.clients) - len(t.sessions)}, true)
	}
	if t := &s.table; header.Format >= stream.Format7 {
		t.trails = t.trails.with(header, t.limits.Anchors)
	} else {
		t.recent = newRecent(t.limits.Keys, header.NextIndex())
	}
	s.table.sweep(header)
	// Cores come to an upgrade or a restore from checkpoints of their own.
	realigns := header.Format != s.last.Format || header.Restores != s.last.Restores
	*s = Sequencer{
		table: s.table, last: header, proof: s.proof, checkpointed: s.checkpointed, checkpoint: s.checkpoint, err: s.err,
		sinceCheckpointBytes: s.sinceCheckpointBytes + bodyBytes + replayCostBytes,
	}
	if header.Count > 0 {
		s.proof = header.Proof()
	}
	if (realigns && header.Number > 1) || s.checkpointDue() {
		s.checkpoint = record.Checkpoint{Header: header, Table: s.table.snapshot(header.Format)}
		s.sinceCheckpointBytes, s.checkpointed = 0, s.table.trims()
	}
}

// checkpointDue goes only by the blocks since the last checkpoint, so all cores make the same ones. They stay a small
// share of the log however large the table is, and come sooner while the log is being given up, to free it.
func (s *Sequencer) checkpointDue() bool {
	const streamBytesPerClient, leastBytesPerClient, keysPerClient = 1024, 128, 4
	weight := len(s.table.clients) + s.table.recent.count/keysPerClient
	now, due := s.table.trims(), max(s.table.limits.CheckpointBytes, streamBytesPerClient*weight)
	if now != s.checkpointed {
		due = leastBytesPerClient * weight
	}
	asked := s.table.metaTable.State.CheckpointAskedIn == s.last.Number
	// An operator's trim may pass a block that no core has.
	return asked || now.trimmedBefore != s.checkpointed.trimmedBefore || s.sinceCheckpointBytes >= due
}

// Checkpoint returns the latest checkpoint that has come due since the last call, also in a Replay.
func (s *Sequencer) Checkpoint() (record.Checkpoint, bool) {
	due := s.checkpoint
	s.checkpoint = record.Checkpoint{}
	return due, due.Table != nil
}

// Table returns the encoded table. Call it right after a block was finished.
func (s *Sequencer) Table() []byte { return s.table.snapshot(s.last.Format)() }
