package revocation

import (
	"errors"
	"io/fs"
	"path/filepath"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
)

// Add adds revocations in PEM to those of a folder, from which no node runs. The
// log lacks those that were made without a majority, and all of a folder of format 2.
func Add(added []byte, to string) error {
	if len(added) == 0 {
		return nil
	}
	held, err := Read(to)
	if err != nil {
		return err
	}
	return vfs.WriteFile(filepath.Join(to, File), append(append(held, '\n'), added...))
}

// Read returns a folder's revocations, in PEM. There may be none.
func Read(dir string) ([]byte, error) {
	pem, err := bounded.ReadFile(filepath.Join(dir, File), bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return pem, err
}
