package store

import (
	"cmp"
	"fmt"

	"tidewater.example/tidewater/internal/storage/vfs"
	"tidewater.example/tidewater/internal/stream"
)

// Export visits the blocks of a log that is not in use, from the one with an index to the last.
// That includes a log that was set aside, after which it fails at the gap.
// It changes nothing. If the log's end is lost, it says so after the blocks before that.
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
		if err != nil {
			return err
		}
		from = a.Next
	}
	if _, err = l.load(); err != nil {
		return err
	}
	lost := Report{Lost: l.lostEnd()}.Err()
	if next := l.last.NextIndex(); from > next {
		return cmp.Or(lost, fmt.Errorf("index %d is beyond the log, whose last is %d", from, next-1))
	} else if from == next {
		return lost
	}
	number, err := l.FindBlock(from)
	for ; err == nil && number <= l.last.Number; number++ {
		var block stream.Block
		if block, err = l.ReadBlock(number); err == nil {
			err = visit(l.meta.epoch(), block)
		}
	}
	return cmp.Or(err, lost)
}
