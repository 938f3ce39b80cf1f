package store

// Whatever keeps a block from being read makes it part of a hole: a bad sector, a deleted file, or a peer's
// checkpoint that the log has leapt to. Any read notes the whole hole that it meets. Holes are not stored,
// so none can be out of date: a start finds those of missing files, and a scrub the rest.

import (
	"errors"
	"fmt"
	"math"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// jointsAtStart is how many of the newest segments a start opens, to see whether the one before was cut short.
	jointsAtStart = 1024
	// openingPeekBytes holds an opening up to the end of its position.
	openingPeekBytes = 64
)

// Holes returns those that are known, from First to Last. It does not block.
func (l *Log) Holes() record.Holes {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holes
}

// Uncovered returns the last block of the last hole, if no checkpoint follows that, or else 0. A start would rewind.
func (l *Log) Uncovered() uint64 {
	holes := l.Holes()
	if len(holes) == 0 {
		return 0
	}
	last := holes[len(holes)-1].Next - 1
	if _, later := splitCheckpoints(l.currentCheckpoints(), last); len(later) > 0 {
		return 0
	}
	return last
}

// Lacks reports whether a block is trimmed or damaged, with the Number and FirstIndex of the next that may be good.
func (l *Log) Lacks(number uint64) (next stream.Header, lacks bool) {
	_, err := l.ReadBlock(number)
	if damage, ok := errors.AsType[*DamageError](err); ok {
		return stream.Header{Number: damage.Hole.Next, FirstIndex: damage.Hole.Indexes.Next}, true
	}
	return l.First(), errors.Is(err, ErrTrimmed)
}

// noteHole takes a block that cannot be read, and returns the hole between the good blocks around it.
// So many faults had been reread before that was tried.
func (l *Log) noteHole(number, reread uint64) (record.Hole, error) {
	if hole, known := l.Holes().At(number); known {
		return hole, nil
	}
	first, next := l.First(), following(l.Last())
	before, beforeErr := l.nearestGood(number, first.Number, next.Number, false)
	after, afterErr := l.nearestGood(number, first.Number, next.Number, true)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return record.Hole{}, fmt.Errorf("around block %d, which cannot be read: %w", number, err)
	}
	if before.Number > 0 {
		first = following(before)
	}
	if after.Number > 0 {
		next = after
	}
	hole := record.HoleBetween(first, next)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holes = l.holes.With(hole).Without(l.meta.trimmed())
	l.doubtIfFaulty(reread)
	return hole, nil
}

// nearestGood returns the nearest good block before or after one, from first to before next, or zero.
func (l *Log) nearestGood(n, first, next uint64, forward bool) (stream.Header, error) {
	var buffer []byte
	for first <= n && n < next {
		block, _, err := l.readStored(n, &buffer)
		if errors.Is(err, ErrTrimmed) && !forward {
			break
		}
		if !errors.Is(err, ErrDamaged) {
			return block.Header, err
		}
		from, to := l.unfiled(n)
		if forward {
			n = to
		} else {
			n = max(from, first) - 1
		}
	}
	return stream.Header{}, nil
}

// unfiled returns the run around a damaged block for which no file has an entry, or else just that block.
func (l *Log) unfiled(number uint64) (first, next uint64) {
	p, err := l.locate(number)
	if err != nil || p.next.number == 0 {
		return number, number + 1
	}
	first, next = p.segment.firstBlock, p.next.firstBlock
	err = l.withIndex(p, func(_ *reader, index []span) error {
		first += uint64(len(index))
		return nil
	})
	for _, fill := range l.currentFills() {
		if fill.nextBlock <= number {
			first = max(first, fill.nextBlock)
		} else {
			next = min(next, fill.firstBlock)
		}
	}
	if (err != nil && !isDamage(err)) || number < first || number >= next {
		return number, number + 1
	}
	return first, next
}

// closeHole takes a run of blocks that can be read.
func (l *Log) closeHole(first, last stream.Header) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.holes.In(first.Number, last.Number+1); open {
		l.holes = l.holes.Without(record.HoleBetween(first, following(last)))
	}
}

// leaveHoles begins another segment if the last has a hole. A start would take that for lost votes.
func (l *Log) leaveHoles() error {
	s := l.lastSegment()
	if _, holed := l.Holes().In(s.firstBlock, math.MaxUint64); !holed {
		return nil
	}
	return l.leave(s)
}

// probe reads the blocks from first to before next, so that the holes among them are known.
func (l *Log) probe(first, next uint64) {
	var buffer []byte
	for n := max(first, l.First().Number); n < min(next, l.Last().Number+1); n++ {
		_, _, err := l.read(n, &buffer)
		if damage, ok := errors.AsType[*DamageError](err); ok {
			n = max(n, damage.Hole.Next-1)
		}
	}
}

// probeJoints finds the holes that missing or short files leave. Each of those ends where another file begins.
func (l *Log) probeJoints() {
	var previous segment
	for i, s := range l.segments {
		if i == 0 || s.number != previous.number+1 || i >= len(l.segments)-jointsAtStart {
			l.probeJoint(previous, s)
		}
		previous = s
	}
	for _, fill := range l.fills {
		if previous.nextBlock != fill.firstBlock || previous.bytes == 0 {
			l.probe(fill.firstBlock-1, fill.firstBlock)
		}
		previous = fill
	}
}

// probeJoint reads the block before a segment, unless the previous one is all there.
func (l *Log) probeJoint(previous, s segment) {
	end := l.peekPrevious(s)
	if s.number != previous.number+1 || end.segment != previous.number || end.end > previous.bytes {
		l.probe(s.firstBlock-1, s.firstBlock)
	}
}

// peekPrevious returns where a segment says that the one before it ended, or else zero.
// It checks no checksum, which would take the whole first frame.
func (f folder) peekPrevious(s segment) position {
	file, err := f.fs.Open(f.path(s.name()))
	if err != nil {
		return position{}
	}
	head := make([]byte, openingPeekBytes)
	n, _ := file.ReadAt(head, frameHeaderBytes) // Too few bytes fail the reader.
	_ = file.Close()                            // It was only read.
	r := codec.NewReader(head[:n])
	_, _ = r.Uint(), r.Uint() // The item's kind, and the length of its fields.
	previous := readPosition(r)
	if r.Err() != nil {
		return position{}
	}
	return previous
}
