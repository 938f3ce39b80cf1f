package store

// A snapshot's bytes lie in a file of their own, each chunk with a checksum. They
// count only once the commit file names them. That file also names the log, so a
// snapshot never passes into another history but by Restore.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

const (
	commitName     = "snapshot"
	snapshotSuffix = ".snapshot"
	// storedChunkBytes is a whole chunk and its checksum.
	storedChunkBytes = stream.ChunkBytes + 4
	// chunksPerSync keeps a snapshot's unwritten pages few, or the log's syncs would wait behind them.
	chunksPerSync = 16
)

// ErrNoRoom is the cause of a refusal to fill the disk with a snapshot.
var ErrNoRoom = errors.New("too little disk is left for the snapshot")

func snapshotName(s stream.Snapshot) string {
	return fmt.Sprintf("%d-%x%s", s.Index, s.Hash, snapshotSuffix)
}

func chunkSum(place int, data []byte) uint32 { return checksum(codec.AppendUint(nil, place), data) }

// Commit names a snapshot and the history that it is of. The log cannot be asked for
// that: it may be trimmed past the snapshot, or cut back by damage.
type Commit struct {
	stream.Snapshot
	// Branch is that of the snapshot's last command, or one that begins right after it.
	Branch stream.Branch
}

// BranchNumber returns the number of the branch of the snapshot's last command.
func (c Commit) BranchNumber() uint64 { return c.Branch.Before(c.Index + 1) }

// Append appends the encoding of c: snapshot | branch.
func (c Commit) Append(b []byte) []byte { return c.Branch.Append(c.Snapshot.Append(b)) }

// ReadCommit reads what Commit.Append wrote.
func ReadCommit(r *codec.Reader) Commit { return Commit{stream.ReadSnapshot(r), stream.ReadBranch(r)} }

// Snapshot returns the committed snapshot, if there is one.
func (l *Log) Snapshot() Commit {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.snapshot
}

// WriteSnapshot makes all of r durable as the state at an index, unless accept
// refuses it. It spares reserve bytes of the disk, or half of what is free if that
// is less to begin with. The next Begin removes a snapshot that was not committed.
func (l *Log) WriteSnapshot(index uint64, r io.Reader, reserve int64, accept func(stream.Snapshot) error) (stream.Snapshot, error) {
	free, err := l.fs.Free(l.dir)
	if err != nil {
		return stream.Snapshot{}, err
	}
	if free <= reserve {
		reserve = free / 2
	}
	temporary := l.path(fmt.Sprintf("%x%s%s", randomID(), snapshotSuffix, temporarySuffix))
	file, err := l.fs.Create(temporary)
	if err != nil {
		return stream.Snapshot{}, err
	}
	s, err := l.writeChunks(file, r, reserve)
	if s.Index, err = index, errors.Join(err, file.Close()); err == nil {
		err = accept(s)
	}
	if err == nil {
		err = l.fs.Rename(temporary, l.path(snapshotName(s)))
	}
	if err != nil {
		return stream.Snapshot{}, errors.Join(err, l.fs.Remove(temporary))
	}
	return s, l.fs.SyncDir(l.dir)
}

func (f folder) writeChunks(file vfs.File, r io.Reader, reserve int64) (s stream.Snapshot, err error) {
	hash, buffer := sha256.New(), make([]byte, stream.ChunkBytes)
	for place := 0; s.Size == int64(place)*stream.ChunkBytes; place++ {
		chunk, err := fill(r, buffer)
		if err != nil {
			return s, err
		}
		if len(chunk) == 0 && place > 0 {
			break
		}
		if free, err := f.fs.Free(f.dir); err != nil || free-int64(len(chunk)) < reserve {
			return s, errors.Join(ErrNoRoom, err)
		}
		hash.Write(chunk)
		s.Size += int64(len(chunk))
		err = file.WriteAt(int64(place)*storedChunkBytes, chunk, le.AppendUint32(nil, chunkSum(place, chunk)))
		if err == nil && (place+1)%chunksPerSync == 0 {
			err = file.Sync()
		}
		if err != nil {
			return s, err
		}
	}
	hash.Sum(s.Hash[:0])
	return s, file.Sync()
}

// fill reads until the buffer is full or r ends. Unlike with io.ReadFull, an
// io.ErrUnexpectedEOF is r's own, and so a failure.
func fill(r io.Reader, buffer []byte) ([]byte, error) {
	for n := 0; n < len(buffer); {
		more, err := r.Read(buffer[n:])
		if n += more; err == io.EOF { // a wrapped EOF is a failure, such as a lost connection
			return buffer[:n], nil
		} else if err != nil {
			return nil, err
		}
	}
	return buffer, nil
}

// ReadChunk returns a chunk of a snapshot that was written. Its error matches
// ErrDamaged if the disk has lost it.
func (f folder) ReadChunk(s stream.Snapshot, place int) ([]byte, error) {
	size := s.ChunkSize(place)
	data := make([]byte, size+4)
	file, err := f.fs.Open(f.path(snapshotName(s)))
	if err == nil {
		_, err = file.ReadAt(data, int64(place)*storedChunkBytes)
		err = errors.Join(err, file.Close())
	}
	if err == nil && le.Uint32(data[size:]) != chunkSum(place, data[:size]) {
		err = errChecksum
	}
	if isDamage(err) {
		err = fmt.Errorf("chunk %d of the snapshot at index %d is %w: %s", place, s.Index, ErrDamaged, err.Error())
	}
	return data[:size], err
}

// CheckSnapshot reads a snapshot from the disk itself, and compares it with its
// hash. After each chunk it calls rest, whose error ends it.
func (f folder) CheckSnapshot(s stream.Snapshot, rest func() error) error {
	f.evict(snapshotName(s))
	hash := sha256.New()
	for place := range s.Chunks() {
		chunk, err := f.ReadChunk(s, place)
		if err == nil {
			err = rest()
		}
		if err != nil {
			return err
		}
		hash.Write(chunk)
	}
	if [sha256.Size]byte(hash.Sum(nil)) != s.Hash {
		return fmt.Errorf("the snapshot at index %d is %w: it fails its hash", s.Index, ErrDamaged)
	}
	return nil
}

// RemoveSnapshot frees a snapshot that is not the committed one.
func (l *Log) RemoveSnapshot(s stream.Snapshot) error { return l.fs.Remove(l.path(snapshotName(s))) }

// CommitSnapshot durably makes a snapshot that was written the log's, unless that has a newer one.
func (l *Log) CommitSnapshot(s Commit) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if !s.Newer(l.Snapshot().Snapshot) {
		return nil
	}
	if err := l.writeCommit(l.currentMeta().logID, s); err != nil {
		return l.explain(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.snapshot = s
	return nil
}

// writeCommit writes two equal halves, as in the meta file: log id | commit | padding | checksum.
func (f folder) writeCommit(logID uint64, s Commit) error {
	if s.Index == 0 {
		return nil
	}
	b := s.Append(codec.AppendFixed(nil, logID))
	half := sealed(append(b, make([]byte, metaSectorBytes-len(b)-4)...))
	return f.writeFile(commitName, half, half)
}

// readCommit returns the snapshot that is committed to a log, if any.
func (f folder) readCommit(logID uint64) (Commit, error) {
	data, err := f.readTwice(commitName)
	if errors.Is(err, fs.ErrNotExist) {
		return Commit{}, nil
	} else if err != nil {
		return Commit{}, err
	}
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		r := unseal(half)
		if owner, s := r.Fixed(), ReadCommit(r); r.Err() == nil && owner == logID {
			return s, nil
		} else if r.Err() == nil {
			return Commit{}, nil
		}
	}
	return Commit{}, fmt.Errorf("the file %s is %w", commitName, ErrDamaged)
}

// loadCommit takes a commit file that is damaged for none: other cores tell of the snapshot again.
func (l *Log) loadCommit() (err error) {
	if l.snapshot, err = l.readCommit(l.meta.logID); errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// removeOtherSnapshots removes all but the committed one.
func (l *Log) removeOtherSnapshots() error {
	entries, err := l.fs.List(l.dir)
	for _, e := range entries {
		ours := strings.HasSuffix(strings.TrimSuffix(e.Name, temporarySuffix), snapshotSuffix)
		if ours && e.Name != snapshotName(l.snapshot.Snapshot) {
			err = errors.Join(err, l.fs.Remove(l.path(e.Name)))
		}
	}
	return err
}

// verifySnapshot says what is wrong with the committed snapshot of a log that was loaded.
func (l *Log) verifySnapshot() error {
	switch s := l.snapshot.Snapshot; {
	case s.Index == 0:
		return nil
	case s.Index >= l.last.NextIndex():
		return fmt.Errorf("the log is %w: it ends before its snapshot, at index %d", ErrDamaged, s.Index)
	default:
		return l.CheckSnapshot(s, func() error { return nil })
	}
}

// copyWithSnapshot copies a snapshot and then the log, which so reaches it. If a newer one
// let the log be trimmed meanwhile, it goes on to that, or readers would meet a gap.
func (l *Log) copyWithSnapshot(from folder) error {
	if err := l.checkEmpty(); err != nil {
		return err
	}
	m, err := from.readMeta()
	for copied := false; err == nil; copied = true {
		var s Commit
		if s, err = from.readCommit(m.logID); err != nil {
			break
		}
		if copied && (s == l.snapshot || l.meta.oldest.FirstIndex <= l.snapshot.Index+1) {
			return l.removeOtherSnapshots()
		}
		if l.snapshot = s; s.Index > 0 {
			err = l.copyFile(from, snapshotName(s.Snapshot))
		}
		if err == nil {
			err = l.copyFrom(from)
		}
	}
	return err
}
