package store

// A start never gives up a good block. But it cannot replay across a hole after the newest checkpoint, and no
// other core may have cut that block yet. So it rewinds: Last goes back before the hole, and the log is
// no longer whole. The later blocks stay where they are, and are kept.
//
//	                    Last                    end
//	... | checkpoint | good | hole | kept | kept |
//
// Nobody is served a kept block, since the other cores may cut it anew in another branch. Agreement appends
// the blocks after Last again, as it learns them. One for a hole goes into a fill, and one that the log
// has only moves Last on. Kept blocks go only for a block of another history, as entries do in Raft, or in a trim.
// A backup or a restore takes them all.

import (
	"bytes"
	"cmp"
	"errors"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// replacesKept reports whether a block shows that its history does not go on with the kept ones.
func (w *writer) replacesKept(h stream.Header) bool {
	return h.Contradicts(w.kept) || h.Restores > w.kept.Restores
}

func (w *writer) rewound() bool { return w.kept.Number > w.last.Number }

// end returns the last block in the segments.
func (w *writer) end() stream.Header {
	if w.rewound() {
		return w.kept
	}
	return w.last
}

// moveTo makes any block the last, and keeps those after it.
func (w *writer) moveTo(h stream.Header) {
	w.kept = w.end()
	w.advance(h)
}

// moveTo is the writer's, for a log that has not begun.
func (l *Log) moveTo(h stream.Header) {
	l.w.moveTo(h)
	l.last, l.end = h, l.w.end()
}

// End returns the header of the last block in the log, which is after Last while some are kept.
func (l *Log) End() stream.Header {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// rewind goes back to the last block that a checkpoint leads to, or to block 0.
func (l *Log) rewind() error {
	var good stream.Header
	err := l.loadCheckpoint()
	l.damage = cmp.Or(l.damage, l.shortDraft())
	if err == nil {
		good, err = l.lastReplayable(l.checkpoint.Header)
	}
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	l.damage = cmp.Or(l.damage, err)
	l.moveTo(good)
	return nil
}

// lastReplayable reads on from a checkpoint, up to Last or to the block before one that it fails to read.
func (l *Log) lastReplayable(checkpoint stream.Header) (stream.Header, error) {
	good := checkpoint
	var buffer []byte
	for good.Number < l.last.Number {
		block, _, err := l.readStored(good.Number+1, &buffer)
		if err != nil {
			return good, err
		}
		good = block.Header
	}
	return good, nil
}

// confirm appends a block to a log that is rewound.
func (l *Log) confirm(b record.Block) error {
	w := &l.w
	parts, _, err := w.bodyOf(b)
	if err != nil {
		return err
	}
	block := stream.Block{Header: b.Header, Body: bytes.Join(parts, nil)}
	stored, _, err := l.readStored(block.Number, new([]byte))
	good, hole := err == nil, errors.Is(err, ErrDamaged)
	if hole {
		stored, _, err = l.readStored(block.Number, nil)
	}
	if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrTrimmed) {
		return err
	}
	if block.Number == w.kept.Number {
		stored.Header = w.kept
	}
	replaces := w.replacesKept(block.Header) ||
		(stored.Number > 0 && stored.Header != block.Header) ||
		(good && !bytes.Equal(stored.Body, block.Body))
	if replaces {
		if err := l.dropKept(); err != nil {
			return err
		}
		return w.addBlock(b)
	}
	if hole {
		w.filling = append(w.filling, block)
	}
	w.frame.add(kindPlace, block.Append(nil))
	w.moveTo(block.Header)
	return nil
}

// dropKept gives up the blocks after the last, which are of another history. The next segment begins before theirs.
func (l *Log) dropKept() error {
	if err := l.flush(); err != nil {
		return err
	}
	l.w.kept = stream.Header{}
	if err := l.dropPastEnd(); err != nil {
		return err
	}
	return l.roll()
}
