package store

import (
	"errors"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// Retention says what to keep. A zero field sets no limit.
type Retention struct {
	// Bytes is how much of the newest log to keep, at least.
	Bytes int64
	// Age is how long to keep a block, at least.
	Age time.Duration
}

// Trim gives up the blocks that end before an index, or all if it is past the
// end. Their space is freed by whole segments, up to the last checkpoint among them.
func (l *Log) Trim(beforeIndex uint64) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	oldest, err := l.OldestAfterTrim(beforeIndex)
	if err != nil {
		return err
	}
	return l.explain(l.trim(oldest))
}

// OldestAfterTrim returns what Trim would make Oldest.
func (l *Log) OldestAfterTrim(beforeIndex uint64) (stream.Header, error) {
	if oldest := l.Oldest(); beforeIndex <= oldest.FirstIndex {
		return oldest, nil
	}
	if next := following(l.Last()); beforeIndex >= next.FirstIndex {
		return next, nil
	}
	number, err := l.FindBlock(beforeIndex)
	if err != nil {
		return stream.Header{}, err
	}
	block, _, err := l.read(number, nil)
	return stream.Header{Number: block.Number, FirstIndex: block.FirstIndex}, err
}

// Retain trims the segments that are past either limit, but keeps the index floor,
// unless that is 0. If that held it back, it returns the index before which it would have trimmed.
func (l *Log) Retain(r Retention, now time.Time, floor uint64) (wanted uint64, err error) {
	if r == (Retention{}) {
		return 0, nil
	}
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	segments, kept := l.currentSegments(), int64(0)
	// Only the last segment changes, and a long log has too many to list at each call.
	if last := segments[len(segments)-1].number; r.Age > 0 && l.listedAt != last {
		files, err := l.list()
		if err != nil {
			return 0, l.explain(err)
		}
		l.modified, l.listedAt = files.modified, last
	}
	for i := len(segments) - 1; i > 0; i-- {
		s := segments[i]
		kept += s.bytes
		modified, listed := l.modified[segments[i-1].number]
		if r.Bytes > 0 && kept >= r.Bytes || r.Age > 0 && listed && now.Sub(modified) > r.Age {
			if floor == 0 || s.firstIndex <= floor {
				return wanted, l.explain(l.trim(stream.Header{Number: s.firstBlock, FirstIndex: s.firstIndex}))
			}
			if s.firstBlock > l.Oldest().Number {
				wanted = max(wanted, s.firstIndex)
			}
		}
	}
	return wanted, nil
}

func (l *Log) currentSegments() []segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.segments)
}

// trim raises Oldest, and Base as far as it can follow. The caller holds metaMu.
func (l *Log) trim(oldest stream.Header) error {
	m := l.currentMeta()
	if oldest.Number <= m.oldest.Number {
		return nil
	}
	var err error
	if m.base, err = l.checkpointBefore(oldest.Number); err != nil {
		return err
	}
	m.oldest = oldest
	for _, s := range l.currentSegments() {
		if s.firstBlock <= m.base.Header.Number+1 {
			m.firstSegment = max(m.firstSegment, s.number)
		}
	}
	if err := l.setMeta(m); err != nil {
		return err
	}
	return l.sweep()
}

// checkpointBefore returns the latest checkpoint before a block that a segment
// opens with, or else Base.
func (l *Log) checkpointBefore(number uint64) (record.Rebase, error) {
	base, segments := l.Base(), l.currentSegments()
	for i, s := range slices.Backward(segments) {
		// As a rule, a segment opens with a checkpoint from the one before it.
		if i == 0 || segments[i-1].firstBlock >= number {
			continue
		}
		o, err := l.readOpening(s)
		if err != nil && !isDamage(err) {
			return base, err
		}
		if err == nil && o.checkpoint.Number < number {
			if o.checkpoint.Number > base.Header.Number {
				base = record.Rebase{Header: o.checkpoint, Table: o.table}
			}
			break
		}
	}
	return base, nil
}

// sweep removes the files that the meta file has given up. A crash may bring
// them back, until the next sweep.
func (l *Log) sweep() error {
	m := l.currentMeta()
	l.readers.drop(func(_ int, r *reader) bool { return r.segment.number < m.firstSegment })
	files, err := l.list()
	for _, s := range files.segments {
		if s.number < m.firstSegment {
			err = errors.Join(err, l.fs.Remove(l.path(s.name())))
		}
	}
	for _, block := range files.patches {
		if block <= m.base.Header.Number {
			err = errors.Join(err, l.fs.Remove(l.path(patchName(block))))
		}
	}
	return err
}
