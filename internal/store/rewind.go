package store

// A start never gives up a good block. But agreement cannot go on from a block that it cannot replay its way to,
// nor from one after a hole that no other core may be able to fill. So a start rewinds: Last goes back before
// the hole, and the log is no longer whole. The later blocks stay where they are, and are kept.
//
//	                    Last                    end
//	... | checkpoint | good | hole | kept | kept |
//
// Nobody is served a kept block, since the other cores may cut it anew in another branch. Agreement appends
// the blocks after Last again, as it learns them. One that fills a hole becomes a patch, and one that the log
// has only moves Last on. Kept blocks go only for a block of another history, as entries do in Raft, or in a trim.
// A backup or a restore takes them all.

import (
	"bytes"
	"cmp"
	"errors"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// kept is how far a log had come before it was rewound.
type kept struct {
	end        stream.Header
	checkpoint record.Rebase
}

// replacedBy reports whether a block shows that its history does not go on with the kept ones.
func (k kept) replacedBy(h stream.Header) bool {
	return h.Contradicts(k.end) || h.Restores > k.end.Restores
}

func (w *writer) rewound() bool { return w.kept.end.Number > w.last.Number }

// end returns the last block in the segments.
func (w *writer) end() stream.Header {
	if w.rewound() {
		return w.kept.end
	}
	return w.last
}

// moveTo makes any block the last, and keeps those after it.
func (w *writer) moveTo(h stream.Header) {
	if !w.rewound() {
		w.kept = kept{end: w.last, checkpoint: w.checkpoint}
	}
	w.advance(h)
}

// unwind goes to the end of the kept blocks. It is for work on a log from which no core runs.
func (w *writer) unwind() {
	if !w.rewound() {
		return
	}
	if w.kept.checkpoint.Header.Number > w.checkpoint.Header.Number {
		w.checkpoint = w.kept.checkpoint
	}
	w.advance(w.kept.end)
}

// End returns the header of the last block in the log, which is after Last while some are kept.
func (l *Log) End() stream.Header {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// rewind goes back before the first hole among the blocks that a start depends on.
func (l *Log) rewind() error {
	checkpoint, err := l.checkpointBeforeRecentDamage()
	if err != nil {
		return err
	}
	good, err := l.lastReplayable(checkpoint.Header)
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	l.damage = cmp.Or(l.damage, err)
	l.w.moveTo(good)
	l.w.checkpoint, l.last = checkpoint, good
	return nil
}

// checkpointBeforeRecentDamage reads back from the latest checkpoint, through the blocks that this core may be the
// only one to have cut. No peer could repair those, so at damage it goes on from an earlier checkpoint.
func (l *Log) checkpointBeforeRecentDamage() (record.Rebase, error) {
	checkpoint, left := l.w.checkpoint, l.recentBytes
	var buffer []byte
	for n := checkpoint.Header.Number; n > max(l.meta.base.Header.Number, l.meta.common) && left > 0; n-- {
		block, _, err := l.read(n, &buffer)
		left -= max(int64(len(block.Body)), leastBlockBytes)
		if errors.Is(err, ErrDamaged) {
			// It looks as far before the earlier checkpoint, as the next start will.
			checkpoint, err = l.checkpointBefore(n)
			n, left = checkpoint.Header.Number+1, l.recentBytes
		}
		if err != nil {
			return checkpoint, err
		}
	}
	return checkpoint, nil
}

// lastReplayable reads on from a checkpoint, up to Last or to the block before one that it fails to read.
func (l *Log) lastReplayable(checkpoint stream.Header) (stream.Header, error) {
	good := checkpoint
	var buffer []byte
	for good.Number < l.last.Number {
		block, _, err := l.read(good.Number+1, &buffer)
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
	hole := errors.Is(err, ErrDamaged)
	if hole {
		stored, _, err = l.readStored(block.Number, nil)
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if block.Number == w.kept.end.Number {
		stored.Header = w.kept.end
	}
	replaces := w.kept.replacedBy(block.Header) ||
		(stored.Number > 0 && stored.Header != block.Header) ||
		(!hole && !bytes.Equal(stored.Body, block.Body))
	if replaces {
		if err := l.dropKept(); err != nil {
			return err
		}
		return w.addBlock(b)
	}
	if hole {
		l.metaMu.Lock()
		defer l.metaMu.Unlock()
		if err := l.writePatch(block); err != nil {
			return err
		}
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
	if err := l.dropPatchesAfter(l.w.last.Number); err != nil {
		return err
	}
	l.w.kept = kept{}
	return l.roll(false)
}
