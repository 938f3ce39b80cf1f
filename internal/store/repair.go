package store

// A start needs every frame of the last segment, and a patch has only a block. So
// damage in that segment is mended only once another follows it.

import (
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/vfs"
)

// Repair stores a good copy of a block in place of a damaged one. It does
// nothing for a block that is good, trimmed or not in the log.
func (l *Log) Repair(b stream.Block) error {
	if _, err := l.ReadBlock(b.Number); !errors.Is(err, ErrDamaged) {
		return nil
	}
	if p, err := l.locate(b.Number); err == nil {
		if err := l.leave(p.segment); err != nil {
			return err
		}
	}
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	if _, err := l.ReadBlock(b.Number); !errors.Is(err, ErrDamaged) {
		return nil
	}
	return l.explain(l.writePatch(b))
}

// writePatch is for a caller that holds metaMu.
func (l *Log) writePatch(b stream.Block) error {
	patch := sealed(append(b.Append(nil), b.Body...))
	if err := l.writeFile(patchName(b.Number), patch); err != nil {
		return err
	}
	l.patched.set(b.Number, int64(len(patch)))
	return nil
}

func (f folder) readPatch(number uint64) (stream.Block, error) {
	data, err := vfs.ReadFile(f.fs, f.path(patchName(number)))
	if err != nil {
		return stream.Block{}, err
	}
	r := unseal(data)
	b := stream.Block{Header: stream.ReadHeader(r), Body: r.Rest()}
	if b.Number != number {
		r.Fail()
	}
	return b, r.Err()
}

// dropPatchesAfter durably removes the patches past the end of a log. Other blocks may get their numbers.
func (l *Log) dropPatchesAfter(end uint64) error {
	files, err := l.list()
	later := slices.DeleteFunc(files.patches, func(block uint64) bool { return block <= end })
	if len(later) == 0 {
		return err
	}
	for _, block := range later {
		err = errors.Join(err, l.fs.Remove(l.path(patchName(block))))
	}
	return errors.Join(err, l.fs.SyncDir(l.dir))
}

func (l *Log) lastSegment() segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segments[len(l.segments)-1]
}

// leave begins another segment, if s is the last.
func (l *Log) leave(s segment) error {
	if l.lastSegment().number != s.number {
		return nil // Without waiting for a sync.
	}
	return l.change(func() error {
		if l.w.synced.segment != s.number {
			return nil
		}
		return l.roll(false)
	})
}

// MendTail reads the frames of the last segment from the disk. If one is damaged it reports
// that, and begins another segment, which has the votes again. Blocks still need Repair.
// After each frame it calls rest, whose error ends it.
func (l *Log) MendTail(rest func() error) (damaged bool, _ error) {
	s := l.lastSegment()
	file, err := l.fs.Open(l.path(s.name()))
	if err == nil {
		file.Evict(0, 0)
		for frames := (frameScanner{file: file, size: s.bytes}); err == nil && frames.end < s.bytes; {
			if err = frames.next(func(item) error { return nil }); err == nil {
				err = rest()
			}
		}
		_ = file.Close() // It was only read.
	}
	if !isDamage(err) {
		return false, l.explain(err)
	}
	return true, l.leave(s)
}
