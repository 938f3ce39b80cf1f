package store

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// maxReportedBlocks bounds Report.Damaged.
const maxReportedBlocks = 20

// Format drafts an empty log, in a folder that holds none. It is for the cores of
// a new cluster, with which the authority then founds its epoch.
func Format(fs vfs.FS, dir string, id Identity) error { return FormatAfter(fs, dir, id, 0) }

// FormatAfter is Format for a cluster that may have had the epoch parent, with
// which the new one shares no command.
func FormatAfter(fs vfs.FS, dir string, id Identity, parent uint64) error {
	return FormatIn(stream.Latest, fs, dir, id, parent)
}

// FormatIn is FormatAfter as done by a release whose latest format is the one given.
func FormatIn(format stream.Format, fs vfs.FS, dir string, id Identity, parent uint64) error {
	l, err := lockLog(fs, dir, true)
	if err != nil {
		return err
	}
	l.w.voter.Whole = true
	m := newMeta(id).holding(format).drafted(id, stream.Epoch{Parent: parent, FirstIndex: 1}, stream.Header{})
	if err = l.found(m); err == nil {
		err = l.roll()
	}
	return l.finish(err)
}

// Report is what Verify found.
type Report struct {
	Identity     Identity
	Bootstrap    record.Bootstrap
	Oldest, Last stream.Header
	// End is the block at which a restore ends. It is after Last if accepts order more, and before it if a
	// hole follows the last checkpoint.
	End   stream.Header
	Bytes int64
	// Whole is what the log says of itself, as in record.Voter.
	Whole bool
	// Version is that of the folder's format. A backup of version 1 looks like a core's folder.
	Version uint64
	// Backup is true for a backup, Bounded if that records its end and its snapshots, and
	// Current if it was proven to have all that was acknowledged before it began.
	Backup, Bounded, Current bool
	// Torn is true if the last write is incomplete, as after a power cut.
	Torn bool
	// Lost says why the end of the log, which a start needs, is not all there.
	Lost error
	// Doubt says why a backup or a restore may lack acknowledged commands, although nothing is known to be damaged.
	Doubt error
	// Cores is the list at End, or zero if it has never changed.
	Cores metadata.Cores
	// Snapshots are those that count, and BadSnapshot says why one cannot be used.
	Snapshots   []metadata.Snapshot
	BadSnapshot error
	// Stranded are the newest snapshots whose next commands were trimmed, perhaps on purpose.
	Stranded []metadata.Snapshot
	// Expired says which commands a restored log lacks at its start.
	Expired error
	// TrimPoint is the cluster's, if its logs began apart, and else 0. It may lie on either side of Oldest.
	TrimPoint uint64
	// Leftover says that the log has commands from before that, which nobody has given up.
	Leftover bool
	// HalfMeta is true if one of the two copies in the meta file is damaged.
	HalfMeta bool
	// BadCheckpoint names one of which either copy is.
	BadCheckpoint error
	// BadParked says why a slot that the core has parked cannot be read. Only Verify looks.
	BadParked error
	// DamagedBlocks counts the blocks that cannot be read, and Damaged has the first few.
	DamagedBlocks uint64
	Damaged       []*DamageError
	// Holes has the commands of each run of those blocks. A run may have none.
	Holes []stream.Indexes
}

// Err returns an error that matches ErrDamaged, unless all is well.
func (r Report) Err() error {
	switch {
	case r.Lost != nil:
		return fmt.Errorf("the end of the log is %w: %w", ErrDamaged, r.Lost)
	case r.DamagedBlocks > 0:
		return fmt.Errorf("%d blocks cannot be read; the first: %w", r.DamagedBlocks, r.Damaged[0])
	case r.BadParked != nil:
		return r.BadParked
	case r.BadSnapshot != nil:
		return r.BadSnapshot
	case r.Expired != nil:
		return r.Expired
	case r.HalfMeta:
		return fmt.Errorf("one of the two copies in the file %s is %w", metaName, ErrDamaged)
	}
	return r.BadCheckpoint
}

func (r *Report) describe(m meta) {
	r.Identity, r.Bootstrap, r.Version = m.identity, m.bootstrap, m.version
	r.Backup, r.Bounded, r.Current = m.backup, m.isBounded(), m.backup && m.content.current
}

// Verify reads every block of a log that is not in use, and changes nothing.
func Verify(fs vfs.FS, dir string) (Report, error) {
	l, err := lockLog(fs, dir, false)
	if err != nil {
		return Report{}, err
	}
	l.ending.noted = l.readReached()
	var report Report
	if l.meta, err = l.readMeta(); err == nil {
		var commitErr error
		l.legacy, commitErr = l.readCommit(l.meta.logID)
		report, err = l.verify()
		report.BadSnapshot = cmp.Or(commitErr, report.BadSnapshot)
	}
	if err == nil {
		report.HalfMeta, err = l.halvesDiffer(metaName)
	}
	return report, l.finish(err)
}

// verify is survey, with every block read from the disk itself.
func (l *Log) verify() (Report, error) {
	files, err := l.list()
	if err != nil {
		return Report{}, err
	}
	for _, s := range files.segments {
		l.evict(s.name())
	}
	r, err := l.survey()
	if err != nil {
		return r, err
	}
	var buffer []byte
	for n := l.meta.first.Number; n <= l.last.Number; n++ {
		if _, _, err := l.read(n, &buffer); err != nil && !errors.Is(err, ErrDamaged) {
			return r, err
		}
	}
	l.describeHoles(&r)
	r.Doubt, r.BadParked = errors.Join(l.doubtEnd(l.ending.noted), l.doubtGap()), l.verifyParked()
	for _, c := range l.checkpoints {
		if damaged, _ := l.halvesDiffer(c.name()); damaged {
			r.BadCheckpoint = fmt.Errorf("the file %s is %w, which costs no command by itself", c.name(), ErrDamaged)
		}
	}
	return r, nil
}

// survey loads a log from which no core is to run, and reports on its end and its snapshots.
func (l *Log) survey() (Report, error) {
	t, err := l.load()
	if err == nil && l.ending.stored.Number < l.meta.gone() {
		err = errNoCheckpoint
	}
	if err != nil {
		return Report{}, err
	}
	r := Report{
		Oldest: l.meta.oldest, Last: l.last, End: l.ending.last(), Whole: l.w.voter.Whole, Torn: t.torn, Lost: l.lostEnd(),
	}
	r.describe(l.meta)
	r.BadSnapshot = l.verifySnapshots(&r)
	if t.segment.number == 0 {
		r.Lost = cmp.Or(r.Lost, errors.New("there is no segment"))
	}
	for _, s := range l.segments {
		r.Bytes += s.bytes
	}
	return r, nil
}

// describeHoles adds those that reads have met.
func (l *Log) describeHoles(r *Report) {
	for _, hole := range l.Holes() {
		r.AddHole(hole, func(block uint64) error {
			_, _, err := l.readStored(block, new([]byte))
			if damage, ok := errors.AsType[*DamageError](err); ok {
				return damage.Cause
			}
			return errors.New("it could not be read")
		})
	}
}

// AddHole counts a hole's blocks as damaged, and asks why for the first few.
func (r *Report) AddHole(hole record.Hole, why func(block uint64) error) {
	r.Holes = append(r.Holes, hole.Indexes)
	r.DamagedBlocks += hole.Next - hole.First
	for n := hole.First; n < hole.Next && len(r.Damaged) < maxReportedBlocks; n++ {
		r.Damaged = append(r.Damaged, &DamageError{Block: n, Hole: hole, Cause: why(n)})
	}
}

// reach returns the last block of a log that was loaded, stored or not.
func (l *Log) reach() stream.Header {
	if len(l.ending.unfinished) > 0 {
		return l.ending.last()
	}
	return l.last
}

// lostEnd says why the end of a log that was loaded is not all there, if it is not.
func (l *Log) lostEnd() error {
	// Up to version 4, a backup recorded its last stored block.
	if end, has := l.meta.content.last, l.reach(); l.meta.isBounded() && has != end && l.last != end {
		return errors.Join(l.damage, fmt.Errorf(
			"the backup was made with the commands before %d, in %d blocks, and this copy of it has those before %d, in %d",
			end.NextIndex(), end.Number, has.NextIndex(), has.Number))
	}
	return cmp.Or(l.damage, l.doubt, l.shortDraft(), l.shortOfNote())
}

// isBounded reports whether the folder is a backup that records its end.
func (m meta) isBounded() bool { return m.backup && m.version >= 3 }
