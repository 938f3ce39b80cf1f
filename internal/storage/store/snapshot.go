package store

// A snapshot's bytes lie in a file of their own, each chunk followed by a checksum of its place and bytes. They
// count only once the log's metadata names them.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

const (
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

// parseSnapshot returns the Index and the Hash in a snapshotName.
func parseSnapshot(name string) (s stream.Snapshot, ok bool) {
	if !strings.HasSuffix(name, snapshotSuffix) {
		return s, false
	}
	var hash []byte
	_, _ = fmt.Sscanf(name, "%d-%x", &s.Index, &hash) // Another name fails the comparison.
	copy(s.Hash[:], hash)
	return s, snapshotName(s) == name
}

// uploadName is that of a snapshot whose hash is not known yet, before temporarySuffix.
func uploadName(id uint64) string { return fmt.Sprintf("%x%s", id, snapshotSuffix) }

// isUpload takes a short number for none of randomID's.
func isUpload(name string) bool {
	id, err := strconv.ParseUint(strings.TrimSuffix(name, snapshotSuffix), 16, 64)
	return err == nil && id > math.MaxUint32 && uploadName(id) == name
}

func chunkSum(place int, data []byte) uint32 { return checksum(codec.AppendUint(nil, place), data) }

// WriteSnapshot makes all of r durable as the state at an index, unless accept
// refuses it. spare says how much of the disk to leave, given how much is free.
func (l *Log) WriteSnapshot(index uint64, r io.Reader, spare func(free int64) int64, accept func(stream.Snapshot) error) (stream.Snapshot, error) {
	free, err := l.fs.Free(l.dir)
	if err != nil {
		return stream.Snapshot{}, err
	}
	temporary := l.path(uploadName(randomID()|1<<63) + temporarySuffix)
	file, err := l.fs.Create(temporary)
	if err != nil {
		return stream.Snapshot{}, err
	}
	s, err := l.writeChunks(file, r, spare(free))
	if s.Index, err = index, errors.Join(err, file.Close()); err == nil {
		err = accept(s)
	}
	if err == nil {
		err = l.install(temporary, snapshotName(s))
	}
	if err != nil {
		return stream.Snapshot{}, errors.Join(err, ignoreMissing(l.fs.Remove(temporary)))
	}
	return s, nil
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
// ErrDamaged if the disk does not give it, and is also a fault, by vfs.IsFault, if that may pass.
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
		if !vfs.IsFault(err) { // A caller would take io.EOF for the snapshot's end.
			err = errors.New(err.Error())
		}
		err = fmt.Errorf("chunk %d of the snapshot at index %d is %w: %w", place, s.Index, ErrDamaged, err)
	}
	return data[:size], err
}

// CheckSnapshotSize returns an error that matches ErrDamaged if a snapshot's file is gone or short. It reads nothing.
func (f folder) CheckSnapshotSize(s stream.Snapshot) error {
	file, err := f.fs.Open(f.path(snapshotName(s)))
	if err == nil {
		var size int64
		if size, err = file.Size(); err == nil && size < s.Size+4*int64(s.Chunks()) {
			err = io.EOF
		}
		err = errors.Join(err, file.Close())
	}
	if isDamage(err) {
		err = fmt.Errorf("the snapshot at index %d is %w: its file was deleted or cut short", s.Index, ErrDamaged)
	}
	return err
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

// RemoveSnapshot frees a snapshot's bytes, if they were written.
func (l *Log) RemoveSnapshot(s stream.Snapshot) error {
	return ignoreMissing(l.fs.Remove(l.path(snapshotName(s))))
}

// FoundSnapshots returns the Index and the Hash of each snapshot whose bytes Begin found.
func (l *Log) FoundSnapshots() []stream.Snapshot { return l.shelved }

// findSnapshots lists the snapshots' files.
func (l *Log) findSnapshots() error {
	entries, err := l.fs.List(l.dir)
	l.shelved = nil
	for _, e := range entries {
		if s, ok := parseSnapshot(e.Name); ok {
			l.shelved = append(l.shelved, s)
		}
	}
	return err
}

// snapshots returns those that count in a log that was loaded, and its metadata.
func (l *Log) snapshots() ([]metadata.Snapshot, metadata.State, error) {
	state := l.state(false)
	state.Last = l.ending.last()
	metaTable, err := sequencer.ReadTable(state, l.readToEnding)
	all := metaTable.State.Snapshots()
	if l.legacy.Index > metaTable.State.Inherited {
		all = append(all, l.legacy)
	}
	return all, metaTable.State, err
}

// verifySnapshots reports on the snapshots and the trims of a log that was loaded, and returns what is wrong with the snapshots.
func (l *Log) verifySnapshots(r *Report) error {
	all, state, err := l.snapshots()
	r.Snapshots, r.Cores = all, state.Cores
	if state.LackedBefore > 0 {
		r.TrimPoint = state.TrimPoint()
	}
	r.Leftover = state.LackedBefore > max(state.DeletedBefore(), l.meta.oldest.FirstIndex)
	// A start makes a trim that the log has decided. Damage at its index is reported with the blocks.
	if oldest, err := l.OldestAfterTrim(state.DeletedBefore()); err == nil {
		r.Oldest = oldest
	}
	if want := l.meta.content.legacy; r.Bounded && l.legacy.Index != want {
		return fmt.Errorf("the backup is %w: it lacks the file %s, which names its snapshot at index %d", ErrDamaged, commitName, want)
	}
	for _, s := range all {
		if s.Index >= r.End.NextIndex() {
			return fmt.Errorf("the log is %w: it ends before its snapshot, at index %d", ErrDamaged, s.Index)
		}
		if s.Index+1 < r.Oldest.FirstIndex && s.Index >= state.Lines[s.Application].Newest().Index {
			// Format 2 did not record that an operator had trimmed past a snapshot.
			if s.Index+1 >= state.ReleasedBefore && s.Index > max(state.Inherited, l.legacy.Index) {
				return fmt.Errorf("the log is %w: it begins at index %d, and the newest snapshot in %s is at %d, so nothing stands for the commands between",
					ErrDamaged, r.Oldest.FirstIndex, metadata.LineName(s.Application), s.Index)
			}
			r.Stranded = append(r.Stranded, s)
		}
		if l.CheckSnapshotSize(s.Snapshot) != nil {
			err = errors.Join(err, MissingSnapshotError{s.Snapshot})
		} else {
			err = errors.Join(err, l.CheckSnapshot(s.Snapshot, func() error { return nil }))
		}
	}
	return err
}

// MissingSnapshotError says that a log lacks the bytes of a snapshot that counts. It matches ErrDamaged.
type MissingSnapshotError struct{ Snapshot stream.Snapshot }

func (e MissingSnapshotError) Error() string {
	return fmt.Sprintf("the log is %v: it lacks the snapshot at index %d", ErrDamaged, e.Snapshot.Index)
}

func (MissingSnapshotError) Unwrap() error { return ErrDamaged }
