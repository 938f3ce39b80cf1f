package faultfs

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
)

// ledgerDir, inside a Disk's folder, has a file for each file that may hold
// unsynced writes: the synced length, in 8 bytes.
const ledgerDir = ".synced"

const firstSectorBytes = 512

// Disk is the real file system, with one folder of append-only files in which
// syncs can be slowed, and unsynced writes dropped by PowerCut. The first sector of the log's
// note "reached" may be written again, which a PowerCut keeps.
// What a process left unsynced stays so, whoever syncs it later, as if its sync had
// failed. Files elsewhere are left alone.
type Disk struct {
	vfs.OS
	dir   string
	delay atomic.Int64
}

// NewDisk returns a Disk for dir.
func NewDisk(dir string) *Disk { return &Disk{dir: filepath.Clean(dir)} }

// SetSyncDelay makes each sync take that much longer.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

func (d *Disk) stall() { time.Sleep(time.Duration(d.delay.Load())) }

func (d *Disk) holds(name string) bool { return filepath.Dir(name) == d.dir }

func ledgerOf(name string) string {
	return filepath.Join(filepath.Dir(name), ledgerDir, filepath.Base(name))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Create implements vfs.FS.
func (d *Disk) Create(name string) (vfs.File, error) {
	f, err := d.OS.Create(name)
	if err != nil || !d.holds(name) {
		return f, err
	}
	if err := os.MkdirAll(filepath.Join(d.dir, ledgerDir), 0o700); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	ledger, err := d.OS.Create(ledgerOf(name))
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &writtenFile{File: f, disk: d, name: name, ledger: ledger}, nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldName, newName string) error {
	if err := ignoreMissing(os.Remove(ledgerOf(newName))); err != nil {
		return err
	}
	if err := os.Rename(oldName, newName); err != nil {
		return err
	}
	return ignoreMissing(os.Rename(ledgerOf(oldName), ledgerOf(newName)))
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return errors.Join(os.Remove(name), ignoreMissing(os.Remove(ledgerOf(name))))
}

// SyncDir implements vfs.FS.
func (d *Disk) SyncDir(dir string) error {
	d.stall()
	return d.OS.SyncDir(dir)
}

// writtenFile is a file that this process created.
type writtenFile struct {
	vfs.File
	disk    *Disk
	name    string
	ledger  vfs.File
	written atomic.Int64
}

func (f *writtenFile) WriteAt(offset int64, parts ...[]byte) error {
	end := offset
	for _, p := range parts {
		end += int64(len(p))
	}
	written := f.written.Load()
	rewritesNote := strings.HasPrefix(filepath.Base(f.name), "reached") && end <= min(written, firstSectorBytes)
	if offset != written && !rewritesNote {
		return &fs.PathError{Op: "write", Path: f.name, Err: errors.New("not at the end of the file")}
	}
	f.written.Store(max(f.written.Load(), end))
	return f.File.WriteAt(offset, parts...)
}

func (f *writtenFile) Sync() error {
	f.disk.stall()
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.ledger.WriteAt(0, binary.LittleEndian.AppendUint64(nil, uint64(f.written.Load())))
}

func (f *writtenFile) Close() error { return errors.Join(f.File.Close(), f.ledger.Close()) }

func syncedLength(name string) (int64, error) {
	b, err := os.ReadFile(ledgerOf(name))
	if len(b) < 8 {
		return 0, err
	}
	return int64(binary.LittleEndian.Uint64(b)), nil
}

// PowerCut drops every write under dir that a Disk did not see synced. Any
// process may call it, once the one that wrote is dead. Clearing what else a
// reboot clears is up to the caller.
func PowerCut(dir string) error {
	entries, err := vfs.OS{}.List(dir)
	if err != nil {
		return ignoreMissing(err)
	}
	for _, e := range entries {
		name := filepath.Join(dir, e.Name)
		length, err := syncedLength(name)
		if err == nil && length < e.Size {
			err = os.Truncate(name, length)
		}
		if ignoreMissing(err) != nil {
			return err
		}
	}
	return os.RemoveAll(filepath.Join(dir, ledgerDir))
}
