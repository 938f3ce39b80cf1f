package vfs

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
)

func TestAScratchFileWorksAndGoesAlsoWhereAnOpenFileCannotBeRemoved(t *testing.T) {
	for _, removeOpen := range []func(string) error{os.Remove, func(string) error { return os.ErrPermission }} {
		file, err := newScratch("tidewater-test-", removeOpen)
		if err != nil {
			t.Fatal(err)
		}
		var back [5]byte
		_, writeErr := file.Write([]byte("state"))
		_, readErr := file.ReadAt(back[:], 0)
		if err := errors.Join(writeErr, readErr, file.Close()); err != nil || string(back[:]) != "state" {
			t.Errorf("read %q: %v", back, err)
		}
		if _, err := os.Stat(file.file.Name()); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("after Close: %v", err)
		}
	}
}

func TestAScratchFileGivesBackWhatWasWrittenOrAnError(t *testing.T) {
	written := make([]byte, 3*scratchPageBytes+100)
	_, _ = rand.Read(written)
	for name, damage := range map[string]func(*os.File) error{
		"none":                  nil,
		"a bit":                 func(f *os.File) error { _, err := f.WriteAt([]byte{written[20000] ^ 1}, 20000); return err },
		"its end is cut off":    func(f *os.File) error { return f.Truncate(int64(len(written) - 1)) },
		"a page of it is empty": func(f *os.File) error { _, err := f.WriteAt(make([]byte, 4096), 0); return err },
	} {
		file, err := NewScratch("tidewater-test-")
		if err != nil {
			t.Fatal(err)
		}
		for part := range slices.Chunk(written, 40000) { // each is read while its page is unfinished
			back := make([]byte, len(part))
			_, writeErr := file.Write(part)
			_, readErr := file.ReadAt(back, file.Size()-int64(len(part)))
			if err := errors.Join(writeErr, readErr); err != nil || !bytes.Equal(back, part) {
				t.Fatalf("a part came back changed: %v", err)
			}
		}
		if damage != nil {
			if err := damage(file.file); err != nil {
				t.Fatal(err)
			}
		}
		back, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
		if !bytes.HasPrefix(written, back) || (len(back) == len(written)) != (err == nil) || (err == nil) != (damage == nil) {
			t.Errorf("%s: read %d bytes: %v", name, len(back), err)
		}
		if err := file.Close(); err != nil {
			t.Error(err)
		}
	}
}
