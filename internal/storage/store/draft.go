package store

// A restore writes a new log, block by block. Its meta file comes last, so no core starts from one that is unfinished.

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/stream/compress"
)

var errOwnDisk = fmt.Errorf("the new log is %w by the disk that it was written to; use another", ErrDamaged)

// ErrOtherRelease is for a log that another release has drafted.
var ErrOtherRelease = errors.New("another release has formatted or restored this folder, and no history has begun in it; " +
	"empty it, and do that again with this release")

// Draft is a log that a restore is writing.
type Draft struct {
	log *Log
	// found are the files that the folder had before.
	found map[string]bool
	// holes are those that the restore has left.
	holes record.Holes
	// replayBytes is the size of the blocks after the newest checkpoint.
	replayBytes int64
	compressor  compress.Compressor
	finished    bool
}

// NewDraft locks a folder that holds no log. Zero limits stand for the default ones.
func NewDraft(fs vfs.FS, dir string, id Identity, limits sequencer.Limits) (*Draft, error) {
	l, err := lockLog(fs, dir, true)
	if err != nil {
		return nil, err
	}
	entries, err := fs.List(dir)
	if err := cmp.Or(err, l.checkEmpty()); err != nil {
		return nil, l.finish(err)
	}
	d := &Draft{log: l, found: map[string]bool{}}
	for _, e := range entries {
		d.found[e.Name] = true
		if _, harmless := parseSnapshot(e.Name); isOwn(e.Name) && !harmless && e.Name != commitName {
			return nil, l.finish(fmt.Errorf("%w, or its file %s; move that away", ErrNotEmpty, e.Name))
		}
	}
	l.meta = newMeta(id).drafted(id, stream.Epoch{}, stream.Header{})
	l.w.voter.Whole, l.ending.limits = true, cmp.Or(limits, sequencer.DefaultLimits)
	return d, nil
}

// Begin starts the log with a block. First and oldest are as a Log's. What was written before is set aside.
func (d *Draft) Begin(first, oldest stream.Header) error {
	l := d.log
	if len(l.segments) > 0 {
		if err := l.flush(); err != nil {
			return err
		}
		if err := l.keepAside(); err != nil {
			return err
		}
	}
	l.meta.firstSegment, l.meta.first, l.meta.oldest = l.nextSegment, first, oldest
	l.segments, d.holes, d.replayBytes = nil, nil, 0
	l.w.moveTo(preceding(first))
	return l.roll()
}

// preceding stands in for the block before one.
func preceding(h stream.Header) stream.Header {
	if h.Number == 1 {
		return stream.Header{}
	}
	return stream.Header{Number: h.Number - 1, FirstIndex: h.FirstIndex}
}

// Append adds a block, and keeps its body. Those that it skips are a hole.
func (d *Draft) Append(block stream.Block) error {
	l := d.log
	l.meta = l.meta.holding(block.Format) // So the file is not written yet.
	if block.Number > l.w.last.Number+1 {
		if err := d.rollAfter(preceding(block.Header)); err != nil {
			return err
		}
	}
	if err := l.makeRoom(); err != nil {
		return err
	}
	runs := compress.RunsOf(d.compressor.Append(nil, block.Body, compress.Tight))
	if err := l.add(record.Block{Header: block.Header, Body: block.Body, Runs: runs}); err != nil {
		return err
	}
	d.replayBytes += int64(len(block.Body))
	return d.checkpointIfDue()
}

// rollAfter begins a segment after a block, which the log may lack.
func (d *Draft) rollAfter(last stream.Header) error {
	l := d.log
	if err := l.flush(); err != nil {
		return err
	}
	if last.Number > l.w.last.Number {
		d.holes = d.holes.With(record.HoleBetween(following(l.w.last), following(last)))
		l.nextSegment++ // A start takes the gap for a missing segment, and so finds the hole.
	}
	l.w.last, l.w.kept = last, stream.Header{}
	return l.roll()
}

// checkpointIfDue makes one for each segment, as a core does. An archive's lie much further apart.
func (d *Draft) checkpointIfDue() error {
	l := d.log
	from := l.checkpoint.Header.Number
	_, holed := d.holes.In(from+1, l.w.last.Number)
	if d.replayBytes < l.segmentBytes || holed || from < l.meta.gone() {
		return nil
	}
	if err := l.flush(); err != nil {
		return err
	}
	seq, err := sequencer.Replay(l.ending.limits, l.state(false), l.ReadBlock)
	if err != nil {
		return err
	}
	return d.AddCheckpoint(record.Rebase{Header: seq.Last(), Table: seq.Table()})
}

// AddCheckpoint stores one, unless the log has a later one.
func (d *Draft) AddCheckpoint(c record.Rebase) error {
	d.replayBytes = 0
	return d.log.writeCheckpoint(c)
}

// AddSnapshot stores a snapshot's bytes.
func (d *Draft) AddSnapshot(s stream.Snapshot, content io.Reader) error {
	noReserve := func(int64) int64 { return 0 }
	_, err := d.log.WriteSnapshot(s.Index, content, noReserve, func(written stream.Snapshot) error {
		if written.Hash != s.Hash {
			return fmt.Errorf("the snapshot at index %d is %w: it fails its hash", s.Index, ErrDamaged)
		}
		return nil
	})
	if err == nil && d.log.CheckSnapshot(s, func() error { return nil }) != nil {
		return errors.New(errOwnDisk.Error()) // No other copy would help.
	}
	return err
}

// End has the log end with a block, and go on in an epoch that has no number yet. It then reads all back from the disk.
// lead is the ClientLead of the history that it goes on from.
func (d *Draft) End(last stream.Header, epoch stream.Epoch, lead stream.ClientID, legacy metadata.Snapshot) (Report, error) {
	l := d.log
	if err := d.rollAfter(last); err != nil {
		return Report{}, err
	}
	opener := following(last)
	// It takes a slot, because cores tell by slots whether they lack a block.
	opener.LastSlot, opener.Time, opener.Branch = last.LastSlot+1, last.Time, last.Branch
	opener.Lease, opener.Format, opener.Restores = last.Lease, max(last.Format, stream.Format5), last.Restores+1
	l.meta = l.meta.holding(last.Format)
	opener.LastClient = stream.ClientID(epoch.Parent) + lead + last.Format.RestoreClientGap()
	l.meta.bootstrap.Epoch, l.meta.bootstrap.Opener, l.legacy = epoch, opener, legacy

	written := newLog(l.fs, l.dir)
	defer written.readers.close()
	written.meta, written.legacy = l.meta, legacy
	r, err := written.verify()
	intact := r.Lost == nil && r.BadCheckpoint == nil && r.End == last && r.DamagedBlocks == d.holes.Blocks()
	if err == nil && !intact {
		err = errOwnDisk
	}
	return r, err
}

// Finish lets a core start from the log.
func (d *Draft) Finish() error {
	l := d.log
	if err := l.writeCommit(l.meta.logID, l.legacy); err != nil {
		return err
	}
	err := l.writeMeta(l.meta)
	d.finished = err == nil
	return err
}

// Close releases the folder. Unless the log is finished, it removes that, so that the folder can take another.
func (d *Draft) Close() error {
	l := d.log
	entries, err := l.fs.List(l.dir)
	for _, e := range entries {
		if !d.finished && isOwn(e.Name) && !d.found[e.Name] {
			err = errors.Join(err, l.remove(e.Name))
		}
	}
	return l.finish(err)
}

// shortDraft returns why a restored log cannot be whole, if it ends before the restore did.
func (l *Log) shortDraft() error {
	bootstrap := l.meta.bootstrap
	if bootstrap.Stage == record.Founded || l.last.Number+1 >= bootstrap.Opener.Number {
		return nil
	}
	return fmt.Errorf("the log was restored up to block %d, and ends at %d", bootstrap.Opener.Number-1, l.last.Number)
}

// CheckDraft refuses a draft of another release, which may have made another log of the same sources.
func (l *Log) CheckDraft() error {
	if m := l.currentMeta(); m.bootstrap.Stage == record.Drafted && m.draftedBy != stream.Latest {
		return ErrOtherRelease
	}
	return nil
}
