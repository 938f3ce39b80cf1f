package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

var errTorn = errors.New("the last write is incomplete: a power cut tore it, " +
	"or the file was cut short later and held acknowledged commands")

// View is a folder of any format as it was at one moment, whether or not a core runs from it. It writes nothing.
// Its blocks are those of the logs that were set aside, those of the log, and those that its accepts make.
// It is safe for concurrent use.
type View struct {
	// Spans has one for each log, oldest first.
	Spans []Span
	// Legacy is the snapshot in the commit file, if any.
	Legacy metadata.Snapshot
	// Votes are those after the last stored block, by rising slot.
	Votes []Vote

	logs        []*Log // As Spans.
	pinned      *pinnedFS
	report      Report
	checkpoints []stream.Header
}

// Span is the extent of a log. First and Oldest are as a Log's.
type Span struct{ First, Oldest, Last stream.Header }

// ViewOptions say how to read a folder's accepts.
type ViewOptions struct {
	// Current says that the blocks were proven to have all that was acknowledged. No accept is needed then.
	Current bool
	// Limits are those of the cores that wrote the log, if not the default ones.
	Limits sequencer.Limits
}

// OpenView picks a moment at which the folder has the snapshots that count, unless its core does not get them.
func OpenView(fs vfs.FS, dir string, options ViewOptions) (*View, error) {
	from := folder{fs: fs, dir: dir}
	for lacked := []metadata.Snapshot(nil); ; {
		noted := from.readReached()
		pinned, err := from.pin()
		if err != nil {
			return nil, from.explain(err)
		}
		v := &View{pinned: pinned, logs: []*Log{newLog(pinned, dir)}}
		v.log().ending.noted = noted
		if err := v.load(options); err != nil {
			v.Close()
			return nil, from.explain(err)
		}
		lacks := slices.DeleteFunc(slices.Clone(v.report.Snapshots), func(s metadata.Snapshot) bool {
			return pinned.files[snapshotName(s.Snapshot)] != nil
		})
		if len(lacks) == 0 || (slices.Equal(lacks, lacked) && !from.isFetching()) {
			return v, nil
		}
		v.Close()
		lacked = lacks
	}
}

// isFetching watches the folder of a running core for a while, and reports whether a snapshot is being written to it.
func (f folder) isFetching() bool {
	if lock, err := f.hold(); err == nil {
		_ = lock.Close() // Nothing was written.
		return false
	}
	look := func() (bytes int64) {
		entries, _ := f.fs.List(f.dir) // Then nothing is seen to change.
		for _, e := range entries {
			if strings.Contains(e.Name, snapshotSuffix) {
				bytes += e.Size + int64(len(e.Name))
			}
		}
		return bytes
	}
	before := look()
	time.Sleep(stream.DeliveryDeadline)
	return look() != before
}

func (v *View) log() *Log { return v.logs[len(v.logs)-1] }

func (v *View) load(options ViewOptions) (err error) {
	l := v.log()
	l.meta, err = l.readMeta()
	if err != nil {
		return err
	}
	l.ending.limits = options.Limits
	l.meta.content.current = l.meta.content.current || options.Current
	var commitErr error
	l.legacy, commitErr = l.readCommit(l.meta.logID)
	v.report, err = l.survey()
	if err != nil {
		return err
	}
	v.Legacy, v.report.BadSnapshot = l.legacy, cmp.Or(commitErr, v.report.BadSnapshot)
	v.report.Doubt = l.doubtLastWrite(v.report.Torn)
	if !l.meta.content.current {
		v.Votes = l.w.votes()
	}
	for _, file := range l.checkpoints {
		c, err := l.readCheckpoint(file)
		if err == nil && file.block <= l.checkpoint.Header.Number {
			v.checkpoints = append(v.checkpoints, c.Header)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if err := v.loadAside(); err != nil {
		return err
	}
	span := Span{l.meta.first, l.meta.oldest, l.reach()}
	if next := following(span.Last); span.Oldest.Number > next.Number { // A trim has overtaken a backup of version 2.
		span.Oldest = next
	}
	v.Spans = append(v.Spans, span)
	return nil
}

// doubtLastWrite says why a log that was loaded may lack the last that its core has stored.
func (l *Log) doubtLastWrite(torn bool) error {
	switch {
	case l.meta.content.current:
		return nil
	case torn && !l.meta.backup:
		return errTorn
	default:
		return l.doubtEnd(l.ending.noted)
	}
}

// doubtGap returns ErrGap if a log that was loaded has votes which its blocks and accepts do not lead up to.
func (l *Log) doubtGap() error {
	if l.meta.content.current || l.w.gap.End().Slot == 0 {
		return nil
	}
	return ErrGap
}

func (v *View) loadAside() error {
	l := v.log()
	logs, err := l.listAside(l.meta)
	for _, a := range logs {
		aside := newLog(asideFS{v.pinned, a}, l.dir)
		v.logs = slices.Insert(v.logs, len(v.Spans), aside)
		aside.meta, err = aside.readMeta()
		if err == nil {
			_, err = aside.load()
		}
		if err != nil {
			return err
		}
		last := stream.Header{Number: a.lastBlock, FirstIndex: a.Next}
		v.Spans = append(v.Spans, Span{aside.meta.oldest, aside.meta.oldest, last})
	}
	return err
}

// Report describes the log, with the holes that reads have met so far.
func (v *View) Report() Report {
	r := v.report
	if gap := v.log().doubtGap(); gap != nil {
		r.Doubt = errors.Join(r.Doubt, gap)
	}
	for _, l := range v.logs {
		l.describeHoles(&r)
	}
	return r
}

// Bootstrap is as a Log's.
func (v *View) Bootstrap() record.Bootstrap { return v.report.Bootstrap }

// First is that of the first Span.
func (v *View) First() stream.Header { return v.Spans[0].First }

// Oldest is that of the first Span.
func (v *View) Oldest() stream.Header { return v.Spans[0].Oldest }

// Last is that of the last Span.
func (v *View) Last() stream.Header { return v.Spans[len(v.Spans)-1].Last }

// logOf returns the first log that reaches a block.
func (v *View) logOf(number uint64) *Log {
	for _, l := range v.logs {
		if number <= l.last.Number {
			return l
		}
	}
	return v.log()
}

// ReadBlock is as a Log's.
func (v *View) ReadBlock(number uint64) (stream.Block, error) {
	return v.logOf(number).readToEnding(number)
}

// Lacks is as a Log's.
func (v *View) Lacks(number uint64) (next stream.Header, lacks bool) {
	return v.logOf(number).Lacks(number)
}

// CheckpointHeaders returns those of the good checkpoints, oldest first.
func (v *View) CheckpointHeaders() []stream.Header { return v.checkpoints }

// Checkpoints returns the numbers of the same.
func (v *View) Checkpoints() (blocks []uint64) {
	for _, c := range v.checkpoints {
		blocks = append(blocks, c.Number)
	}
	return blocks
}

// ReadCheckpoint is as a Log's.
func (v *View) ReadCheckpoint(block uint64) (record.Rebase, error) {
	return v.log().ReadCheckpoint(block)
}

// ReadChunk is as a Log's.
func (v *View) ReadChunk(s stream.Snapshot, place int) ([]byte, error) {
	return v.log().ReadChunk(s, place)
}

// GoodSnapshots returns those that count, and can be read.
func (v *View) GoodSnapshots() (good []stream.Snapshot) {
	for _, s := range v.report.Snapshots {
		if v.report.BadSnapshot == nil || v.log().CheckSnapshot(s.Snapshot, func() error { return nil }) == nil {
			good = append(good, s.Snapshot)
		}
	}
	return good
}

// Release lets a trim free the segments before a block's. It then reports whether the
// View still keeps more of the disk from being freed than is free.
func (v *View) Release(block uint64) (crowds bool, _ error) {
	l := v.log()
	segments := l.currentSegments()
	for i := 1; i < len(segments) && segments[i].firstBlock <= block; i++ {
		l.readers.forget(segments[i-1])
		v.pinned.release(segments[i-1].name())
	}
	held, err := v.pinned.heldBytes(l.dir)
	if err != nil {
		return false, err
	}
	free, err := l.fs.Free(l.dir)
	return held > free, err
}

// Close closes the files.
func (v *View) Close() {
	for _, l := range v.logs {
		l.readers.close()
	}
	v.pinned.close()
}
