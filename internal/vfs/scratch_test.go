package vfs

import (
	"errors"
	"os"
	"testing"
)

func TestAScratchFileWorksAndGoesAlsoWhereAnOpenFileCannotBeRemoved(t *testing.T) {
	for _, removeOpen := range []func(string) error{os.Remove, func(string) error { return os.ErrPermission }} {
		file, err := newScratch("tidewater-test-", removeOpen)
		if err != nil {
			t.Fatal(err)
		}
		var back [5]byte
		_, writeErr := file.WriteString("state")
		_, readErr := file.ReadAt(back[:], 0)
		if err := errors.Join(writeErr, readErr, file.Close()); err != nil || string(back[:]) != "state" {
			t.Errorf("read %q: %v", back, err)
		}
		if _, err := os.Stat(file.Name()); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("after Close: %v", err)
		}
	}
}
