package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

// Open locks a folder and returns its log and what that holds, all of it
// synced. A folder without a log gets one that is not whole and has no epoch.
func Open(c Config) (*Log, record.State, error) {
	l, state, err := Load(c)
	if err != nil {
		return nil, state, err
	}
	if err := l.Begin(); err != nil {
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
	l.segmentBytes, l.recentBytes = cmp.Or(c.SegmentBytes, DefaultSegmentBytes), cmp.Or(c.RecentBytes, DefaultRecentBytes)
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
	names := &strictFS{FS: fs}
	return &Log{folder: folder{fs: names, dir: dir}, names: names, w: newWriter(), segmentBytes: DefaultSegmentBytes, nextSegment: 1, shrunk: map[uint64]int64{}}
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
	tail, err := l.load()
	if err != nil {
		return state, err
	}
	marked, sure := l.mark.read()
	if sure && marked == l.w.synced {
		tail.unproven = nil // The mark moves only after a good sync.
	}
	if current := l.w.synced.reaches(marked) || tail.frames == 1 && tail.previous.reaches(marked); sure && !current {
		if sure = false; l.damage == nil && !l.passed(marked) {
			l.damage = errors.New("the log ends before the last write since this boot: it is an old copy, or damaged")
		}
	}
	if l.damage != nil {
		l.w.voter.Whole = false
	}
	sure = sure && l.w.voter.Whole
	if tail.frames == 1 {
		marked = l.w.synced
	}
	l.begin = func() error { return l.settle(tail, marked, sure) }
	return l.w.state(sure), nil
}

// Begin is the second half of Open. Nothing may rest on the state before it.
func (l *Log) Begin() error {
	begin := l.begin
	l.begin = nil // It holds blocks.
	return l.explain(begin())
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
func (l *Log) settle(t tail, marked position, sure bool) error {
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
	if sure {
		if err := l.keepMark(marked); err != nil {
			return err
		}
	}
	// An earlier program must refuse the folder before it meets a segment of this version.
	cut := l.meta.common > l.last.Number // Other blocks may get those numbers.
	if t.rebasing || l.meta.version < formatVersion || cut {
		l.meta.common = min(l.meta.common, l.last.Number)
		if err := l.writeMeta(l.meta); err != nil {
			return err
		}
	}
	// Every new segment repeats the votes in force. This one also repeats the last frame's blocks.
	if w := &l.w; len(t.unproven) > 0 {
		w.last, w.index = t.proven, w.index[:len(w.index)-len(t.unproven)]
	}
	// A mark that shows the log to be old stays until the log says so itself.
	if err := l.roll(false, t.unproven...); err != nil {
		return err
	}
	if !sure {
		if err := l.mark.remove(); err != nil {
			return err
		}
	}
	if err := errors.Join(l.setAside(t.skipped), l.dropLaterPatches()); err != nil {
		return err
	}
	return l.sweep()
}

// setAside takes segments out of the log for good. The log now goes on from an
// earlier one, and a later start that saw them in between would read it otherwise.
func (f folder) setAside(segments []segment) error {
	if len(segments) == 0 {
		return nil
	}
	for _, s := range segments {
		if err := f.fs.Rename(f.path(s.name()), f.path(s.name()+damagedSuffix)); err != nil {
			return err
		}
	}
	return f.fs.SyncDir(f.dir)
}

func (f folder) removeTemporaries() error {
	files, err := f.list()
	for _, name := range files.temporaries {
		err = errors.Join(err, f.fs.Remove(f.path(name)))
	}
	return err
}

// tail is what load learned of the last segment that could be opened.
type tail struct {
	segment segment // Zero if there is none.
	opening
	// skipped are the later ones, whose openings are damaged.
	skipped  []segment
	frames   int // That are good.
	torn     bool
	rebasing bool // A Rebase has reached the segment but not the meta file.
	// unproven are the blocks of the last frame, unless that is the first. No
	// later frame proves that its sync succeeded. They follow the block proven.
	unproven []stream.Block
	proven   stream.Header
}

// load reads the state from the last segment, and writes nothing. What it has
// to give up is noted in l.damage.
func (l *Log) load() (t tail, err error) {
	files, err := l.list()
	if err != nil {
		return t, err
	}
	l.nextSegment = max(l.nextSegment, l.meta.firstSegment)
	for _, s := range slices.Backward(files.segments) {
		l.nextSegment = max(l.nextSegment, s.number+1)
		if s.number < l.meta.firstSegment || t.segment.number > 0 {
			break
		}
		if t, err = l.replay(s); err != nil {
			return t, err
		}
	}
	if err := l.checkOneLog(files.segments, t); err != nil {
		return t, err
	}
	w := &l.w
	if base := l.meta.base; w.checkpoint.Header.Number < base.Header.Number {
		w.checkpoint = base
	}
	if w.last.Number < w.checkpoint.Header.Number {
		l.damage = cmp.Or(l.damage, errors.New("the segments after the last trim are missing"))
		w.index = nil
		w.advance(w.checkpoint.Header)
	}
	if err := l.salvage(&t, files); err != nil {
		return t, err
	}
	for _, s := range files.segments {
		if s.number >= l.meta.firstSegment && s.number <= t.segment.number {
			l.segments = withSegment(l.segments, s)
		} else if s.number >= l.meta.firstSegment {
			t.skipped = append(t.skipped, s)
		}
	}
	w.releaseUnused()
	l.index, l.last = w.index, w.last
	if err := l.checkRecent(); err != nil {
		return t, err
	}
	end := w.last
	if err = l.checkReplayable(); w.last != end || len(w.index) == 0 {
		t.unproven = nil // They are given up.
	}
	return t, err
}

// checkRecent reads back from the checkpoint through the blocks that may be the
// only ones cut so far. No peer could repair those, so at damage it moves to an
// earlier checkpoint, from which checkReplayable ends the log.
func (l *Log) checkRecent() error {
	w, left := &l.w, l.recentBytes
	n := min(w.checkpoint.Header.Number, w.last.Number-uint64(len(w.index)))
	var buffer []byte
	for ; n > max(l.meta.base.Header.Number, l.meta.common) && left > 0; n-- {
		block, _, err := l.read(n, &buffer)
		left -= max(int64(len(block.Body)), leastBlockBytes)
		if errors.Is(err, ErrDamaged) {
			// It looks as far before the earlier checkpoint, as the next start will.
			w.checkpoint, err = l.checkpointBefore(n)
			n, left = w.checkpoint.Header.Number+1, l.recentBytes
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replay reads a segment into the writer. It returns the zero tail if not even
// the opening is good.
func (l *Log) replay(s segment) (t tail, err error) {
	file, err := l.fs.Open(l.path(s.name()))
	if errors.Is(err, syscall.EIO) {
		l.damage = cmp.Or(l.damage, fmt.Errorf("segment %s is %w: %w", s.name(), ErrDamaged, err))
		return t, nil
	}
	if err != nil {
		return t, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if file, err = l.throughPatches(s, file); err != nil {
		return t, err
	}
	frames, err := newFrameScanner(file)
	if err != nil {
		return t, err
	}
	w, sums := &l.w, map[span]uint32{}
	visit := func(it item) error {
		if it.kind == kindBatch {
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
			last = w.last
			if t.rebased && l.meta.firstSegment < s.number {
				w.checkpoint.Oldest = t.oldest
				t.rebasing, l.meta = true, l.meta.rebased(s.number, w.checkpoint)
			}
		}
		t.proven, last = last, w.last
	}
	w.synced = position{segment: s.number, salt: frames.salt, end: frames.end}
	if err := w.loadBatches(file, sums); err != nil {
		return t, fmt.Errorf("segment %s: %w", s.name(), err)
	}
	if err := t.loadUnproven(file, w.index); err != nil {
		return t, fmt.Errorf("segment %s: %w", s.name(), err)
	}
	if errors.Is(err, io.EOF) {
		return t, nil
	}
	unreadable := errors.Is(err, syscall.EIO)
	if !unreadable && !errors.Is(err, errBadFrame) {
		return t, fmt.Errorf("segment %s: %w", s.name(), err)
	}
	// A segment gets its name only once its first frame is synced. What the
	// disk cannot read may have been synced too.
	synced := true
	if err = nil; frames.end > 0 && !unreadable {
		synced, err = frames.followed()
	}
	if t.torn = !synced; synced {
		l.damage = cmp.Or(l.damage, fmt.Errorf("segment %s is %w at byte %d", s.name(), ErrDamaged, frames.end))
	}
	return t, err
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
	switch it.kind {
	case kindCheckpoint:
		w.checkpoint = record.Rebase{Header: stream.ReadHeader(it.fields), Table: cloneOrNil(it.data)}
	case kindVoter:
		w.voter = readVoter(it.fields)
	case kindBatch:
		w.batches[record.ReadBatchID(it.fields)] = batch{at: it.at}
	case kindAccept:
		if err := w.accept(record.ReadAccept(it.fields)); err != nil {
			return err
		}
	case kindBlock:
		entry, err := decodeBlockEntry(it.data)
		if err != nil {
			return err
		}
		w.index = append(w.index, it.at)
		w.advance(entry.header)
	case kindBody:
	default:
		return codec.ErrMalformed
	}
	return it.fields.Close()
}

// checkReplayable reads the blocks between the checkpoint and the last segment,
// which a restart needs as well, and ends the log before any that is damaged.
func (l *Log) checkReplayable() error {
	w := &l.w
	var buffer []byte
	for good := w.checkpoint.Header; good.Number+uint64(len(w.index)) < w.last.Number; {
		block, _, err := l.read(good.Number+1, &buffer)
		if errors.Is(err, ErrDamaged) {
			l.damage = cmp.Or(l.damage, err)
			l.endAt(good)
			break
		}
		if err != nil {
			return err
		}
		good = block.Header
	}
	return nil
}

// endAt gives up the blocks after good. The segment that holds the first of
// them becomes the last, so the next one must take over its index.
func (l *Log) endAt(good stream.Header) {
	p, _ := l.locate(good.Number + 1)
	l.w.last, l.w.index, l.w.synced = good, nil, position{segment: p.segment.number}
	if r, err := l.readers.acquire(l.folder, p.segment); err == nil {
		l.w.index, _ = r.loadIndex(l.folder, p.next) // Without one, readers scan.
		l.readers.release(r)
	}
	l.last = good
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
		entries, err := gather(file, []span{at}, make([]byte, at.length))
		if err == nil && checksum(entries) != sums[at] {
			err = errChecksum
		}
		if err != nil {
			return err
		}
		w.batches[id] = batch{entries: entries}
	}
	return nil
}

func (w *writer) state(sure bool) record.State {
	s := record.State{
		Voter: w.voter, Sure: sure, Last: w.last, Accepts: w.sortedAccepts(),
		Checkpoint: w.checkpoint.Header, Table: w.checkpoint.Table,
	}
	for _, id := range w.sortedBatches() {
		s.Batches = append(s.Batches, record.Batch{ID: id, Entries: w.batches[id].entries})
	}
	return s
}
