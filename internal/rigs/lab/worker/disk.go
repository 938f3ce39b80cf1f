package worker

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/rigs/lab/scenario"
)

// Disk names a node's folders.
type Disk struct {
	// Data outlives a power cut, as far as it was synced.
	Data string
	// Memory holds what a reboot clears.
	Memory string
	// Old holds the last Snapshot of Data.
	Old string
}

// Create makes the folders that are missing.
func (d Disk) Create() error {
	return errors.Join(os.MkdirAll(d.Data, 0o700), os.MkdirAll(d.Memory, 0o700), os.MkdirAll(d.Old, 0o700))
}

// Snapshot copies the data of a node, which may be running.
func (d Disk) Snapshot() error { return copyFolder(d.Data, d.Old) }

// Recover leaves what a node finds after the given kill. Its process must be gone.
func (d Disk) Recover(kill *scenario.Event) error {
	var err error
	if kill.Silent {
		err = errors.Join(faultfs.PowerCut(d.Data), os.RemoveAll(d.Memory))
	}
	if kill.Disk != scenario.DiskKept {
		err = errors.Join(err, os.RemoveAll(d.Data))
	}
	if err = errors.Join(err, d.Create()); err == nil && kill.Disk == scenario.DiskOld {
		err = copyFolder(d.Old, d.Data)
	}
	return err
}

// copyFolder takes all the files' sizes first, and then copies that much of each.
// Logs only grow, so that is the folder at one moment, however long the copy takes.
func copyFolder(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			files = append(files, info)
		}
	}
	for _, f := range files {
		err := copyStart(filepath.Join(from, f.Name()), filepath.Join(to, f.Name()), f.Size())
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // Retention may have removed it.
			return err
		}
	}
	return nil
}

func copyStart(from, to string, size int64) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, io.LimitReader(source, size))
	return errors.Join(err, target.Close())
}
