package store

// A command is acknowledged once a majority has accepted its slot, and its block is stored later. So a disk that
// has survived holds the last acknowledged commands only as accepts, and does not say which of those were decided.
//
// A restore takes them all, in their slots' order, as agreement would. An acknowledged command so gets the index that
// it had. One that was never decided had no answer, and may be committed like any such. And if the core missed
// a decision that overruled its accept, other commands had those indexes. So the restored epoch parts from its
// parent at the last stored block, and a reader past that goes on only if its proof shows the same commands.
//
// A backup that was proven current has all that it promises in its blocks. It takes no accept, and leaves no such doubt.

import (
	"cmp"
	"errors"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// Vote is an accept without its batches. It lets a restore weigh one disk's accepts against another's.
type Vote struct {
	Slot   uint64
	Ballot record.Ballot
	// Value is a digest.
	Value uint64
}

// votes returns those after the last block, by rising slot.
func (w *writer) votes() (votes []Vote) {
	for _, a := range w.sortedAccepts() {
		votes = append(votes, Vote{a.Slot, a.Ballot, a.Value.Trail(1)})
	}
	return votes
}

// ending is where a restore of a log ends.
type ending struct {
	// stored is the log's last block, unless a hole follows the last checkpoint. Then it is the one before that hole,
	// since neither the clients' numbers nor the metadata is known after it.
	stored stream.Header
	// unfinished are the blocks that the accepts after it make.
	unfinished []stream.Block
	// limits are those by which they are made. Zero stands for the default ones.
	limits sequencer.Limits
	// noted was read before the log, which has only grown since.
	noted reachNote
}

func (e ending) last() stream.Header {
	if len(e.unfinished) > 0 {
		return e.unfinished[len(e.unfinished)-1].Header
	}
	return e.stored
}

// load reads a log from which no core is to run, with its kept blocks and its ending. It writes nothing.
func (l *Log) load() (tail, error) {
	t, err := l.loadSegments(position{})
	if err != nil {
		return t, err
	}
	l.moveTo(l.end)
	if err = l.loadCheckpoint(); err == nil {
		l.ending.stored, err = l.lastReplayable(l.checkpoint.Header)
	}
	if errors.Is(err, ErrDamaged) {
		return t, nil
	}
	if err == nil && !l.meta.content.current {
		l.ending.unfinished, err = l.finishAccepts()
	}
	return t, err
}

// finishAccepts cuts the blocks that the accepts after the last block make, if they order any batch.
func (l *Log) finishAccepts() (blocks []stream.Block, _ error) {
	w := &l.w
	var values []record.Value
	ordered, trail := 0, w.last.Lease.Trail
	for _, a := range w.sortedAccepts() {
		if a.Slot != w.last.LastSlot+1+uint64(len(values)) {
			break // No index is known after a slot that is not.
		}
		values = append(values, a.Value)
		ordered += len(a.Value.BatchesAfter(trail))
		trail = a.Value.Trail(trail)
	}
	if ordered == 0 {
		return nil, nil
	}
	seq, err := sequencer.Replay(cmp.Or(l.ending.limits, sequencer.DefaultLimits), l.state(false), l.ReadBlock)
	if err != nil {
		return nil, err
	}
	for i, value := range values {
		slot := w.last.LastSlot + 1 + uint64(i)
		var batches []record.Batch
		for _, id := range value.BatchesAfter(seq.LeaseClock().Trail) {
			batches = append(batches, w.batchOf(id))
		}
		for seq.EndsBefore(batches) {
			cut, _ := seq.Seal(slot - 1)
			blocks = append(blocks, cut.Block())
		}
		for _, batch := range batches {
			seq.Apply(batch, nil)
		}
		seq.Advance(value)
		if value.Seal || seq.Full(slot) || i == len(values)-1 {
			cut, _ := seq.Seal(slot)
			blocks = append(blocks, cut.Block())
		}
	}
	return blocks, seq.Err()
}

// readToEnding is ReadBlock, with the unfinished blocks after the stored ones.
func (l *Log) readToEnding(number uint64) (stream.Block, error) {
	if e := l.ending; number > e.stored.Number && number <= e.last().Number {
		return e.unfinished[number-e.stored.Number-1], nil
	}
	return l.ReadBlock(number)
}
