// Package store is a core's log: its votes, and the blocks that were decided.
// It starts no goroutine. docs/formats.md draws the files.
//
// The log is a row of segments, each a row of frames. A frame is one write and
// one sync, and the next is written only after that sync. A segment opens with
// all that is still in force, and is never written again once its writer has
// ended. So a restart needs only the last segment, and trimming removes files.
//
//	First          Oldest           newest checkpoint         Last
//	| for refills  | ... | hole | ... | replayed by a start      |
//
// Why no block is lost that the disk or a peer still has:
//   - Each block from First to Last is in a segment or a fill, or in a hole, which the core tells its peers.
//     Damage costs only the blocks that it touches: salvage.go finds those around it.
//   - A checkpoint is stored only after a quorum has stored its block. So a start reads no block before the newest
//     one: a peer can fill a hole there. At a hole after it the start rewinds, and keeps the later blocks.
//   - No file is changed once it is complete. Blocks go only in a trim, or for a block of another history.
//   - No trim takes a block after the newest checkpoint.
//   - No file is removed or written over because a read of it has failed: see faults.go.
//
// Why no vote is forgotten unnoticed:
//   - Append returns only after the mark has the frame's end. If the mark is
//     there and the log reaches it, whatever is unreadable beyond it was never
//     reported as stored. Only then is the core told that it can be sure.
//   - Without the mark, an unreadable frame that another frame follows was once
//     synced, so it is damage, and the log is no longer whole.
//   - An unreadable last frame without the mark may be either. The core is not
//     sure then, and at worst this is one of the old disks that recovery allows for.
//   - What a failed sync covered reads well for a while, and no later sync writes it.
//     A process may die before it learns of the failure. So every start writes again
//     all that may be so: the last frame, and the names that were being given.
//
// The reasons are in journal/decisions: 0020, 0021 and 1010.
package store

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// BackupNote is the file by which a backup's folder is known, since format 5.
const BackupNote = "backup-note"

// DefaultSegmentBytes is about the size of a segment.
const DefaultSegmentBytes = 128 << 20

var (
	// ErrTrimmed is the cause of a failure to read what was trimmed.
	ErrTrimmed = errors.New("trimmed")
	// ErrDamaged is the cause of a failure to read what the disk has spoiled.
	ErrDamaged = errors.New("damaged")
	// ErrNotYet is the cause of a failure to read past the end of the log.
	ErrNotYet = errors.New("not in the log yet")
	// ErrInUse is the cause of a failure to open a folder that is locked.
	ErrInUse = errors.New("in use by another process")
	// ErrVersion is the cause of a failure to open a folder of another format.
	ErrVersion = errors.New("unknown format version")
	// ErrIdentity is the cause of a failure to open another core's folder.
	ErrIdentity = errors.New("not this core's")
	// ErrNoLog is the cause of a failure to find a log in a folder.
	ErrNoLog = errors.New("holds no log")
	// ErrNotEmpty is the cause of a refusal to write over a log.
	ErrNotEmpty = errors.New("already holds a log")
	// ErrBackup is the cause of a refusal to run a core from a backup's folder.
	ErrBackup = errors.New("holds a backup, from which no core may run: to replace this core, empty the folder; " +
		"to take the whole cluster back, move the backup elsewhere and use 'tidewater restore' on every core")
	// ErrUnfounded is the cause of a refusal to restore a log that has no epoch.
	ErrUnfounded = errors.New("its core has not yet joined the others since it was formatted, restored or emptied")

	// ErrUnread is the cause of a refusal to start without what the disk has failed to give.
	ErrUnread = errors.New("reads have failed")

	errClosed = errors.New("the log is closed")
)

// DamageError names a block that cannot be read, and the hole around it. It matches ErrDamaged.
type DamageError struct {
	Block uint64
	Hole  record.Hole
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("block %d is damaged: %v", e.Block, e.Cause)
}

// Is makes the error match ErrDamaged.
func (*DamageError) Is(target error) bool { return target == ErrDamaged }

// Identity says whose log a folder holds.
type Identity struct {
	Cluster string
	Core    record.Core
	// Cores is how many founded the cluster.
	Cores int
}

func (id Identity) String() string {
	if int(id.Core) >= id.Cores {
		return fmt.Sprintf("core %d in cluster %q", id.Core+1, id.Cluster)
	}
	return fmt.Sprintf("core %d of %d in cluster %q", id.Core+1, id.Cores, id.Cluster)
}

// Config says which log to open.
type Config struct {
	// FS is the operating system's if nil.
	FS  vfs.FS
	Dir string
	// MarkDir is DefaultMarkDir() if empty. It must not be restored with Dir.
	MarkDir  string
	Identity Identity
	// SegmentBytes is the default if zero. Tests make it small.
	SegmentBytes int64
}

func (c Config) fs() vfs.FS {
	if c.FS == nil {
		return vfs.OS{}
	}
	return c.FS
}

// Log is an open log. Once it has begun, its methods are safe for any goroutine.
type Log struct {
	folder
	lock         io.Closer
	names        *strictFS     // The folder's file system.
	faults       *faultCounter // Lies under that.
	segmentBytes int64
	damage       error
	unread       error             // From Load to Begin: see Unread.
	doubt        error             // Says why the end may be torn or damaged. A core asks its peers, and offline work the operator.
	ending       ending            // Only for offline work.
	shelved      []stream.Snapshot // The snapshots' files at Begin.
	salvaged     []stream.Block    // From Load to Begin: see noteUnproven.
	begin        func() error      // Set by Load.

	// appendMu guards the fields below, and comes before metaMu.
	appendMu    sync.Mutex
	w           writer
	failed      error
	nextSegment uint64

	// metaMu is held while the meta file, a fill or a checkpoint is written and while files
	// are removed. It comes before mu, which is never held across I/O. It guards the fields below.
	metaMu     sync.Mutex
	checkpoint record.Rebase // The newest.
	// passedOver are later ones, which the start could not read. They are listed again once a newer one is written.
	passedOver []checkpointFile
	// modified has the segments' times, as they were when listedAt was the last.
	modified map[uint64]time.Time
	listedAt uint64
	// seenAt is when Retain first saw the segment seen, or last saw it without commands.
	seen   uint64
	seenAt time.Time

	mu        sync.Mutex // Guards the fields below.
	meta      meta
	legacy    metadata.Snapshot // See legacy.go.
	segments  []segment         // By rising number. The last is being written.
	index     []span            // Of the last segment. It only grows.
	aside     asideLogs         // As of the last sweep.
	last      stream.Header     // Of the last block that is synced.
	end       stream.Header     // Of the last that is kept: see rewind.go.
	holeDoubt holeDoubt
	resent    map[uint64]int64 // By segment: see resent.go.
	parked    []parkedFile
	// These are replaced and never changed. The checkpoints are by rising block.
	fills       []segment
	checkpoints []checkpointFile
	holes       record.Holes

	roomShare atomic.Int64 // The most that a segment takes on this disk, or 0: see SetRoom.

	cutShort atomic.Uint64 // The last segment that was found so before a write, until CheckFiles has seen it.
	mark     mark
	reached  reachedFile
	readers  readerCache
}

// folder is a data folder on a file system.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return filepath.Join(f.dir, name) }

// explain names the folder in an error.
func (f folder) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("data folder %s: %w", f.dir, err)
}

// hold locks the folder.
func (f folder) hold() (io.Closer, error) {
	lock, err := f.fs.Lock(f.dir)
	if errors.Is(err, vfs.ErrLocked) {
		err = ErrInUse
	}
	return lock, err
}

// Damage says what Open found lost, because of which the log was no longer
// whole. It is nil if Open found nothing but a torn tail.
func (l *Log) Damage() error { return l.damage }

// Last returns the header of the last block, or of the Rebase that none follows.
func (l *Log) Last() stream.Header {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Oldest returns the Number and FirstIndex of the first block that readers may
// have, which need not exist yet.
func (l *Log) Oldest() stream.Header { return l.currentMeta().oldest }

// First is like Oldest, for the first block that the log keeps. As a rule it follows the checkpoint before Oldest.
func (l *Log) First() stream.Header { return l.currentMeta().first }

// Epoch returns the epoch, which is zero until it is founded.
func (l *Log) Epoch() stream.Epoch { return l.currentMeta().epoch() }

// Bootstrap says which history the log holds, and how far its founding has come.
func (l *Log) Bootstrap() record.Bootstrap { return l.currentMeta().bootstrap }

// SetBootstrap durably replaces the bootstrap record.
func (l *Log) SetBootstrap(bootstrap record.Bootstrap) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if bootstrap.Stage >= record.Pledged {
		if err := l.mark.removeSpared(); err != nil {
			return err
		}
	}
	m := l.currentMeta()
	m.bootstrap = bootstrap
	return l.explain(l.setMeta(m))
}

func (l *Log) currentMeta() meta {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meta
}

// Space returns the bytes that the log takes, and those left on its disk.
func (l *Log) Space() (used, free int64, err error) {
	free, err = l.fs.Free(l.dir)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		used += s.bytes
	}
	for _, fill := range l.fills {
		used += fill.bytes
	}
	for _, p := range l.parked {
		used += p.bytes
	}
	for _, c := range l.checkpoints {
		used += c.bytes
	}
	return used, free, l.explain(err)
}

// Close releases the folder. The mark stays, so the next Open can be sure.
func (l *Log) Close() error {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	if errors.Is(l.failed, errClosed) {
		return nil
	}
	l.failed = errClosed
	l.readers.close()
	return errors.Join(l.w.close(), l.mark.close(), l.reached.close(), l.lock.Close())
}
