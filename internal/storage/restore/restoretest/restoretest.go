// Package restoretest backs up and restores on a vfs.FS, so that tests can do that on their disks in memory.
package restoretest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
)

// Anyhow is the restore.Consent that is always given.
func Anyhow(store.Report) error { return nil }

// Backup refuses a log that is damaged.
func Backup(fs vfs.FS, dir, to string) (store.Report, error) {
	return BackupIf(fs, dir, to, restore.Refuse)
}

// BackupIf asks about one.
func BackupIf(fs vfs.FS, dir, to string, consent restore.Consent) (store.Report, error) {
	return restore.Backup{FS: fs, Dir: dir, To: Objects{fs, to}, Consent: consent}.Run(context.Background())
}

// Verify checks what Backup wrote. Its error includes the report's.
func Verify(fs vfs.FS, dir string) (store.Report, error) {
	r, err := restore.VerifyBackup(context.Background(), Objects{fs, dir}, nil)
	return r, errors.Join(err, r.Err())
}

// Open opens an archive or a data folder.
func Open(fs vfs.FS, dir string) (*restore.Source, error) {
	h, err := archive.OpenHistory(context.Background(), Objects{fs, dir}, 0, nil)
	if errors.Is(err, archive.ErrNoArchive) {
		return restore.OpenFolder(fs, dir, store.ViewOptions{})
	}
	if err != nil {
		return nil, err
	}
	return restore.OpenArchive(context.Background(), Objects{fs, dir}, h)
}

// Restore refuses a log that is damaged.
func Restore(fs vfs.FS, from, dir string, id store.Identity) (store.Report, error) {
	return RestoreIf(fs, from, dir, id, restore.Refuse)
}

// RestoreIf asks about one.
func RestoreIf(fs vfs.FS, from, dir string, id store.Identity, consent restore.Consent) (store.Report, error) {
	return Run(restore.Restore{Cluster: id.Cluster, FS: fs, Dir: dir, ID: id, Consent: consent}, from)
}

// Run runs a restore from some folders of its own disk.
func Run(r restore.Restore, from ...string) (store.Report, error) {
	for _, dir := range from {
		source, err := Open(r.FS, dir)
		if err != nil {
			return store.Report{}, err
		}
		defer source.Close()
		r.From = append(r.From, source)
	}
	return r.Run(context.Background())
}

// Objects is an archive.Store whose objects are all files of one folder, with a plus sign for each slash.
type Objects struct {
	FS  vfs.FS
	Dir string
}

func (o Objects) String() string { return o.Dir }

func (o Objects) path(name string) string {
	return filepath.Join(o.Dir, strings.ReplaceAll(name, "/", "+"))
}

// Put implements archive.Store.
func (o Objects) Put(_ context.Context, name string, content io.Reader, _ int64) error {
	data, err := io.ReadAll(content)
	if err := errors.Join(err, o.FS.MakeDir(o.Dir)); err != nil {
		return err
	}
	file, err := o.FS.Create(o.path(name))
	if err != nil {
		return err
	}
	return errors.Join(file.WriteAt(0, data), file.Sync(), file.Close(), o.FS.SyncDir(o.Dir))
}

// Create implements archive.Store.
func (o Objects) Create(ctx context.Context, name string, content []byte) error {
	return o.Put(ctx, name, bytes.NewReader(content), -1)
}

// Get implements archive.Store.
func (o Objects) Get(_ context.Context, name string) (io.ReadCloser, int64, error) {
	file, err := o.FS.Open(o.path(name))
	if err != nil {
		return nil, 0, err
	}
	file.Evict(0, 0)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	return io.NopCloser(bytes.NewReader(data)), int64(len(data)), errors.Join(err, file.Close())
}

// List implements archive.Store.
func (o Objects) List(_ context.Context, folder string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		entries, err := o.FS.List(o.Dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield("", err)
			return
		}
		var names []string
		for _, e := range entries {
			rest, within := strings.CutPrefix(strings.ReplaceAll(e.Name, "+", "/"), folder+"/")
			if within || folder == "" {
				name, _, _ := strings.Cut(rest, "/")
				names = append(names, name)
			}
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			if !yield(name, nil) {
				return
			}
		}
	}
}

// Delete implements archive.Store.
func (o Objects) Delete(_ context.Context, name string) error {
	if err := o.FS.Remove(o.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Stamp implements archive.Store. No backup is registered, so none needs one.
func (Objects) Stamp(context.Context, string) (string, error) { return "", errors.ErrUnsupported }

// Host implements archive.Store.
func (Objects) Host() (string, error) { return "", errors.ErrUnsupported }
