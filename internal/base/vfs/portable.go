package vfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// OS is the operating system's file system. This file has the part that works on any system.
type OS struct{}

// MakeDir implements FS.
func (o OS) MakeDir(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		// Whoever made it may not have synced its name. The parent is not ours,
		// and may be unreadable or read-only.
		_ = o.SyncDir(parent)
		return err
	}
	if err := o.MakeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := o.SyncDir(parent); err != nil {
		return errors.Join(err, os.Remove(dir)) // The next try must write the name again.
	}
	return nil
}

// Rename implements FS.
func (OS) Rename(oldName, newName string) error { return os.Rename(oldName, newName) }

// Remove implements FS.
func (OS) Remove(name string) error { return os.Remove(name) }

// List implements FS.
func (OS) List(dir string) ([]Entry, error) {
	found, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(found))
	for _, e := range found {
		info, err := os.Stat(filepath.Join(dir, e.Name()))
		switch {
		case errors.Is(err, fs.ErrNotExist): // Removed since the folder was read.
		case err != nil:
			return nil, err
		case info.Mode().IsRegular():
			entries = append(entries, Entry{Name: e.Name(), Size: info.Size(), Modified: info.ModTime()})
		}
	}
	return entries, nil
}

// SyncDir implements FS.
func (OS) SyncDir(dir string) error {
	f, err := os.Open(filepath.Clean(dir))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// WriteFile durably replaces a file that only its owner may read. A reader sees
// the old contents or the new, never a part.
func WriteFile(path string, data []byte) error { return WriteFileFrom(path, bytes.NewReader(data)) }

// WriteFileFrom is WriteFile for all that r yields.
func WriteFileFrom(path string, r io.Reader) error {
	return replaceFile(path, func(f *os.File) error {
		_, err := io.Copy(f, r)
		return err
	})
}

// RewriteFile is WriteFile for a file that an operator has set up. It keeps its owner, its mode and any link to it.
func RewriteFile(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	return replaceFile(path, func(f *os.File) error {
		_, err := f.Write(data)
		return errors.Join(err, giveOwnerOf(old, f), f.Chmod(old.Mode().Perm()))
	})
}

func replaceFile(path string, fill func(*os.File) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(f.Name()) }() // gone already, unless a step failed
	err = fill(f)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err = os.Rename(f.Name(), path); err != nil {
		return err
	}
	return OS{}.SyncDir(filepath.Dir(path))
}
