package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
)

// Folder is a Store in a file system.
type Folder string

// abandonedAfter is the age at which an unfinished file is taken for that of a writer that was killed.
const abandonedAfter = time.Hour

// unfinished matches the names that vfs.WriteFileFrom gives to objects while it writes them.
var unfinished = regexp.MustCompile(`^\.(\d{20}-.*|[0-9a-f]{64}|end|manifest.*)\.\d+$`)

func (f Folder) String() string { return string(f) }

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// IsArchive reports whether the folder holds an archive, or what is left of one.
func (f Folder) IsArchive() bool {
	_, epochsErr := Open(context.Background(), f)
	_, idErr := readID(context.Background(), f)
	return epochsErr == nil || idErr == nil
}

// Put implements Store. Without the archive's id the folder may be a bare mount point, where a write would be lost.
// Only newMark comes before the id.
func (f Folder) Put(_ context.Context, name string, content io.Reader, _ int64) error {
	if _, err := os.Stat(f.path(idName)); err != nil && name != newMark {
		return fmt.Errorf("the archive is no longer there: %w", err)
	}
	if err := (vfs.OS{}).MakeDir(filepath.Dir(f.path(name))); err != nil {
		return err
	}
	return vfs.WriteFileFrom(f.path(name), content)
}

// Create implements Store.
func (f Folder) Create(_ context.Context, name string, content []byte) error {
	if err := (vfs.OS{}).MakeDir(string(f)); err != nil {
		return err
	}
	draft := f.path("." + rand.Text())
	if err := vfs.WriteFile(draft, content); err != nil {
		return err
	}
	err := os.Link(draft, f.path(name))
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return errors.Join(err, os.Remove(draft), vfs.OS{}.SyncDir(string(f)))
}

// Get implements Store.
func (f Folder) Get(_ context.Context, name string) (io.ReadCloser, int64, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// List implements Store.
func (f Folder) List(_ context.Context, folder string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		entries, err := os.ReadDir(f.path(folder))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield("", err)
			return
		}
		for _, entry := range entries {
			if !yield(entry.Name(), nil) {
				return
			}
		}
	}
}

// Delete implements Store. Folders go with their last object, as in a bucket.
func (f Folder) Delete(_ context.Context, name string) error {
	err := os.Remove(f.path(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for folder := path.Dir(name); folder != "." && err == nil; folder = path.Dir(folder) {
		err = os.Remove(f.path(folder)) // It fails at the first that is not empty.
	}
	return nil
}

// tidy removes the unfinished files of writers that were killed.
func (f Folder) tidy() error {
	return filepath.WalkDir(string(f), func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !unfinished.MatchString(entry.Name()) {
			return nil // A folder that cannot be read, such as lost+found, is not the archive's.
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			return os.RemoveAll(name)
		}
		return nil
	})
}

// Host implements Store. It is empty on a system without a machine id, such as a container, whose name does not last.
func (Folder) Host() (string, error) {
	id, err := os.ReadFile("/etc/machine-id")
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(id) == 0) {
		return "", nil
	}
	name, nameErr := os.Hostname()
	return string(id) + name, errors.Join(err, nameErr)
}
