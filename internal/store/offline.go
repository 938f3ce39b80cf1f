package store

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/sequencer"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

// maxReportedBlocks bounds Report.Damaged.
const maxReportedBlocks = 20

// Format drafts an empty log, in a folder that holds none. It is for the cores of
// a new cluster, which found its epoch when they have all met.
func Format(fs vfs.FS, dir string, id Identity) error { return FormatAfter(fs, dir, id, 0) }

// FormatAfter is Format for a cluster that may have had the epoch parent, with
// which the new one shares no command.
func FormatAfter(fs vfs.FS, dir string, id Identity, parent uint64) error {
	l, err := lockLog(fs, dir, true)
	if err != nil {
		return err
	}
	l.w.voter.Whole = true
	if err = l.found(newMeta(id).drafted(id, stream.Epoch{Parent: parent, FirstIndex: 1}, stream.Header{})); err == nil {
		err = l.roll()
	}
	return l.finish(err)
}

// Report is what Verify found.
type Report struct {
	Identity     Identity
	Charter      record.Charter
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
	// Snapshots are those that count, and BadSnapshot says why one cannot be used.
	Snapshots   []facts.Snapshot
	BadSnapshot error
	// Stranded are the newest snapshots whose next commands were trimmed, perhaps on purpose.
	Stranded []facts.Snapshot
	// TrimPoint is the cluster's, if its logs began apart, and else 0. It may lie on either side of Oldest.
	TrimPoint uint64
	// Leftover says that the log has commands from before that, which nobody has given up.
	Leftover bool
	// HalfMeta is true if one of the two copies in the meta file is damaged.
	HalfMeta bool
	// BadCheckpoint names one of which either copy is.
	BadCheckpoint error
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
	case r.BadSnapshot != nil:
		return r.BadSnapshot
	case r.HalfMeta:
		return fmt.Errorf("one of the two copies in the file %s is %w", metaName, ErrDamaged)
	}
	return r.BadCheckpoint
}

func (r *Report) describe(m meta) {
	r.Identity, r.Charter, r.Version = m.identity, m.charter, m.version
	r.Backup, r.Bounded, r.Current = m.backup, m.isBounded(), m.backup && m.content.current
}

// Verify reads every block of a log that is not in use, and changes nothing.
func Verify(fs vfs.FS, dir string) (Report, error) {
	l, err := lockLog(fs, dir, false)
	if err != nil {
		return Report{}, err
	}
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

func (l *Log) verify() (Report, error) {
	files, err := l.list()
	if err != nil {
		return Report{}, err
	}
	for _, s := range files.segments {
		l.evict(s.name())
	}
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
	return r, l.verifyBlocks(&r)
}

func (l *Log) verifyBlocks(r *Report) error {
	var buffer []byte
	for n := l.meta.first.Number; n <= l.last.Number; n++ {
		_, _, err := l.read(n, &buffer)
		damage, damaged := errors.AsType[*DamageError](err)
		if err != nil && !damaged {
			return err
		}
		if damaged && len(r.Damaged) < maxReportedBlocks {
			r.Damaged = append(r.Damaged, damage)
		}
	}
	r.DamagedBlocks = l.holes.Blocks()
	for _, hole := range l.holes {
		r.Holes = append(r.Holes, hole.Indexes)
	}
	for _, c := range l.checkpoints {
		if damaged, _ := l.halvesDiffer(c.name()); damaged {
			r.BadCheckpoint = fmt.Errorf("the file %s is %w, which costs no command by itself", c.name(), ErrDamaged)
		}
	}
	return nil
}

// Consent is asked about a log that is damaged, before it is backed up or restored as far as it is good.
// Its error ends the copy.
type Consent func(Report) error

// Refuse is the Consent that is never given.
func Refuse(r Report) error { return r.Err() }

// Backup copies the log in dir, which may be in use, to a folder that holds
// none, and verifies the copy. It has every block that the log had at the start.
// Open refuses the copy: a core that ran from it would reuse the later indexes.
func Backup(fs vfs.FS, dir, to string) (Report, error) {
	return BackupIf(fs, dir, to, Terms{Consent: Refuse, Check: func(Report) error { return nil }})
}

// Terms are those on which a log is copied.
type Terms struct {
	// Current says that its blocks were proven to have all that was acknowledged. Its accepts are then not needed.
	Current bool
	Consent Consent
	// Check has the last word on a backup.
	Check func(Report) error
	// Limits are those of the cores that wrote the log, if not the default ones.
	Limits sequencer.Limits
}

// BackupIf is Backup on some terms.
func BackupIf(fs vfs.FS, dir, to string, terms Terms) (Report, error) {
	return copyLog(fs, dir, to, terms, func(l *Log, r Report) error {
		if err := terms.Check(r); err != nil {
			return err
		}
		l.meta.backup = true
		l.meta.content = content{last: l.reach(), legacy: l.legacy.Index, current: terms.Current}
		return l.dropPastEnd()
	})
}

// Restore drafts a core's log from a backup, in a folder that holds none. Cores that
// were given equal backups found a new epoch when they have all met.
func Restore(fs vfs.FS, backup, dir string, id Identity) (Report, error) {
	return RestoreOf(fs, id.Cluster, backup, dir, id, Refuse)
}

// RestoreOf is Restore from a backup of a given cluster, which may be another, and of any size.
func RestoreOf(fs vfs.FS, cluster, backup, dir string, id Identity, consent Consent) (Report, error) {
	return RestoreIf(fs, cluster, backup, dir, id, Terms{Consent: consent})
}

// RestoreIf is RestoreOf on some terms.
func RestoreIf(fs vfs.FS, cluster, backup, dir string, id Identity, terms Terms) (Report, error) {
	from, err := folder{fs: fs, dir: backup}.readMeta()
	switch {
	case err != nil:
	case from.identity.Cluster != cluster:
		err = fmt.Errorf("%w: it belongs to cluster %q, not %q", ErrIdentity, from.identity.Cluster, cluster)
	case from.charter.Stage != record.Founded:
		err = ErrUnfounded
	}
	if err != nil {
		return Report{}, fmt.Errorf("backup %s: %w", backup, err)
	}
	return copyLog(fs, backup, dir, terms, func(l *Log, r Report) error {
		opener := following(r.End)
		// It takes a slot, because cores tell by slots whether they lack a block.
		opener.LastSlot, opener.Time, opener.Branch = r.End.LastSlot+1, r.End.Time, r.End.Branch
		opener.Lease, opener.Format, opener.Restores = r.End.Lease, stream.Format5, r.End.Restores+1
		opener.LastClient = r.End.LastClient + stream.RestoreClientGap
		l.meta = l.meta.drafted(id, r.Charter.Epoch.Restored(l.ending.stored.NextIndex()), opener)
		// A trim may have passed the end, or overtaken a backup of version 2. It must not take the new commands.
		if l.meta.oldest.Number > l.ending.stored.Number {
			l.meta.oldest = following(l.ending.stored)
		}
		return l.storeEnding()
	})
}

// copyLog copies a log, verifies the copy and lets adapt change it. The meta
// file comes last, so no core starts from a copy that is not finished.
func copyLog(fs vfs.FS, dir, to string, terms Terms, adapt func(*Log, Report) error) (Report, error) {
	from := folder{fs: fs, dir: dir}
	if _, err := from.readMeta(); err != nil {
		return Report{}, from.explain(err)
	}
	l, err := lockLog(fs, to, true)
	if err != nil {
		return Report{}, err
	}
	if err := l.beginCopy(); err != nil {
		return Report{}, l.finish(err)
	}
	l.ending.limits = terms.Limits
	r, err := l.copyVerified(from, terms)
	if err == nil {
		err = l.convert()
	}
	if err == nil {
		err = adapt(l, r)
	}
	if err != nil {
		err = errors.Join(err, l.removeCopy(), l.Close())
		return r, fmt.Errorf("copy %s to %s: %w", dir, to, err)
	}
	err = l.writeCommit(l.meta.logID, l.legacy)
	if err == nil {
		err = l.writeMeta(l.meta)
	}
	r.Identity, r.Charter = l.meta.identity, l.meta.charter
	if err == nil && l.meta.backup {
		l.meta.version = formatVersion
		r.describe(l.meta)
	}
	return r, l.finish(err)
}

// beginCopy checks that the folder can take a copy, and notes the snapshots that it has already.
func (l *Log) beginCopy() error {
	if err := l.checkEmpty(); err != nil {
		return err
	}
	if files, err := l.list(); err != nil || len(files.patches) > 0 { // They would pass for the copy's.
		return cmp.Or(err, fmt.Errorf("%w, or its %s files; move those away", ErrNotEmpty, patchSuffix))
	}
	l.copied = map[string]copied{}
	return l.findSnapshots()
}

func (l *Log) copyVerified(from folder, terms Terms) (Report, error) {
	if err := l.copyWithSnapshots(from, l.shelved, terms.Current); err != nil {
		return Report{}, err
	}
	r, err := l.verify()
	if err != nil || !errors.Is(r.Err(), ErrDamaged) {
		return r, cmp.Or(err, r.Err())
	}
	plain := newLog(l.names, l.dir) // without a formerFS
	plain.copied = l.copied
	if err := plain.checkCopied(); err != nil {
		return Report{}, err
	}
	return r, terms.Consent(r)
}
