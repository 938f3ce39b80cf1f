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
