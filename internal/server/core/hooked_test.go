package core_test

import (
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream"
)

// hookedDisk calls beforeSync before each sync of a new file. Unlike a hook of faultfs, that may block and use the disk.
type hookedDisk struct {
	vfs.FS
	beforeSync func()
}

func (d hookedDisk) Create(name string) (vfs.File, error) {
	file, err := d.FS.Create(name)
	return hookedFile{file, d.beforeSync}, err
}

type hookedFile struct {
	vfs.File
	beforeSync func()
}

func (f hookedFile) Sync() error {
	f.beforeSync()
	return f.File.Sync()
}

// heldDisk returns a disk that syncs no file while syncs is shut, and can still be read.
func heldDisk(disk vfs.FS, syncs *virtual.Gate) vfs.FS {
	return hookedDisk{disk, syncs.Pass}
}

// heldChunks is a disk that writes no whole chunk of a snapshot while its gate is shut.
type heldChunks struct {
	vfs.FS
	gate *virtual.Gate
}

func (d heldChunks) Create(name string) (vfs.File, error) {
	file, err := d.FS.Create(name)
	return heldChunksFile{file, d.gate}, err
}

type heldChunksFile struct {
	vfs.File
	gate *virtual.Gate
}

func (f heldChunksFile) WriteAt(offset int64, parts ...[]byte) error {
	if len(parts[0]) == stream.ChunkBytes {
		f.gate.Pass()
	}
	return f.File.WriteAt(offset, parts...)
}
