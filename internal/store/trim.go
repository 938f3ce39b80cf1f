package store

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
)

// Trim gives up the blocks that end before an index, or all if it is past the
// end. Their space is freed by whole segments, up to the last checkpoint among them.
// It also sheds any damage that it has passed.
func (l *Log) Trim(beforeIndex uint64) error {
	if err := l.Expire(beforeIndex); err != nil {
		return err
	}
	return l.ShedDamage()
}

// Expire is Trim without the search for damage, which reads up to two segments.
func (l *Log) Expire(beforeIndex uint64) error {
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
	return l.giveUp(m)
}

// giveUp puts a higher Oldest or Base in force, and removes what neither needs. The caller holds metaMu.
func (l *Log) giveUp(m meta) error {
	for _, s := range l.currentSegments() {
		if s.firstBlock <= m.gone()+1 {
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
	base, segments := l.currentMeta().base, l.currentSegments()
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
	aside, err := l.listAside(m)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.aside = aside
	l.mu.Unlock()
	files, err := l.list()
	for _, s := range files.segments {
		if s.number < m.firstSegment && !aside.haveSegment(s.number) {
			err = errors.Join(err, l.fs.Remove(l.path(s.name())))
		}
	}
	for _, block := range files.patches {
		if block <= m.gone() && !aside.reach(block) {
			err = errors.Join(err, l.fs.Remove(l.path(patchName(block))))
		}
	}
	return err
}
