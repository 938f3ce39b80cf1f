package store

import (
	"errors"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/storage/vfs"
)

// Authorize gives a formatted or restored log, which is not in use, the manifest that sign returns for its origin.
func Authorize(fs vfs.FS, dir string, sign func(record.Origin) (record.Manifest, error)) error {
	l, err := lockLog(fs, dir, false)
	if err != nil {
		return err
	}
	m, err := l.readMeta()
	if err != nil {
		return l.finish(err)
	}
	if m.charter.Stage != record.Drafted {
		return l.finish(errors.New("the log was not just formatted or restored"))
	}
	m.charter.Manifest, err = sign(m.charter.Origin())
	if err != nil {
		return l.finish(err)
	}
	return l.finish(l.writeMeta(m))
}
