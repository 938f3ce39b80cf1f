package store

// Copying one file, from a disk that may have bad sectors.

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/base/vfs"
)

const copyChunkBytes = 4 << 20

// copyFile copies a file, unless the disk cannot read all of it.
func (f folder) copyFile(from folder, name string) error {
	source, err := from.fs.Open(from.path(name))
	if err != nil {
		return err
	}
	return errors.Join(f.copyOpenFile(source, name, false), source.Close())
}

// copyOpenFile gives a name a file's bytes. Unless a part will do, it changes nothing if the disk cannot read them all.
func (f folder) copyOpenFile(source vfs.File, name string, partWillDo bool) error {
	file, err := f.publish(name, func(file vfs.File) error {
		unreadable, err := eachChunk(source, func(at int64, chunk []byte) error { return file.WriteAt(at, chunk) })
		if err == nil && unreadable && !partWillDo {
			return fmt.Errorf("%s is %w", f.path(name), ErrDamaged)
		}
		return err
	})
	if err != nil {
		return err
	}
	return file.Close()
}

// eachChunk visits a file's bytes, with zeros for the sectors that the disk cannot read.
func eachChunk(file vfs.File, visit func(at int64, chunk []byte) error) (unreadable bool, _ error) {
	size, err := file.Size()
	if err != nil {
		return false, err
	}
	buffer := make([]byte, min(size, copyChunkBytes))
	for at := int64(0); at < size; at += copyChunkBytes {
		chunk := buffer[:min(size-at, copyChunkBytes)]
		zeroed, err := readAround(file, chunk, at)
		if err != nil {
			return unreadable, err
		}
		unreadable = unreadable || zeroed
		if err := visit(at, chunk); err != nil {
			return unreadable, err
		}
	}
	return unreadable, nil
}
