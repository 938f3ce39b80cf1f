package store

// Formats 1 to 4 had their checkpoints in the meta file and in the segments, and a patch file for each repaired block.
// Only this file knows of those. formerFS shows such a folder as it would be in today's format, which is how it is read
// without a change. To convert it is to write down the files that formerFS makes up.
//
// The meta file changes only after that, and the patches go last. So a crash leaves either a folder that
// the earlier program still opens, and that is converted again from the start, or one that is done.

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const patchSuffix = ".patch"

func patchName(block uint64) string { return strconv.FormatUint(block, 10) + patchSuffix }

// formerFS shows the folder of an earlier format.
type formerFS struct {
	vfs.FS
	// made opens the files that it adds or changes, by name, and added lists the former.
	made  map[string]func() (vfs.File, error)
	added []vfs.Entry
	// stale are what an interrupted conversion has written. The earlier program may have run since.
	stale []string
}

func (f *formerFS) Open(name string) (vfs.File, error) {
	if open, ok := f.made[filepath.Base(name)]; ok {
		return open()
	}
	return f.FS.Open(name)
}

func (f *formerFS) List(dir string) ([]vfs.Entry, error) {
	entries, err := f.FS.List(dir)
	entries = slices.DeleteFunc(entries, func(e vfs.Entry) bool { return slices.Contains(f.stale, e.Name) })
	return append(entries, f.added...), err
}

func (f *formerFS) add(name string, size int64, open func() (vfs.File, error)) {
	if f.made[name] == nil {
		f.made[name], f.added = open, append(f.added, vfs.Entry{Name: name, Size: size})
	}
}

// viewFormer has the log see its folder through a formerFS.
func (l *Log) viewFormer() error {
	plain := l.folder
	files, err := plain.list()
	if err != nil {
		return err
	}
	view := &formerFS{FS: l.fs, made: map[string]func() (vfs.File, error){}}
	for _, fill := range files.fills {
		view.stale = append(view.stale, fill.name())
	}
	for _, c := range files.checkpoints {
		view.stale = append(view.stale, c.name())
	}
	newest, err := plain.lastCheckpointIn(files.segments)
	if err != nil {
		return err
	}
	for _, c := range []record.Rebase{l.meta.formerBase, newest} {
		if c.Header.Number > 0 {
			file, half := encodeCheckpoint(c)
			view.add(file.name(), file.bytes, func() (vfs.File, error) { return &memoryFile{slices.Concat(half, half)}, nil })
		}
	}
	var fills []segment
	for _, block := range slices.Sorted(maps.Keys(files.patchSizes)) {
		fills = extendFills(fills, block, files.patchSizes[block])
	}
	for _, fill := range fills {
		view.add(fill.name(), fill.bytes, func() (vfs.File, error) { return plain.joinPatches(fill) })
	}
	if len(fills) > 0 && len(files.segments) > 0 {
		if last := files.segments[len(files.segments)-1]; fills[len(fills)-1].nextBlock > last.firstBlock {
			view.made[last.name()] = func() (vfs.File, error) { return plain.throughPatches(last, files.patchSizes) }
		}
	}
	l.fs = view
	return nil
}

// convert writes down the files of a formerFS, if the log has one, and does without that from then on.
func (l *Log) convert() error {
	view, ok := l.fs.(*formerFS)
	if !ok {
		return nil
	}
	l.fs = view.FS
	l.readers.drop(func(int, *reader) bool { return true })
	if err := l.remove(view.stale...); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(view.made)) {
		met := l.faults.met.Load()
		file, err := view.made[name]()
		if err != nil {
			return err
		}
		if l.faults.met.Load() != met && l.unread == nil {
			return errors.Join(fmt.Errorf("%w while the file %s was made; start the core again", ErrUnread, name), file.Close())
		}
		if err := errors.Join(l.copyOpenFile(file, name, false), file.Close()); err != nil {
			return err
		}
	}
	files, err := l.list()
	l.meta.formerBase = record.Rebase{}
	l.adoptFiles(files)
	return err
}

// lastCheckpointIn returns the last checkpoint in a good frame of some segments, or zero.
func (f folder) lastCheckpointIn(segments []segment) (record.Rebase, error) {
	for _, s := range slices.Backward(segments) {
		file, err := f.fs.Open(f.path(s.name()))
		if isDamage(err) {
			continue
		}
		if err != nil {
			return record.Rebase{}, err
		}
		found, err := search(file, position{})
		if err := errors.Join(err, file.Close()); err != nil {
			return record.Rebase{}, err
		}
		for _, it := range slices.Backward(found.items) {
			if it.kind == kindCheckpoint {
				return record.Rebase{Header: stream.ReadHeader(it.fields), Table: it.data}, it.fields.Err()
			}
		}
	}
	return record.Rebase{}, nil
}

// readPatch reads a patch: header | body | checksum (4). It returns zero for a damaged one.
func (f folder) readPatch(number uint64) (stream.Block, error) {
	data, err := vfs.ReadFile(f.fs, f.path(patchName(number)))
	if err != nil && !isDamage(err) {
		return stream.Block{}, err
	}
	r := unseal(data)
	b := stream.Block{Header: stream.ReadHeader(r), Body: r.Rest()}
	if good := r.Err() == nil && b.Number == number; !good {
		return stream.Block{}, nil
	}
	return b, nil
}

// joinPatches returns a fill that has the good patches of its blocks.
func (f folder) joinPatches(fill segment) (vfs.File, error) {
	var blocks []stream.Block
	for n := fill.firstBlock; n < fill.nextBlock; n++ {
		block, err := f.readPatch(n)
		if err != nil {
			return nil, err
		}
		if block.Number > 0 {
			blocks = append(blocks, block)
		}
	}
	file := &memoryFile{}
	_, err := writeBlocks(file, blocks)
	return file, err
}

// throughPatches returns the last segment with its blocks' patches laid over their bodies. Formats 1 and 2 went on in a
// segment that they had repaired. Its votes are good if each frame's checksum holds again.
func (f folder) throughPatches(s segment, patches map[uint64]int64) (vfs.File, error) {
	file, err := f.fs.Open(f.path(s.name()))
	if err != nil {
		return nil, err
	}
	patched := &memoryFile{}
	_, err = eachChunk(file, func(at int64, chunk []byte) error { return patched.WriteAt(at, chunk) })
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	found, err := search(patched, position{})
	if err != nil {
		return nil, err
	}
	for number := range patches {
		at := found.entry(number).at
		entry, err := decodeBlockEntry(patched.data[at.offset:at.end()])
		if err != nil {
			continue
		}
		patch, err := f.readPatch(number)
		if err != nil {
			return nil, err
		}
		body := patch.Body
		if patch.Header != entry.header || len(body) != entry.bodyBytes() || checksum(body) != entry.bodySum {
			continue
		}
		for _, part := range entry.body {
			copy(patched.data[min(int(part.offset), len(patched.data)):], body[:part.length])
			body = body[part.length:]
		}
	}
	return patched, nil
}

// memoryFile is a file that is written from its start to its end.
type memoryFile struct{ data []byte }

func (f *memoryFile) WriteAt(offset int64, parts ...[]byte) error {
	f.data = append(f.data[:offset], slices.Concat(parts...)...)
	return nil
}

func (f *memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

func (f *memoryFile) Size() (int64, error) { return int64(len(f.data)), nil }
func (*memoryFile) Sync() error            { return nil }
func (*memoryFile) Close() error           { return nil }
func (*memoryFile) Evict(_, _ int64)       {}
