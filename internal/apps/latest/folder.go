package latest

// The view's folder has a lock, and a database for each set of prefixes. That of other prefixes is deleted only once
// the new one is whole, since after a trim it may be the last copy, and a mistyped flag must not cost that.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockName = "lock"
	// trashName is what a database is renamed to, so that a crash leaves all of it or none.
	trashName = "trash"
)

type folder struct {
	disk vfs.FS
	dir  string
	// own names the view's database.
	own string
}

func folderOf(disk vfs.FS, dir, cluster string, keys prefixes) folder {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %s %+q", snapshotMagic, cluster, keys))
	return folder{disk, dir, fmt.Sprintf("%x", hash[:12])}
}

func (f folder) path(name string) string { return f.disk.PathJoin(f.dir, name) }

func (f folder) lock() (io.Closer, error) {
	if err := f.disk.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := f.disk.Lock(f.path(lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; another receiver may be using it: %w", f.dir, err)
	}
	return lock, nil
}

func (f folder) delete(name string) error {
	trash := f.path(trashName)
	if err := f.disk.RemoveAll(trash); err != nil || name == trashName {
		return err
	}
	return errors.Join(f.disk.Rename(f.path(name), trash), f.disk.RemoveAll(trash))
}

func (f folder) deleteOthers() error {
	names, err := f.disk.List(f.dir)
	for _, name := range names {
		if name != f.own && name != lockName {
			err = errors.Join(err, f.delete(name))
		}
	}
	return err
}
