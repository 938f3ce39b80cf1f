package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// maxFrameBytes is where a long Append goes on in another frame.
	maxFrameBytes = 16 << 20
	// maxSegmentBlocks bounds a segment's index.
	maxSegmentBlocks = 1 << 15
	// maxSegmentBytes keeps offsets within 31 bits.
	maxSegmentBytes = 1<<31 - 1
	// maxBlockSpans is the most reads that a block's body may cost. One that is
	// scattered over more places is written again, in one piece.
	maxBlockSpans = 512
	// cachedSegments is how many full segments are left in the page cache. Older
	// ones are evicted a step at a time, so that new writes reuse their pages.
	cachedSegments = 3
	evictStepBytes = 2 << 20
)

var errNoBatch = errors.New("a batch that the log does not hold")

// batch is a batch that records may refer to.
type batch struct {
	entries, compressed []byte
	// kind and at are those of its item in the segment being written.
	kind kind
	at   span
	// usedBytes is how much of the entries is in blocks.
	usedBytes int
}

// writer is the state as of the last record added to the frame.
type writer struct {
	voter   record.Voter
	last    stream.Header
	kept    stream.Header  // How far the log had come before it was rewound.
	filling []stream.Block // For holes up to there. They are stored before the frame.
	accepts map[uint64]record.Accept
	batches map[record.BatchID]batch
	gap     record.Gap
	index   []span
	tally   tally

	file   vfs.File
	salt   uint64 // Of the segment that the frame is for.
	synced position
	frame  frame
	// openingBytes is the size of the segment's first frame, or 0 if it takes no other. stagger is the core's number.
	openingBytes, stagger int64

	// cooling names an older segment, evicted up to cooled. It is not kept open, or a trim would not free its space.
	cooling string
	cooled  int64
}

func newWriter() writer {
	return writer{accepts: map[uint64]record.Accept{}, batches: map[record.BatchID]batch{}}
}

// advance ends the accepts that h covers.
func (w *writer) advance(h stream.Header) {
	if from := w.last.LastSlot; h.LastSlot-from < uint64(len(w.accepts)) {
		for slot := from + 1; slot <= h.LastSlot; slot++ {
			delete(w.accepts, slot)
		}
	} else {
		maps.DeleteFunc(w.accepts, func(slot uint64, _ record.Accept) bool { return slot <= h.LastSlot })
	}
	w.last, w.gap = h, w.gap.After(h.LastSlot)
}

func (w *writer) accept(a record.Accept) error {
	if a.Slot <= w.last.LastSlot {
		return nil
	}
	for _, id := range a.Value.Batches {
		if _, ok := w.batches[id]; !ok {
			return fmt.Errorf("the accept of slot %d names %v, %w", a.Slot, id, errNoBatch)
		}
	}
	w.accepts[a.Slot] = a
	return nil
}

func (w *writer) sortedAccepts() []record.Accept {
	return slices.SortedFunc(maps.Values(w.accepts), func(a, b record.Accept) int { return cmp.Compare(a.Slot, b.Slot) })
}

func (w *writer) sortedBatches() []record.BatchID {
	return slices.SortedFunc(maps.Keys(w.batches), func(a, b record.BatchID) int {
		return cmp.Or(cmp.Compare(a.Run, b.Run), cmp.Compare(a.Seq, b.Seq))
	})
}

func (w *writer) addBatch(b record.Batch) {
	k, data := kindBatch, b.Entries
	if b.Compressed != nil {
		k, data = kindCompressedBatch, b.Compressed
	}
	at := w.frame.add(k, b.ID.Append(nil), data)
	w.batches[b.ID] = batch{entries: b.Entries, compressed: b.Compressed, kind: k, at: at, usedBytes: w.batches[b.ID].usedBytes}
	w.tally.stored += int64(at.length)
}

func (w *writer) batchOf(id record.BatchID) record.Batch {
	return record.Batch{ID: id, Entries: w.batches[id].entries, Compressed: w.batches[id].compressed}
}

// addBlock adds the block after the last.
func (w *writer) addBlock(b record.Block) error {
	if err := w.addEntry(b); err != nil {
		return err
	}
	w.advance(b.Header)
	return nil
}

// bodyOf returns the parts of a block's body and, if they are in batches, where they lie.
func (w *writer) bodyOf(b record.Block) (parts [][]byte, spans []stretch, _ error) {
	for _, e := range b.Extents {
		from, ok := w.batches[e.Batch]
		if !ok || e.Offset+e.Length > len(from.entries) {
			return nil, nil, fmt.Errorf("block %d names %+v, %w", b.Header.Number, e, errNoBatch)
		}
		parts = append(parts, from.entries[e.Offset:e.Offset+e.Length])
		spans = append(spans, from.find(e))
	}
	if len(parts) == 0 && len(b.Body) > 0 {
		parts = [][]byte{b.Body}
	}
	return parts, spans, nil
}

// addEntry adds a block to the frame and the index.
func (w *writer) addEntry(b record.Block) error {
	parts, spans, err := w.bodyOf(b)
	if err != nil {
		return err
	}
	entry := blockEntry{header: b.Header, bodySum: checksum(parts...), body: spans}
	if len(parts) > min(len(spans), maxBlockSpans) {
		entry.body = []stretch{w.addBody(b, parts)}
		w.tally.stored += int64(entry.body[0].length)
	}
	for _, e := range b.Extents {
		from := w.batches[e.Batch]
		from.usedBytes += e.Length
		w.batches[e.Batch] = from
	}
	if entry.bodyBytes() > stream.MaxBodyBytes {
		return fmt.Errorf("block %d has %d bytes", b.Header.Number, entry.bodyBytes())
	}
	k := kind(b.Header.Format.NumberOf(uint8(kindBlock)))
	w.index = append(w.index, w.frame.add(k, le.AppendUint64(nil, w.salt), entry.encode()))
	return nil
}

func (w *writer) close() error { return closeFile(&w.file) }

// Append makes records durable, as a rule with one write and one sync. It keeps
// the slices in them, which nobody may change. After a failure every call fails.
func (l *Log) Append(records []record.Record) error {
	return l.change(func() error { return l.append(records) })
}

// change runs a step that uses the writer, unless an earlier one has failed.
func (l *Log) change(step func() error) error {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	if l.failed == nil {
		l.failed = l.explain(step())
	}
	return l.failed
}

func (l *Log) append(records []record.Record) error {
	if err := l.names.err(); err != nil {
		return l.distrust(err)
	}
	recovered := false
	for _, r := range records {
		if s, ok := r.(record.Recovered); ok {
			recovered = bool(s)
		}
		if err := l.makeRoom(); err != nil {
			return err
		}
		if err := l.add(r); err != nil {
			return err
		}
	}
	if err := l.flush(); err != nil || !recovered {
		return err
	}
	return errors.Join(l.mark.keep(l.w.synced), l.reached.advance(l.w.synced, true))
}

// noteSynced moves the mark and the note to the end of what is synced.
func (l *Log) noteSynced() error {
	kept, err := l.mark.advance(l.w.synced)
	return errors.Join(err, l.reached.advance(l.w.synced, kept))
}

func (l *Log) makeRoom() error {
	w := &l.w
	switch full := w.frame.end >= l.rollAt() || len(w.index) >= maxSegmentBlocks; {
	case full && w.frame.empty():
		return l.roll()
	case w.frame.end-w.frame.start < min(maxFrameBytes, l.segmentSize()):
		return nil
	}
	if err := l.flush(); err != nil {
		return err
	}
	if w.frame.end >= l.rollAt() {
		return l.roll()
	}
	return nil
}

func (l *Log) add(r record.Record) error {
	w := &l.w
	switch r := r.(type) {
	case record.Batch:
		if _, held := w.batches[r.ID]; !held {
			w.addBatch(r)
		}
	case record.Release:
		for _, id := range r.IDs {
			w.tally.unused += w.batches[id].unusedBytes()
			delete(w.batches, id)
		}
	case record.Accept:
		w.frame.add(kindAccept, r.Append(nil))
		return w.accept(r)
	case record.Gap:
		w.addGap(gapItem{gap: r})
	case record.Park:
		return l.park(r)
	case record.Forsake:
		w.forsake(r)
	case record.Voter:
		w.voter = r
		w.frame.add(kindVoter, appendVoter(nil, r))
	case record.Recovered:
		if !r {
			return l.mark.remove()
		}
	case record.Block:
		if next := following(w.last); r.Header.Number != next.Number || r.Header.FirstIndex != next.FirstIndex {
			return fmt.Errorf("block %+v does not follow %+v", r.Header, w.last)
		}
		if err := l.raiseVersion(r.Header.Format); err != nil {
			return err
		}
		if w.rewound() {
			return l.confirm(r)
		}
		return w.addBlock(r)
	case record.Rebase:
		if err := l.raiseVersion(r.Header.Format); err != nil {
			return err
		}
		last := w.last.Number
		if err := l.rebase(r); err != nil {
			return err
		}
		l.probe(last+1, r.Header.Number+1)
	}
	return nil
}

// flush writes and syncs the frame, if it holds anything.
func (l *Log) flush() error {
	w := &l.w
	if w.frame.empty() {
		return nil
	}
	assert.That(w.frame.start == w.synced.end, "a frame begins where the synced ones end")
	if err := l.writeFills(w.filling); err != nil {
		return l.distrustUnlessFull(err)
	}
	w.filling = nil
	if size, err := w.file.Size(); err == nil && size < w.synced.end {
		l.cutShort.Store(w.synced.segment) // This write will hide it from a listing.
	}
	if err := l.writeFrame(w.file); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return l.distrust(err)
	}
	w.synced.end = w.frame.end
	w.frame.reset(w.synced.end)
	if err := l.noteSynced(); err != nil {
		return err
	}
	l.mu.Lock()
	l.index, l.last, l.end = w.index, w.last, w.end()
	l.segments[len(l.segments)-1].bytes = w.synced.end
	l.resent[w.synced.segment] = l.resentBytes()
	l.mu.Unlock()
	if w.cooling != "" && w.cooled < w.synced.end {
		length := (w.synced.end - w.cooled + evictStepBytes) / evictStepBytes * evictStepBytes
		l.evictRange(w.cooling, w.cooled, length)
		w.cooled += length
	}
	return l.dropParked()
}

func (l *Log) writeFrame(file vfs.File) error {
	if l.w.frame.end > maxSegmentBytes {
		return fmt.Errorf("a segment would grow to %d bytes", l.w.frame.end)
	}
	return l.w.frame.writeTo(file, l.w.salt)
}

// distrust removes the mark after a failed sync, which may have spoiled more
// than it was to write.
func (l *Log) distrust(err error) error { return errors.Join(err, l.mark.remove()) }

// distrustUnlessFull takes the failure to make a file. On a full disk that file is gone, and the log is as it was.
func (l *Log) distrustUnlessFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return l.distrust(err)
}

// endIfFaulty takes the result of a write beside the writer. A fault of the disk ends the log, as in an Append.
func (l *Log) endIfFaulty(err error) error {
	if errors.Is(err, syscall.EIO) {
		return l.change(func() error { return l.distrust(err) })
	}
	return l.explain(err)
}

// roll begins a segment that needs no earlier one, except for its blocks.
func (l *Log) roll() error { return l.rollAfter(opening{last: l.w.end()}, nil) }

// leave begins another segment, if s is the last.
func (l *Log) leave(s segment) error {
	if l.lastSegment().number != s.number {
		return nil // Without waiting for a sync.
	}
	return l.change(func() error {
		if l.w.synced.segment != s.number {
			return nil
		}
		return l.roll()
	})
}

func (l *Log) lastSegment() segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segments[len(l.segments)-1]
}

// rollAfter is roll for a segment that begins after a block, and repeats those from there to the end.
// If it is rebased, the caller holds metaMu.
func (l *Log) rollAfter(opens opening, repeated []stream.Block) error {
	w := &l.w
	next := following(opens.last)
	s := segment{number: l.nextSegment, firstBlock: next.Number, firstIndex: next.FirstIndex}
	assert.That(w.file == nil || w.frame.empty(), "a roll leaves no record unwritten")
	if err := l.endTally(); err != nil {
		return l.distrustUnlessFull(err)
	}
	w.salt = randomID()
	w.frame.reset(0)
	opens.previous, opens.logID = w.synced, l.currentMeta().logID
	w.frame.add(kindOpening, opens.append(nil), appendSpans(nil, w.index))
	w.index = nil
	for _, b := range repeated {
		if err := w.addEntry(record.Block{Header: b.Header, Body: b.Body, Runs: b.Runs}); err != nil {
			return err
		}
	}
	if w.rewound() {
		w.frame.add(kindPlace, w.last.Append(nil))
	}
	w.frame.add(kindVoter, appendVoter(nil, w.voter))
	if w.gap.End().Slot > 0 {
		w.addGap(gapItem{gap: w.gap})
	}
	for _, id := range w.sortedBatches() {
		w.addBatch(w.batchOf(id))
	}
	for _, a := range w.sortedAccepts() {
		w.frame.add(kindAccept, a.Append(nil))
	}
	file, err := l.publish(s.name(), l.writeFrame)
	if err != nil {
		return l.distrustUnlessFull(err)
	}
	err = w.close()
	s.bytes = w.frame.end
	w.file, w.synced = file, position{segment: s.number, salt: w.salt, end: s.bytes}
	w.openingBytes, w.stagger = s.bytes, int64(l.currentMeta().identity.Core)
	w.frame.reset(s.bytes)
	l.nextSegment++
	if err := errors.Join(err, l.noteSynced()); err != nil {
		return err
	}
	return l.adopt(s, opens)
}

// adopt shows a new segment to readers.
func (l *Log) adopt(s segment, opens opening) error {
	if opens.rebased {
		if err := l.writeMeta(l.currentMeta().rebased(s.number, opens)); err != nil {
			return err
		}
	}
	l.mu.Lock()
	if opens.rebased {
		l.putInForce(l.meta.rebased(s.number, opens))
	}
	l.segments, l.index, l.last, l.end = withSegment(l.segments, s), l.w.index, l.w.last, l.w.end()
	old := l.segments[max(len(l.segments)-2-cachedSegments, 0)]
	cool := len(l.segments) >= 2+cachedSegments
	l.mu.Unlock()
	l.w.cooling, l.w.cooled = "", 0
	if cool {
		l.w.cooling = old.name()
	}
	if opens.rebased {
		return l.sweep()
	}
	return nil
}
