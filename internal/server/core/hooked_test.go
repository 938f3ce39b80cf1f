package core_test

import (
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/vfs"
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
