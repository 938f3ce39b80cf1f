package restore

// A core may have voted past a gap, so the last acknowledged commands can lie on disks that lack earlier ones. No one disk
// then has the whole run of votes. A restore joins them slot by slot, after the last block that any source has: a parked
// slot is decided, and otherwise the highest ballot stands. The blocks that this makes are one more source.
//
// A folder whose votes that run does not reach keeps its store.ErrGap, so to leave them out takes consent.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"slices"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// bridge is the run of votes after a line's decided blocks.
type bridge struct {
	decided line
	// from is the state at the end of those.
	from   record.State
	limits sequencer.Limits
	// disks are the folders of that branch.
	disks []*store.View
}

// joinAcrossGaps is join, for sources that may have gaps.
func joinAcrossGaps(ctx context.Context, sources []*Source, limits sequencer.Limits) (line, error) {
	l, err := join(ctx, sources)
	if err != nil || !slices.ContainsFunc(sources, func(s *Source) bool { return s.gap().End().Slot > 0 }) {
		return l, err
	}
	b, ok, err := newBridge(ctx, l, cmp.Or(limits, sequencer.DefaultLimits))
	if !ok {
		return l, err
	}
	joined, reach, err := b.source(ctx)
	if err != nil {
		return l, err
	}
	sources = slices.Clone(sources)
	for i, s := range sources {
		if end := s.gap().End().Slot; end > 0 && end <= reach && !s.votedAfter(reach) {
			closed := *s
			closed.Report.Doubt = s.view().DoubtBesideGap()
			sources[i] = &closed
		}
	}
	if joined.span().Last.Number > b.from.Last.Number {
		sources = append(sources, joined)
	}
	return join(ctx, sources)
}

// view is nil unless the source is a folder.
func (s *Source) view() *store.View {
	folder, _ := s.reader.(folderReader)
	return folder.View
}

func (s *Source) gap() record.Gap {
	if s.view() == nil {
		return record.Gap{}
	}
	return s.view().Gap()
}

// newBridge reports false if damage hides the state at the end of the decided blocks. The restore then tells of that.
func newBridge(ctx context.Context, l line, limits sequencer.Limits) (_ *bridge, ok bool, _ error) {
	b := &bridge{decided: l.upTo(l.proven), limits: limits}
	checkpoint, err := b.decided.checkpointBefore(ctx, Until{})
	if errors.Is(err, store.ErrDamaged) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	end, err := b.decided.readOn(ctx, checkpoint.Header, Until{})
	if err != nil || end.stoppedBy != nil {
		return nil, false, err
	}
	b.from = record.State{Checkpoint: checkpoint.Header, Table: checkpoint.Table, Last: end.last}
	for _, p := range l.parts {
		if p.view() != nil && p.Report.Last.Branch == end.last.Branch {
			b.disks = append(b.disks, p.view())
		}
	}
	return b, true, nil
}

// source returns the bridge as one, and its last slot.
func (b *bridge) source(ctx context.Context) (_ *Source, reach uint64, _ error) {
	s := &Source{Report: b.decided.parts[0].Report, name: "the folders' votes together", reader: b}
	s.Report.Last, s.Report.End, s.Report.Lost, s.Report.Doubt = b.from.Last, b.from.Last, nil, nil
	for block, err := range b.blocks(ctx, endOf(b.from.Last)) {
		if err != nil {
			return nil, 0, err
		}
		s.Report.End = block.Header
	}
	for _, disk := range b.disks {
		for _, vote := range disk.Votes {
			if highest, _ := b.highestAccept(vote.Slot); vote.Slot > b.from.Last.LastSlot && vote.Ballot == highest.Ballot {
				s.votes = append(s.votes, vote)
			}
		}
	}
	slices.SortFunc(s.votes, func(a, b store.Vote) int { return cmp.Compare(a.Slot, b.Slot) })
	first := following(endOf(b.from.Last))
	s.spans = []store.Span{{First: first, Oldest: first, Last: s.Report.End}}
	return s, s.Report.End.LastSlot, nil
}

// blocks cuts them anew for each reader, since they may be more than memory holds.
func (b *bridge) blocks(ctx context.Context, after archive.Point) iter.Seq2[stream.Block, error] {
	return func(yield func(stream.Block, error) bool) {
		read, stop := b.decided.pull(ctx, b.from.Checkpoint)
		defer stop()
		seq, err := sequencer.Replay(b.limits, b.from, read)
		if err != nil {
			yield(stream.Block{}, err)
			return
		}
		slot := b.from.Last.LastSlot
		seal := func() bool {
			cut, _ := seq.Seal(slot)
			err := errors.Join(ctx.Err(), seq.Err())
			return (err == nil && cut.Header.Number <= after.Block) || (yield(cut.Block(), err) && err == nil)
		}
		for value, batches := range b.slots() {
			slot++
			for _, id := range value.BatchesAfter(seq.LeaseClock().Trail) {
				seq.Apply(batches[id], nil)
			}
			seq.Advance(value)
			if (value.Seal || seq.Full(slot)) && !seal() {
				return
			}
		}
		if slot > seq.Last().LastSlot {
			seal()
		}
	}
}

// slots yields the values in order, with their batches, up to a slot that no disk has or that a mark shows to be wrong.
func (b *bridge) slots() iter.Seq2[record.Value, map[record.BatchID]record.Batch] {
	return func(yield func(record.Value, map[record.BatchID]record.Batch) bool) {
		at := record.Mark{Slot: b.from.Last.LastSlot, Trail: b.from.Last.Lease.Trail}
		for values, batches := b.runAfter(at); len(values) > 0; values, batches = b.runAfter(at) {
			byID := map[record.BatchID]record.Batch{}
			for _, batch := range batches {
				byID[batch.ID] = batch
			}
			for _, value := range values {
				at = record.Mark{Slot: at.Slot + 1, Trail: value.Trail(at.Trail)}
				if b.contradicts(at) || !yield(value, byID) {
					return
				}
			}
		}
	}
}

// runAfter returns some values that follow a mark. A file that cannot be read leaves its folder's gap open.
func (b *bridge) runAfter(at record.Mark) ([]record.Value, []record.Batch) {
	for _, disk := range b.disks {
		if !disk.Gap().Parks(at.Slot + 1) {
			continue
		}
		parked, err := disk.ReadParked(at.Slot + 1)
		if values, ok := parked.Following(at); err == nil && ok {
			return values, parked.Batches
		}
	}
	if highest, batches := b.highestAccept(at.Slot + 1); highest.Ballot.Round > 0 {
		return []record.Value{highest.Value}, batches
	}
	return nil, nil
}

func (b *bridge) highestAccept(slot uint64) (highest record.Accept, batches []record.Batch) {
	for _, disk := range b.disks {
		if a, theirs := disk.Accept(slot); a.Ballot.Compare(highest.Ballot) > 0 {
			highest, batches = a, theirs
		}
	}
	return highest, batches
}

// contradicts reports whether a disk knows that other values were decided up to a slot.
func (b *bridge) contradicts(at record.Mark) bool {
	return slices.ContainsFunc(b.disks, func(disk *store.View) bool {
		mark, ok := disk.Gap().MarkAfter(at.Slot - 1)
		return ok && mark.Slot == at.Slot && mark != at
	})
}

func (*bridge) snapshot(context.Context, stream.Snapshot) (io.ReadCloser, error) {
	return nil, fs.ErrNotExist
}

// Close leaves the disks to their own sources.
func (*bridge) Close() {}
