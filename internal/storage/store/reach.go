package store

// A log whose last segment is gone, or was cut between two frames, looks whole. The mark would tell, but that stays
// with the machine, and a reboot removes it. So a core also notes in its folder how far its log has come.
//
// The note is written before Append returns, and synced only now and then. So it is exact during the same boot, and
// after a stop. Otherwise nothing proves where the log ended, and a backup or a restore asks. A core that
// starts on such a log, or on a short one, keeps that doubt until its peers have made it sure.

import (
	"errors"
	"fmt"
	"hash/fnv"
	"sync"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
)

// reachedName holds: log id 8 | the last index 8 | position 24 | boot 8 | doubted 1 | checksum 4.
const reachedName = "reached"

var (
	errShort    = errors.New("the log ends before its core's last write: a segment is missing or cut short, or was copied too early")
	errUnnoted  = errors.New("the file " + reachedName + " is missing or cannot be read, so nothing proves where its core's log ended")
	errOutgrown = errors.New("the log has grown since the file " + reachedName + " was written, so nothing proves where it ended")
	errUnproven = errors.New("its core has crashed, and has not recovered since, so nothing proves that the disk has kept its last second")
)

// reachNote is what the file says. The zero one says nothing.
type reachNote struct {
	// index only rises.
	logID, index uint64
	at           position
	// boot is a hash of the boot id while the core runs, and 0 once it has stopped.
	boot    uint64
	doubted bool
}

func (n reachNote) encode() []byte {
	b := n.at.append(codec.AppendFixed(codec.AppendFixed(nil, n.logID), n.index))
	return sealed(codec.AppendBool(codec.AppendFixed(b, n.boot), n.doubted))
}

// reachedFile is that file, once this run has written it.
type reachedFile struct {
	syncing sync.Mutex // Held by all but advance. It comes before mu.
	mu      sync.Mutex // Guards the fields below. It is held across no sync.
	file    vfs.File
	note    reachNote
}

// advance takes the end of what is synced, and whether the core is sure.
func (r *reachedFile) advance(at position, recovered bool) error {
	return r.change(func(n *reachNote) { n.at, n.doubted = at, n.doubted && !recovered })
}

func (r *reachedFile) change(step func(*reachNote)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if step(&r.note); r.file == nil {
		return nil
	}
	return r.file.WriteAt(0, r.note.encode())
}

func (r *reachedFile) close() error {
	r.syncing.Lock()
	defer r.syncing.Unlock()
	if r.file == nil {
		return nil
	}
	return errors.Join(r.change(func(n *reachNote) { n.boot = 0 }), r.file.Sync(), closeFile(&r.file))
}

// NoteReach makes the note durable, if the log's last index has risen. No Append waits for it.
// The first call must come before the core votes, and has every Append write the note.
func (l *Log) NoteReach() error { return l.endIfFaulty(l.noteReach()) }

func (l *Log) noteReach() error {
	r, index := &l.reached, l.Last().NextIndex()-1
	r.syncing.Lock()
	defer r.syncing.Unlock()
	var was reachNote
	err := r.change(func(n *reachNote) { was, n.index = *n, max(n.index, index) })
	switch {
	case err != nil:
		return err
	case r.file == nil:
		file, err := l.publish(reachedName, func(file vfs.File) error { return file.WriteAt(0, was.encode()) })
		if err != nil {
			return err
		}
		if err := r.change(func(*reachNote) { r.file = file }); err != nil {
			return err
		}
	case index <= was.index:
		return nil
	}
	return r.file.Sync()
}

// loadReached takes over the note of the last run. The log's segments are loaded.
func (l *Log) loadReached() {
	last := l.readReached()
	l.reached.note = reachNote{logID: l.meta.logID, index: last.of(l.meta.logID), boot: l.boot(), doubted: l.doubtEnd(last) != nil}
}

// doubtEnd says why a note does not prove that a log which was loaded has all that its core has stored.
// A backup records its end by itself, and a draft has had no core.
func (l *Log) doubtEnd(n reachNote) error {
	end := l.w.synced
	switch short := l.shortOfCheckpoint(); {
	case l.meta.backup || l.meta.bootstrap.Stage != record.Founded:
		return short
	case n.logID == l.meta.logID && end.segment <= n.at.segment && !end.reaches(n.at):
		return errShort
	case short != nil:
		return short
	case n.logID != l.meta.logID:
		return errUnnoted
	case n.doubted || n.boot != 0 && n.boot != l.boot():
		return errUnproven
	case n.boot == 0 && end.segment > n.at.segment:
		return errOutgrown
	default:
		return nil
	}
}

// shortOfCheckpoint returns an error if a log that was loaded ends before its newest checkpoint. That proves no damage,
// since a crash in a rebase leaves the same. Either way the log lacks blocks that were decided.
func (l *Log) shortOfCheckpoint() error {
	_, later := splitCheckpoints(l.checkpoints, l.end.Number+1)
	if len(later) == 0 {
		return nil
	}
	return fmt.Errorf("the log ends at block %d, before its checkpoint %s: a segment is missing or cut short, or its core stopped while it caught up",
		l.end.Number, later[len(later)-1].name())
}

func (f folder) boot() uint64 {
	id, _ := f.fs.BootID() // No core runs where that fails.
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(id)) // It never fails.
	return hash.Sum64() | 1
}

// of returns an index that a log is known to have had.
func (n reachNote) of(logID uint64) uint64 {
	if n.logID != logID {
		return 0
	}
	return n.index
}

func (f folder) readReached() reachNote {
	data, err := vfs.ReadFile(f.fs, f.path(reachedName))
	r := unseal(data)
	note := reachNote{logID: r.Fixed(), index: r.Fixed()}
	if r.Len() > 0 {
		note.at, note.boot, note.doubted = readPosition(r), r.Fixed(), r.Bool()
	}
	if err != nil || r.Close() != nil {
		return reachNote{}
	}
	return note
}

// shortOfNote returns an error if a log that was loaded ends before its note.
func (l *Log) shortOfNote() error {
	had, has := l.ending.noted.of(l.meta.logID), l.last.NextIndex()-1
	if had <= has {
		return nil
	}
	return fmt.Errorf("its blocks had the commands up to %d, and now end at %d: a segment is missing or cut short", had, has)
}
