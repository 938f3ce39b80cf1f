package main

import (
	"os"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
)

// ailment is what is wrong with a running node's disk.
type ailment string

const (
	healthy    ailment = ""
	nearlyFull ailment = "nearly full" // it reports no free space, and still takes writes
	full       ailment = "full"        // a write stops halfway
	failing    ailment = "failing"     // a sync fails
	hanging    ailment = "hanging"     // a sync waits
)

// ailmentFile is where another process says what ails the disk of a data folder.
func ailmentFile(dataDir string) string { return dataDir + ".ailment" }

// ailingDisk is a disk that has whichever ailment its file names at the moment.
type ailingDisk struct {
	vfs.FS
	dataDir string
}

func (d ailingDisk) has(a ailment) bool {
	text, _ := os.ReadFile(ailmentFile(d.dataDir)) // without the file it is healthy
	return ailment(text) == a
}

func (d ailingDisk) Free(dir string) (int64, error) {
	if d.has(nearlyFull) {
		return 0, nil
	}
	return d.FS.Free(dir)
}

func (d ailingDisk) Create(name string) (vfs.File, error) {
	file, err := d.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return ailingFile{file, d}, nil
}

type ailingFile struct {
	vfs.File
	disk ailingDisk
}

func (f ailingFile) WriteAt(offset int64, parts ...[]byte) error {
	if f.disk.has(full) {
		_ = f.File.WriteAt(offset, parts[:len(parts)/2]...) // it fails either way
		return syscall.ENOSPC
	}
	return f.File.WriteAt(offset, parts...)
}

func (f ailingFile) Sync() error {
	for f.disk.has(hanging) {
		time.Sleep(10 * time.Millisecond)
	}
	if f.disk.has(failing) {
		return syscall.EIO
	}
	return f.File.Sync()
}
