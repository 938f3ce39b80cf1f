package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/base/assert"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// Open locks a folder and returns its log and what that holds, all of it
// synced. A folder without a log gets one that is not whole and has no epoch.
func Open(c Config) (*Log, record.State, error) {
	l, state, err := Load(c)
	if err != nil {
		return nil, state, err
	}
	if err = l.Unread(); err == nil {
		err = l.Begin()
	}
	if err != nil {
		return nil, record.State{}, errors.Join(err, l.Close())
	}
	return l, state, nil
}

// Load is the first half of Open. It changes no log, so a start that fails after
// it leaves no trace. Until Begin, the log may only be read or closed.
func Load(c Config) (*Log, record.State, error) {
	l, err := lockLog(c.fs(), c.Dir, true)
	if err != nil {
		return nil, record.State{}, err
	}
	l.segmentBytes = cmp.Or(c.SegmentBytes, DefaultSegmentBytes)
	state, err := l.open(c.Identity, cmp.Or(c.MarkDir, DefaultMarkDir()))
	if err != nil {
		return nil, record.State{}, l.finish(err)
	}
	return l, state, nil
}

// lockLog returns a Log that has read nothing yet.
func lockLog(fs vfs.FS, dir string, create bool) (*Log, error) {
	l := newLog(fs, dir)
	var err error
	if create {
		err = fs.MakeDir(dir)
	}
	if err == nil {
		l.lock, err = l.hold()
	}
	if err != nil {
		return nil, l.explain(err)
	}
	return l, nil
}

func newLog(fs vfs.FS, dir string) *Log {
	faults := &faultCounter{FS: fs}
	names := &strictFS{FS: faults}
	return &Log{
		folder: folder{fs: names, dir: dir}, names: names, faults: faults,
		w: newWriter(), segmentBytes: DefaultSegmentBytes, nextSegment: 1, resent: map[uint64]int64{},
	}
}

// finish closes the log, and returns err or any error of that.
func (l *Log) finish(err error) error { return l.explain(errors.Join(err, l.Close())) }

func (l *Log) open(id Identity, markDir string) (state record.State, err error) {
	l.meta, err = l.readMeta()
	if errors.Is(err, ErrNoLog) {
		err = l.found(newMeta(id))
	}
	if err != nil {
		return state, err
	}
	if l.meta.backup {
		return state, ErrBackup
	}
	if l.meta.identity != id {
		return state, fmt.Errorf("%w: it belongs to %v, and this is %v", ErrIdentity, l.meta.identity, id)
	}
	if err := l.mark.place(l.fs, markDir, l.meta); err != nil {
		return state, err
	}
	if err := l.loadLegacy(); err != nil {
		return state, err
	}
	marked, recovered := l.mark.read()
	if !recovered {
		marked, l.mark.spared = position{}, l.meta.bootstrap.Stage < record.Pledged
	}
	if l.meta.version >= formatVersion { // A conversion changes the folder.
		l.names.atStart, err = l.fs.List(l.dir)
		if err != nil {
			return state, err
		}
	}
	l.faults.starting = true
	tail, err := l.loadSegments(marked)
	if err != nil {
		return state, err
	}
	l.loadReached()
	end := l.end
	if err := l.rewind(); err != nil {
		return state, err
	}
	if err := l.judgeFaults(); err != nil {
		return state, err
	}
	if l.end != end { // It goes on from a checkpoint after the segments.
		l.salvaged, tail.unproven = append(l.salvaged, tail.unproven...), nil
		l.nextSegment++
	}
	if recovered && marked == l.w.synced {
		tail.unproven = nil // The mark moves only after a good sync.
	}
	if current := l.w.synced.reaches(marked) || tail.frames == 1 && tail.previous.reaches(marked); recovered && !current {
		if recovered = false; l.damage == nil && !l.passed(marked) {
			l.damage = errors.New("the log ends before the last write since this boot: it is an old copy, or damaged")
		}
	}
	if l.damage != nil {
		l.w.voter.Whole = false
	}
	recovered = recovered && l.w.voter.Whole
	if tail.frames == 1 {
		marked = l.w.synced
	}
	l.begin = func() error { return l.settle(tail, marked, recovered) }
	return l.state(recovered), nil
}

// Begin is the second half of Open. Nothing may rest on the state before it. The caller must have heeded Unread.
func (l *Log) Begin() error {
	begin := l.begin
	l.begin = nil // It holds blocks.
	err := begin()
	l.names.atStart, l.unread = nil, nil
	return l.explain(err)
}

// passed reports whether the log went on after a mark, as in a run that kept its
// mark in another folder. Such a mark proves nothing either way.
func (l *Log) passed(marked position) bool {
	i := slices.IndexFunc(l.segments, func(s segment) bool { return s.number > marked.segment })
	if i < 0 {
		return false
	}
	o, err := l.readOpening(l.segments[i])
	return err == nil && o.previous.reaches(marked)
}

// found writes the meta file into a folder that must hold no log.
func (l *Log) found(m meta) error {
	if err := l.checkEmpty(); err != nil {
		return err
	}
	l.meta = m
	return l.writeMeta(m)
}

func (f folder) checkEmpty() error {
	if _, err := f.readMeta(); !errors.Is(err, ErrNoLog) {
		return cmp.Or(err, ErrNotEmpty)
	}
	files, err := f.list()
	if err == nil && len(files.segments) > 0 {
		err = fmt.Errorf("%w, but not its %s file; move the folder away", ErrNotEmpty, metaName)
	}
	return err
}

// settle makes what load found durable, and begins this run's first segment. If the
// log is sure, marked is where the last sync that is known to be good ended.
func (l *Log) settle(t tail, marked position, recovered bool) error {
	if err := errors.Join(l.removeTemporaries(), l.findSnapshots()); err != nil {
		return err
	}
	if err := l.reinstall(); err != nil {
		return err
	}
	if t.segment.number > 0 {
		// This reports a failure that nobody has heard of. Its success proves nothing.
		file, err := l.fs.Open(l.path(t.segment.name()))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close(), l.fs.SyncDir(l.dir)); err != nil {
			return l.distrust(err)
		}
	}
	if recovered {
		if err := l.mark.keep(marked); err != nil {
			return err
		}
	}
	putOff := l.mayPutOffRoll(t) && !l.Fits(nil)
	if err := l.convert(); err != nil {
		return err
	}
	// An earlier program must refuse the folder before it meets a segment of this version.
	if t.rebasing || l.meta.version < formatVersion {
		if err := l.writeMeta(l.meta); err != nil {
			return err
		}
	}
	if err := l.writeFills(l.salvaged); err != nil {
		return err
	}
	l.salvaged = nil
	// A mark that shows the log to be old stays until the log says so itself.
	if err := l.rollAtStart(t, putOff); err != nil {
		return err
	}
	if !recovered {
		if err := l.mark.remove(); err != nil {
			return err
		}
	}
	if err := errors.Join(l.setAside(t.skipped...), l.dropPastEnd()); err != nil {
		return err
	}
	l.probeJoints()
	return l.sweep()
}

// rollAtStart repeats the last frame's blocks, beside the votes in force, which every new segment does.
func (l *Log) rollAtStart(t tail, putOff bool) error {
	if putOff {
		return l.putOffRoll(t.segment)
	}
	after := l.w.end()
	if len(t.unproven) > 0 {
		after, l.w.index = t.proven, l.w.index[:len(l.w.index)-len(t.unproven)]
	}
	if err := l.rollAfter(opening{last: after}, t.unproven); err != nil || l.Fits(nil) {
		return err
	}
	return l.fs.SyncDir(l.dir) // The next start would have no room to reinstall it.
}

// setAside takes files out of the log for good, and keeps their bytes. The log now goes on from an
// earlier segment, and a later start that saw them would read it otherwise.
func (f folder) setAside(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := ignoreMissing(f.fs.Rename(f.path(name), f.path(name+damagedSuffix))); err != nil {
			return err
		}
	}
	return f.fs.SyncDir(f.dir)
}

func (f folder) removeTemporaries() error {
	files, err := f.list()
	return errors.Join(err, f.remove(files.temporaries...))
}

// tail is what load learned of the last segment that could be opened.
type tail struct {
	segment segment // Zero if there is none.
	opening
	// skipped names the later ones, whose openings are damaged and which add no block.
	skipped  []string
	frames   int // That are good.
	torn     bool
	rebasing bool // A Rebase has reached the segment but not the meta file.
	// unproven are the blocks of the last frame, unless that is the first. No
	// later frame proves that its sync succeeded. They follow the block proven.
	unproven []stream.Block
	proven   stream.Header
}

// loadSegments reads the state from the last segment, and writes nothing. What it finds lost
// is noted in l.damage. The log is known to have been synced up to marked.
func (l *Log) loadSegments(marked position) (t tail, err error) {
	if l.meta.version < formatVersion {
		if err := l.viewFormer(); err != nil {
			return t, err
		}
	}
	files, err := l.list()
	if err != nil {
		return t, err
	}
	l.adoptFiles(files)
	l.parked = files.parked
	l.nextSegment = max(l.nextSegment, l.meta.firstSegment)
	for _, s := range slices.Backward(files.segments) {
		l.nextSegment = max(l.nextSegment, s.number+1)
		if s.number < l.meta.firstSegment || t.segment.number > 0 {
			break
		}
		if t, err = l.replay(s, marked, files.reachAfter(s)); err != nil {
			return t, err
		}
	}
	if err := l.checkOneLog(files.segments, t); err != nil {
		return t, err
	}
	for _, s := range files.segments {
		switch {
		case s.number < l.meta.firstSegment:
		case s.number <= t.segment.number:
			l.segments = withSegment(l.segments, s)
		default:
			if err := l.join(s, &t, files.reachAfter(s)); err != nil {
				return t, err
			}
		}
	}
	w := &l.w
	l.index, l.last, l.end = w.index, w.last, w.end()
	return t, w.decompressBatches()
}

// reachAfter returns the last block that the fills, or the names of the segments after one, show to have been stored.
func (files listing) reachAfter(s segment) (block uint64) {
	for _, later := range slices.Backward(files.segments) {
		if later.number <= s.number {
			break
		}
		block = max(block, later.firstBlock-1)
	}
	for _, fill := range files.fills {
		block = max(block, fill.nextBlock-1)
	}
	return block
}

// join goes on through a later segment, whose opening is damaged.
func (l *Log) join(s segment, t *tail, stored uint64) (err error) {
	file, err := l.fs.Open(l.path(s.name()))
	if isDamage(err) {
		t.skipped = append(t.skipped, s.name())
		return nil
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	joined, err := l.salvage(s, file, position{segment: s.number}, position{}, stored)
	if !joined {
		t.skipped = append(t.skipped, s.name())
		return err
	}
	l.segments = withSegment(l.segments, s)
	*t = tail{segment: s, skipped: t.skipped, rebasing: t.rebasing}
	return err
}

// replay reads a segment into the writer. It returns the zero tail if not even
// the opening is good. The log is known to have reached marked, and the block stored.
func (l *Log) replay(s segment, marked position, stored uint64) (t tail, err error) {
	file, err := l.fs.Open(l.path(s.name()))
	if vfs.IsFault(err) {
		l.damage = cmp.Or(l.damage, fmt.Errorf("segment %s is %w: %w", s.name(), ErrDamaged, err))
		return t, nil
	}
	if err != nil {
		return t, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	frames, err := newFrameScanner(file)
	if err != nil {
		return t, err
	}
	w, sums := &l.w, map[span]uint32{}
	visit := func(it item) error {
		if it.kind.isBatch() {
			sums[it.at] = checksum(it.data)
		}
		if it.kind == kindOpening {
			t.segment, t.opening = s, readOpening(it.fields)
			w.last = t.last
			return it.fields.Close()
		}
		return w.replay(it)
	}
	var last stream.Header
	for err = frames.next(visit); err == nil; err = frames.next(visit) {
		if t.frames++; t.frames == 1 {
			last = w.end()
			if t.rebased && l.meta.firstSegment < s.number {
				t.rebasing = true
				l.putInForce(l.meta.rebased(s.number, t.opening))
			}
		}
		t.proven, last = last, w.end()
	}
	w.synced = position{segment: s.number, salt: frames.salt, end: frames.end}
	unreadable := vfs.IsFault(err)
	damaged := false
	switch {
	case errors.Is(err, io.EOF):
		err = nil
	case !unreadable && !errors.Is(err, errBadFrame):
	case frames.end == 0: // A segment gets its name only once its first frame is synced.
		l.damage = cmp.Or(l.damage, fmt.Errorf("segment %s is %w at byte 0", s.name(), ErrDamaged))
		return t, nil
	case unreadable, stored > w.end().Number, marked.reaches(w.synced) && marked != w.synced:
		damaged, err = true, nil
	default:
		damaged, err = frames.followed()
		t.torn = !damaged && frames.badEnd() > frames.size
		if !damaged && !t.torn {
			l.doubt = fmt.Errorf("the last %d bytes of segment %s cannot be read: a power cut tore them, "+
				"or they are damaged and held acknowledged commands", frames.size-frames.end, s.name())
		}
	}
	if err == nil && damaged {
		_, err = l.salvage(s, file, w.synced, marked, stored)
	} else if err == nil {
		err = t.loadUnproven(file, w.index)
	}
	if err == nil {
		err = w.loadBatches(file, sums)
	}
	if err != nil {
		return t, fmt.Errorf("segment %s: %w", s.name(), err)
	}
	return t, nil
}

// loadUnproven reads the blocks of the segment that come after t.proven.
func (t *tail) loadUnproven(file vfs.File, index []span) error {
	for i := t.proven.Number - t.last.Number; i < uint64(len(index)); i++ {
		block, _, err := readBlock(file, index[i], new([]byte))
		if err != nil {
			return err
		}
		t.unproven = append(t.unproven, block)
	}
	return nil
}

// replay applies an item that was read. It leaves the batches' entries to loadBatches.
func (w *writer) replay(it item) error {
	if bytes := int64(it.at.length); it.kind.isBatch() || it.kind == kindBody {
		w.tally = tally{w.tally.stored + bytes, w.tally.unused + bytes}
	}
	switch it.kind {
	case kindCheckpoint:
		it.fields.Rest() // See convert.go.
	case kindVoter:
		w.voter = readVoter(it.fields)
	case kindBatch, kindCompressedBatch:
		w.batches[record.ReadBatchID(it.fields)] = batch{kind: it.kind, at: it.at}
	case kindAccept:
		if err := w.accept(record.ReadAccept(it.fields)); err != nil {
			return err
		}
	case kindBlock:
		it.fields.Rest() // The salt, which only a search needs.
		entry, err := decodeBlockEntry(it.data)
		if err != nil {
			return err
		}
		for _, part := range entry.body {
			w.tally.unused -= int64(part.length)
		}
		w.index = append(w.index, it.at)
		w.advance(entry.header)
	case kindPlace:
		w.moveTo(stream.ReadHeader(it.fields))
	case kindGap:
		w.setGap(readGapItem(it.fields))
	case kindBody:
	default:
		return codec.ErrMalformed
	}
	return it.fields.Close()
}

// releaseUnused keeps only the batches of accepts.
func (w *writer) releaseUnused() {
	needed := map[record.BatchID]bool{}
	for _, a := range w.accepts {
		for _, id := range a.Value.Batches {
			needed[id] = true
		}
	}
	maps.DeleteFunc(w.batches, func(id record.BatchID, _ batch) bool { return !needed[id] })
}

// loadBatches reads the few batches of a segment that accepts still name.
func (w *writer) loadBatches(file vfs.File, sums map[span]uint32) error {
	w.releaseUnused()
	for _, id := range w.sortedBatches() {
		at := w.batches[id].at
		if at == (span{}) {
			continue // It was salvaged, with its bytes.
		}
		data, err := gather(file, []span{at}, make([]byte, at.length))
		if err == nil && checksum(data) != sums[at] {
			err = errChecksum
		}
		if err != nil {
			return err
		}
		w.batches[id] = readBatch(w.batches[id].kind, data)
	}
	return nil
}

func (l *Log) state(recovered bool) record.State {
	w := &l.w
	assert.That(l.checkpoint.Header.Number <= w.last.Number, "a start replays forward")
	s := record.State{
		Voter: w.voter, Recovered: recovered, Last: w.last, Accepts: w.sortedAccepts(), Gap: w.gap,
		Checkpoint: l.checkpoint.Header, Table: l.checkpoint.Table,
	}
	for _, id := range w.sortedBatches() {
		s.Batches = append(s.Batches, w.batchOf(id))
	}
	return s
}
