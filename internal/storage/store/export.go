package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/stream"
)

// ErrInDoubt ends the commands of a log that has a Report.Doubt.
var ErrInDoubt = errors.New("the log may end too soon")

// UndecidedError ends the committed commands of a stopped core's log, or of a backup of it, if accepted ones follow.
// That core had not learned whether those were committed.
type UndecidedError struct {
	// Blocks are what the accepts make. They have at least one command.
	Blocks []stream.Block
	Epoch  stream.Epoch
	// After is the error, if any, with which a reader ends who takes those too.
	After error
}

// EndError returns the error with which the committed commands of a log end, given the blocks that may follow them.
// It is nil if those have no command, and the end is neither lost nor in doubt.
func (r Report) EndError(epoch stream.Epoch, undecided []stream.Block) error {
	short := Report{Lost: r.Lost}.Err()
	if short == nil && r.Doubt != nil {
		short = fmt.Errorf("%w: %w", ErrInDoubt, r.Doubt)
	}
	if !slices.ContainsFunc(undecided, func(b stream.Block) bool { return b.Count > 0 }) {
		return short
	}
	return &UndecidedError{undecided, epoch, short}
}

func (e *UndecidedError) Error() string {
	text := fmt.Sprintf("the commands %d to %d were only accepted, for all that this log tells, and may never have been committed",
		e.Blocks[0].FirstIndex, e.Blocks[len(e.Blocks)-1].NextIndex()-1)
	if e.After != nil {
		return fmt.Sprintf("%v; %s", e.After, text)
	}
	return text
}

func (e *UndecidedError) Unwrap() error { return e.After }

// Export visits the blocks of a log that is not in use, from the one with an index to the last.
// That includes a log that was set aside, after which it fails at the gap.
// It changes nothing. If the log's end is lost, in doubt or undecided, it says so after the blocks before that.
func Export(fs vfs.FS, dir string, from uint64, visit func(stream.Epoch, stream.Block) error) error {
	l, err := lockLog(fs, dir, false)
	if err != nil {
		return err
	}
	l.ending.noted = l.readReached()
	return l.finish(l.export(from, visit))
}

func (l *Log) export(from uint64, visit func(stream.Epoch, stream.Block) error) (err error) {
	if l.meta, err = l.readMeta(); err != nil {
		return err
	}
	logs, err := l.listAside(l.meta)
	if err != nil {
		return err
	}
	for _, a := range logs {
		if from < a.First {
			return fmt.Errorf("index %d is %w; the oldest left after it is %d", from, ErrTrimmed, a.First)
		}
		if from >= a.Next {
			continue
		}
		aside := newLog(asideFS{l.fs, a}, l.dir)
		err := aside.export(from, visit)
		aside.readers.close()
		if undecided, ok := errors.AsType[*UndecidedError](err); ok {
			err = undecided.After
		}
		if err != nil && !errors.Is(err, ErrInDoubt) { // The gap follows anyway.
			return err
		}
		from = a.Next
	}
	t, err := l.load()
	if err != nil {
		return err
	}
	r := Report{Lost: l.lostEnd(), Doubt: errors.Join(l.doubtLastWrite(t.torn), l.doubtGap())}
	if next := l.reach().NextIndex(); from > next {
		return cmp.Or(Report{Lost: r.Lost}.Err(), fmt.Errorf("index %d is beyond the log, whose last is %d", from, next-1))
	}
	end := r.EndError(l.meta.epoch(), l.ending.unfinished)
	if from >= l.last.NextIndex() {
		return end
	}
	number, err := l.FindBlock(from)
	for ; err == nil && number <= l.last.Number; number++ {
		var block stream.Block
		if block, err = l.ReadBlock(number); err == nil {
			err = visit(l.meta.epoch(), block)
		}
	}
	return cmp.Or(err, end)
}
