package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"tidewater.example/tidewater/internal/storage/vfs"
)

// withheldFile is empty. A format beside it must not be founded under the first manifest, since the authority has signed a later one.
const withheldFile = "needs-found"

// WithholdFirstManifest has the formatted log in a folder wait for the authority's signature.
func WithholdFirstManifest(dir string) error {
	return vfs.WriteFile(filepath.Join(dir, withheldFile), nil)
}

// FirstManifestWithheld reports whether WithholdFirstManifest was called for a folder.
func FirstManifestWithheld(disk vfs.FS, dir string) (bool, error) {
	_, err := vfs.ReadFile(disk, filepath.Join(dir, withheldFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
