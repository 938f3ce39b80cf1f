//go:build !linux

package archive

import (
	"context"
	"os"
)

// Stamp implements Store. It cannot tell a copy that has kept the file's times.
func (f Folder) Stamp(_ context.Context, name string) (string, error) {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return "", err
	}
	return info.ModTime().UTC().String(), nil
}
