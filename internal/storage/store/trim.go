package store

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/stream"
)

// mostHeldSpacings is how much a base may keep from being freed. Checkpoints are closer, except before an upgrade.
const mostHeldSpacings = 4

// Trim gives up the blocks that end before an index, or all if it is past the end. Their space is freed by whole
// segments, up to First. An operator may trim to be rid of damage, so it looks for that between First and Oldest.
func (l *Log) Trim(beforeIndex uint64) error {
	if err := l.Expire(beforeIndex); err != nil {
		return err
	}
	l.probe(0, l.Oldest().Number)
	return l.Expire(0)
}

// Expire is Trim without the search for damage, which reads up to a few segments.
func (l *Log) Expire(beforeIndex uint64) error {
	if err := l.leaveHoles(); err != nil { // A trim forgets them.
		return err
	}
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
	oldest, next := l.Oldest(), following(l.Last())
	if beforeIndex <= oldest.FirstIndex || next.Number < oldest.Number { // A log may be rewound to before Oldest.
		return oldest, nil
	}
	if beforeIndex >= next.FirstIndex {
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

// trim raises Oldest, and First as far as it can follow. The caller holds metaMu.
func (l *Log) trim(oldest stream.Header) error {
	m, first := l.currentMeta(), l.firstFor(oldest)
	if oldest == m.oldest && first == m.first {
		return nil
	}
	assert.That(m.oldest.Number <= oldest.Number, "Oldest rises")
	assert.That(m.first.Number <= first.Number && first.Number <= oldest.Number, "First rises, and stays before Oldest")
	assert.That(first == m.first || first.Number <= l.checkpoint.Header.Number+1, "no trim passes the newest checkpoint")
	m.first, m.oldest = first, oldest
	for _, s := range l.currentSegments() {
		if s.firstBlock <= first.Number {
			m.firstSegment = max(m.firstSegment, s.number)
		}
	}
	if err := l.setMeta(m); err != nil {
		return err
	}
	return l.sweep()
}

// firstFor returns the first block to keep. That follows the base, which is the last checkpoint before the oldest block,
// so that a refill can replay from there. A later checkpoint takes over if the base is lost, far back, or before a hole.
func (l *Log) firstFor(oldest stream.Header) stream.Header {
	l.mu.Lock()
	defer l.mu.Unlock()
	before, later := splitCheckpoints(l.checkpoints, oldest.Number)
	first, lost := l.meta.first, l.meta.gone() > 0
	if len(before) > 0 {
		base := before[len(before)-1]
		first, lost = stream.Header{Number: base.block + 1, FirstIndex: base.nextIndex}, false
	}
	var heldBytes int64
	for i := max(l.segmentAfter(first.Number), 1); i < l.segmentAfter(oldest.Number); i++ {
		heldBytes += l.segments[i-1].bytes
	}
	var filledBytes int64 // Fills may repeat segments, or stand in for them.
	for _, fill := range l.fills {
		if first.Number <= fill.firstBlock && fill.nextBlock <= oldest.Number {
			filledBytes += fill.bytes
		}
	}
	far := max(heldBytes, filledBytes) > mostHeldSpacings*int64(l.spacing())*l.segmentSize()
	_, holed := l.holes.In(first.Number, oldest.Number)
	if l.ReadsFail() { // That alone frees nothing. It takes a new trim, past a fault that has lasted.
		holed = holed && oldest != l.meta.oldest && !l.holeDoubt.raised
	}
	if len(later) > 0 && (lost || holed || far) {
		return oldest
	}
	return first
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
	var unwanted []string
	for _, s := range files.segments {
		if s.number < m.firstSegment && !aside.haveSegment(s.number) {
			unwanted = append(unwanted, s.name())
		}
	}
	for _, s := range files.resent {
		if s.number < m.firstSegment {
			unwanted = append(unwanted, resentName(s.number, s.bytes))
		}
	}
	for _, fill := range files.fills {
		if fill.nextBlock <= m.first.Number && !aside.reach(fill.firstBlock) {
			unwanted = append(unwanted, fill.name())
		}
	}
	for _, c := range files.checkpoints {
		if c.block < m.gone() {
			unwanted = append(unwanted, c.name())
		}
	}
	for _, block := range files.patches { // They have become fills.
		unwanted = append(unwanted, patchName(block))
	}
	return errors.Join(err, l.remove(unwanted...))
}
