package store

// A copy of a running core's log is of the moment at which it began, as long as it keeps ahead of the trims.

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"syscall"

	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

const copyChunkBytes = 4 << 20

// ErrOvertaken is the cause of a failure to copy a log that an operator has trimmed meanwhile.
var ErrOvertaken = errors.New("the log was trimmed while it was copied")

// ErrOutrun is the failure to copy a log whose retention deletes faster than that.
var ErrOutrun = errors.New("the core's retention deletes its log faster than it is copied; back up to a faster disk, under less load, or from a core that keeps more")

// mostOvertakings is how often a copy begins anew. The first times may be chance, and each leaves its segments on the disk.
const mostOvertakings = 8

// copyFrom copies the segments that it has not copied whole already, and the patches. It takes the meta file
// that goes with them or, if a trim has removed one of them first, the one that says so.
func (l *Log) copyFrom(from folder) error {
	have, err := l.list()
	if err != nil {
		return err
	}
	files, err := from.list()
	if err != nil {
		return err
	}
	if l.meta, err = from.readMeta(); err != nil {
		return err
	}
	var names []string
	needed := map[string]bool{}
	for i, s := range files.segments {
		switch last := i == len(files.segments)-1; {
		case slices.Contains(have.segments, s):
		case last: // It comes first, before it has grown by a later trim's decision.
			names, needed[s.name()] = slices.Insert(names, 0, s.name()), true
		default:
			names, needed[s.name()] = append(names, s.name()), s.number >= l.meta.firstSegment && s.firstBlock < files.segments[i+1].firstBlock
		}
	}
	for _, block := range files.patches {
		names, needed[patchName(block)] = append(names, patchName(block)), block > l.meta.gone()
	}
	aside, err := from.listAside(l.meta)
	if err != nil {
		return err
	}
	for _, a := range aside { // Its segments are among the others.
		names = append(names, a.name())
	}
	overtaken := false
	for _, name := range names {
		if err := l.copyAround(from, name); errors.Is(err, fs.ErrNotExist) {
			overtaken = overtaken || needed[name]
		} else if err != nil {
			return err
		}
	}
	if overtaken {
		l.meta, err = from.readMeta()
	}
	return err
}

// checkNotOvertaken refuses a copy that began with the oldest block first, if an operator's trim has taken
// commands from it since: it may have been made to keep just those. What a retention deletes, nobody meant to keep.
func (l *Log) checkNotOvertaken(first stream.Header, state facts.State) error {
	if oldest := l.meta.oldest.FirstIndex; oldest > first.FirstIndex && oldest <= state.TrimmedBefore {
		return fmt.Errorf("%w, and the copy lacks the commands %d to %d; let a backup end before you trim", ErrOvertaken, first.FirstIndex, oldest-1)
	}
	return nil
}

// copyAround copies a file as far as the disk reads it, and notes the checksum of what it wrote.
func (l *Log) copyAround(from folder, name string) error {
	source, err := from.fs.Open(from.path(name))
	if errors.Is(err, syscall.EIO) {
		l.copied[name] = copied{unreadable: true}
		return l.writeFile(name)
	}
	if err != nil {
		return err
	}
	l.copied[name], err = l.copyOpenFile(source, name)
	return errors.Join(err, source.Close())
}

// copied is what became of a file in a copy.
type copied struct {
	sum uint32
	// unreadable says that zeros stand for some sectors.
	unreadable bool
}

// copyFile copies a file, unless the disk cannot read all of it.
func (f folder) copyFile(from folder, name string) error {
	source, err := from.fs.Open(from.path(name))
	if err != nil {
		return err
	}
	c, err := eachChunk(source, func(int64, []byte) error { return nil })
	if c.unreadable {
		err = fmt.Errorf("%s is %w", from.path(name), ErrDamaged)
	} else if err == nil {
		_, err = f.copyOpenFile(source, name)
	}
	return errors.Join(err, source.Close())
}

func (f folder) copyOpenFile(source vfs.File, name string) (c copied, _ error) {
	file, err := f.publish(name, func(file vfs.File) (err error) {
		c, err = eachChunk(source, func(at int64, chunk []byte) error { return file.WriteAt(at, chunk) })
		return err
	})
	if err != nil {
		return c, err
	}
	return c, file.Close()
}

// eachChunk visits a file's bytes, with zeros for the sectors that the disk cannot read.
func eachChunk(file vfs.File, visit func(at int64, chunk []byte) error) (c copied, _ error) {
	size, err := file.Size()
	if err != nil {
		return c, err
	}
	buffer := make([]byte, min(size, copyChunkBytes))
	for at := int64(0); at < size; at += copyChunkBytes {
		chunk := buffer[:min(size-at, copyChunkBytes)]
		unreadable, err := readAround(file, chunk, at)
		if err != nil {
			return c, err
		}
		c = copied{sum: crc32.Update(c.sum, castagnoli, chunk), unreadable: c.unreadable || unreadable}
		if err := visit(at, chunk); err != nil {
			return c, err
		}
	}
	return c, nil
}

// checkCopied tells damage that the copy's own disk has done, which nobody need accept, from that of the original.
func (l *Log) checkCopied() error {
	for name, wrote := range l.copied {
		file, err := l.fs.Open(l.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			continue // It was not needed.
		}
		if err != nil {
			return err
		}
		file.Evict(0, 0)
		read, err := eachChunk(file, func(int64, []byte) error { return nil })
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if read != (copied{sum: wrote.sum}) {
			return fmt.Errorf("the copy of %s is %w by the disk that it was written to; use another", name, ErrDamaged)
		}
	}
	return nil
}

// removeCopy removes what a copy that has failed has written, so that the folder can take another.
func (l *Log) removeCopy() error {
	files, err := l.list()
	for _, s := range files.segments {
		l.copied[s.name()] = copied{}
	}
	for name := range l.copied {
		err = errors.Join(err, ignoreMissing(l.fs.Remove(l.path(name))))
	}
	return err
}

// removeUnusedSegments removes those that the log has passed over, and has not set aside.
func (l *Log) removeUnusedSegments() error {
	aside, err := l.listAside(l.meta)
	if err != nil {
		return err
	}
	files, err := l.list()
	for _, s := range files.segments {
		used := slices.ContainsFunc(l.segments, func(used segment) bool { return used.number == s.number })
		if !used && !aside.haveSegment(s.number) {
			err = errors.Join(err, l.fs.Remove(l.path(s.name())))
		}
	}
	return err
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
	if len(l.segments) > 0 && l.copied[l.lastSegment().name()].unreadable { // The zeros may pass for a torn write.
		return cmp.Or(l.damage, fmt.Errorf("the disk cannot read all of segment %s", l.lastSegment().name()))
	}
	return cmp.Or(l.damage, l.doubt)
}

// isBounded reports whether the folder is a backup that records its end.
func (m meta) isBounded() bool { return m.backup && m.version >= 3 }
