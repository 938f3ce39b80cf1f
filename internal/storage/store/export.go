package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/storage/vfs"
	"tidewater.example/tidewater/internal/stream"
)

// UndecidedError ends the committed commands of a stopped core's log, or of a backup of it, if accepted ones follow.
// That core had not learned whether those were committed.
type UndecidedError struct {
	// Blocks are what the accepts make. They have at least one command.
	Blocks []stream.Block
	Epoch  stream.Epoch
}

// Undecided returns an *UndecidedError if blocks that were made of accepts have any command.
func Undecided(epoch stream.Epoch, blocks []stream.Block) error {
	if !slices.ContainsFunc(blocks, func(b stream.Block) bool { return b.Count > 0 }) {
		return nil
	}
	return &UndecidedError{blocks, epoch}
}

func (e *UndecidedError) Error() string {
	return fmt.Sprintf("the commands %d to %d were only accepted when this log's core stopped, so it cannot tell whether they were committed",
		e.Blocks[0].FirstIndex, e.Blocks[len(e.Blocks)-1].NextIndex()-1)
}

// Export visits the blocks of a log that is not in use, from the one with an index to the last.
// That includes a log that was set aside, after which it fails at the gap.
// It changes nothing. If the log's end is lost or undecided, it says so after the blocks before that.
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
		if _, undecided := errors.AsType[*UndecidedError](err); err != nil && !undecided { // The gap follows.
			return err
		}
		from = a.Next
	}
	if _, err = l.load(); err != nil {
		return err
	}
	end := Report{Lost: l.lostEnd()}.Err()
	if next := l.reach().NextIndex(); from > next {
		return cmp.Or(end, fmt.Errorf("index %d is beyond the log, whose last is %d", from, next-1))
	}
	end = cmp.Or(end, Undecided(l.meta.epoch(), l.ending.unfinished))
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
