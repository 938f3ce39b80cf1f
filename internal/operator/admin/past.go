package admin

// The authority's record of restores: a record.Past, and then the SHA-256 of that.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/storage/vfs"
)

const pastFile = "restores"

// Amend returns a draft with what its backup cannot know of later restores, and counts it among those.
func (f *Folder) Amend(draft record.Charter) (record.Charter, error) {
	err := f.updatePast(func(past *record.Past) { draft = past.Amend(draft) })
	return draft, err
}

func (f *Folder) updatePast(update func(*record.Past)) error {
	lock, err := f.lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	path := filepath.Join(f.dir, pastFile)
	past, err := readPast(path)
	if err != nil {
		return err
	}
	before := past.Append(nil)
	update(&past)
	if after := past.Append(nil); !bytes.Equal(after, before) {
		return vfs.WriteFile(path, withSum(after))
	}
	return nil
}

func readPast(path string) (record.Past, error) {
	data, err := bounded.ReadFile(path, bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return record.Past{}, nil
	} else if err != nil {
		return record.Past{}, err
	}
	content := data[:max(len(data)-sha256.Size, 0)]
	r := codec.NewReader(content)
	past := record.ReadPast(r)
	if r.Close() != nil || !bytes.Equal(data, withSum(content)) {
		return record.Past{}, fmt.Errorf("%s is damaged. Put a copy back, or remove it: the restores since the backup are then not counted", path)
	}
	return past, nil
}

func withSum(content []byte) []byte {
	sum := sha256.Sum256(content)
	return slices.Concat(content, sum[:])
}
