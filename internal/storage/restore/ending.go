package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// Until says where a restored log ends. The zero Until takes all there is.
type Until struct {
	// Index is that of its last command.
	Index uint64
	// Time is one that all its commands are before.
	Time stream.Time
}

// excludes reports whether a block lies wholly after the end. That goes for an empty
// one after the last command, since it may hold the mistake, such as a trim.
func (u Until) excludes(h stream.Header) bool {
	return u.passedAt(archive.Point{NextIndex: h.FirstIndex, Time: h.Time})
}

func (u Until) passedAt(p archive.Point) bool {
	return (u.Index != 0 && p.NextIndex > u.Index) || (u.Time != 0 && p.Time >= u.Time)
}

func (u Until) String() string {
	if u.Index != 0 {
		return fmt.Sprint("index ", u.Index)
	}
	return u.Time.UTC().Format(time.RFC3339Nano)
}

// ending is the last block of a restored log, and the metadata after it.
type ending struct {
	last     stream.Header
	metadata metadata.State
	// shortened is that block, cut after the command at which the log is to end.
	shortened stream.Block
	// stoppedBy is the hole after it, if that is why the log ends there.
	stoppedBy *hole
}

// within returns the line as far as the ending. A checkpoint after a block that was cut has what was cut off.
func (e ending) within(l line) line {
	l = l.upTo(endOf(e.last))
	if e.shortened.Number != 0 {
		l.checkpoints = slices.DeleteFunc(l.checkpoints, func(c checkpoint) bool { return c.Block == e.shortened.Number })
	}
	return l
}

// findEnding goes on from the last good checkpoint before the end.
func (l line) findEnding(ctx context.Context, until Until, limits sequencer.Limits) (ending, error) {
	if until.Index >= l.end.NextIndex {
		return ending{}, fmt.Errorf("%v is beyond the log, whose last command is %d", until, l.end.NextIndex-1)
	}
	from, err := l.checkpointBefore(ctx, until)
	if err != nil {
		return ending{}, err
	}
	e, err := l.readOn(ctx, from.Header, until)
	switch {
	case err != nil:
		return e, err
	case e.last.NextIndex() <= until.Index:
		return e, fmt.Errorf("the log is %w after index %d, and no checkpoint lies between that and %v: %s",
			store.ErrDamaged, e.last.NextIndex()-1, until, e.stoppedBy.Error())
	case until.Time != 0 && e.last.Number == 0:
		return e, fmt.Errorf("the log has nothing from before %v", until)
	}
	state := record.State{Checkpoint: from.Header, Table: from.Table, Last: e.last}
	// A block that ends with that command is cut too, since a metadata change may follow it there.
	if until.Index != 0 {
		e.shortened, err = l.shorten(ctx, state, until.Index, cmp.Or(limits, sequencer.DefaultLimits))
		if err != nil {
			return e, err
		}
		e.last = e.shortened.Header
	}
	next, stop := l.pull(ctx, from.Header)
	defer stop()
	metaTable, err := sequencer.ReadTable(state, func(number uint64) (stream.Block, error) {
		if number == e.shortened.Number {
			return e.shortened, nil
		}
		return next(number)
	})
	e.metadata = metaTable.State
	return e, err
}

func (l line) checkpointBefore(ctx context.Context, until Until) (record.Rebase, error) {
	for _, c := range slices.Backward(l.checkpoints) {
		if until.passedAt(c.Point) {
			continue
		}
		read, err := c.read(ctx)
		if !isLost(err) {
			return read, err
		}
	}
	if len(l.checkpoints) > 0 && until.passedAt(l.checkpoints[0].Point) {
		first := l.checkpoints[0]
		return record.Rebase{}, fmt.Errorf("the log is %w, and does not go back to %v: a restore can end at index %d, "+
			"or after %v, at the earliest", store.ErrTrimmed, until, first.NextIndex, Until{Time: first.Time})
	}
	return record.Rebase{}, fmt.Errorf("the log is %w: no checkpoint is left from which its blocks follow", store.ErrDamaged)
}

// readOn finds the last block that a checkpoint leads to. After a hole neither the sessions nor the metadata is known.
func (l line) readOn(ctx context.Context, checkpoint stream.Header, until Until) (ending, error) {
	e := ending{last: checkpoint}
	for block, err := range l.blocks(ctx, endOf(checkpoint)) {
		if lost, ok := errors.AsType[*hole](err); ok {
			e.stoppedBy = lost
			break
		}
		if err != nil || until.excludes(block.Header) {
			return e, err
		}
		e.last = block.Header
		if until.passedAt(endOf(e.last)) {
			break
		}
	}
	return e, nil
}

// pull returns the blocks after one, to a caller that asks for them in order.
func (l line) pull(ctx context.Context, after stream.Header) (read func(uint64) (stream.Block, error), stop func()) {
	next, stop := iter.Pull2(l.blocks(ctx, endOf(after)))
	return func(uint64) (stream.Block, error) {
		block, err, _ := next()
		return block, err
	}, stop
}

// shorten returns the last block of a state, cut after a command.
func (l line) shorten(
	ctx context.Context, state record.State, lastIndex uint64, limits sequencer.Limits,
) (stream.Block, error) {
	next, stop := l.pull(ctx, state.Checkpoint)
	defer stop()
	state.Last.Number--
	seq, err := sequencer.Replay(limits, state, next)
	if err != nil {
		return stream.Block{}, err
	}
	block, err := next(state.Last.Number + 1)
	if err != nil {
		return block, err
	}
	return seq.Shorten(stream.Block{Header: block.Header, Body: bytes.Clone(block.Body)}, lastIndex)
}
