package vfs

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAWriteOfManyStepsLandsWhole(t *testing.T) {
	data := make([]byte, 3*stepBytes+1)
	_, _ = rand.Read(data) // it never fails
	for _, partBytes := range []int{100, stepBytes/3 + 1, stepBytes, len(data)} {
		name := filepath.Join(t.TempDir(), "file")
		f, err := OS{}.Create(name)
		if err != nil {
			t.Fatal(err)
		}
		parts := append(slices.Collect(slices.Chunk(data, partBytes)), nil)
		if err := errors.Join(f.WriteAt(7, parts...), f.Sync(), f.Close()); err != nil {
			t.Fatal(err)
		}
		if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, append(make([]byte, 7), data...)) {
			t.Errorf("parts of %d bytes: read back %d other bytes, %v", partBytes, len(got), err)
		}
	}
}

// NFS refuses an exclusive lock on a file that is open only for reading.
func TestAFileIsLockedThroughADescriptorThatCanWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "current")
	written := WriteFile(path, nil)
	lock, err := OS{}.Lock(path)
	if err := errors.Join(written, err); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(lock.(heldLock).file.Truncate(0), lock.Close()); err != nil {
		t.Error(err)
	}
}

func TestARewrittenFileKeepsItsModeAndItsLink(t *testing.T) {
	path, link := filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "link")
	err := errors.Join(WriteFile(path, nil), os.Chmod(path, 0o440), os.Symlink(path, link), RewriteFile(link, []byte("new")))
	if err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(path)
	if err != nil || info.Mode().Perm() != 0o440 || info.Size() != 3 {
		t.Errorf("got %v, %v", info, err)
	}
}
