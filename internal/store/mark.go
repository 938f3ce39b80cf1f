package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/vfs"
)

// DefaultMarkDir returns a folder of this user's that no disk image includes.
func DefaultMarkDir() string {
	parent := "/dev/shm"
	if runtime.GOOS != "linux" {
		parent = os.TempDir()
	}
	return filepath.Join(parent, fmt.Sprintf("tidewater-%d", os.Getuid()))
}

// MarkFile returns where in a folder of marks a core's lies.
func MarkFile(dir, cluster string, core record.Core) string {
	sum := sha256.Sum256([]byte(cluster))
	return filepath.Join(dir, fmt.Sprintf("%x-%d.mark", sum[:12], core))
}

// mark is the file, outside the data folder, that says how far the log was
// synced since this boot. It is named after the core and not after the folder,
// so that running from one copy of a folder disproves all others.
//
//	boot id | log id 8 | position 24 | checksum 4
type mark struct {
	fs     vfs.FS
	path   string
	prefix []byte   // The boot id and the log id.
	file   vfs.File // Nil unless the mark is being kept.
}

func newMark(fs vfs.FS, dir string, m meta) (mark, error) {
	boot, err := fs.BootID()
	if err != nil {
		return mark{}, fmt.Errorf("reading the boot id: %w", err)
	}
	if err := fs.MakeDir(dir); err != nil {
		return mark{}, fmt.Errorf("making the mark's folder: %w", err)
	}
	path := MarkFile(dir, m.identity.Cluster, m.identity.Core)
	return mark{fs: fs, path: path, prefix: codec.AppendFixed(codec.AppendBytes(nil, boot), m.logID)}, nil
}

// read returns the position in a mark of this boot and this log, if there is one.
func (m *mark) read() (position, bool) {
	data, err := vfs.ReadFile(m.fs, m.path)
	r := unseal(data)
	prefix, at := r.Take(len(m.prefix)), readPosition(r)
	return at, err == nil && r.Close() == nil && string(prefix) == string(m.prefix)
}

func (m *mark) encode(at position) []byte { return sealed(at.append(cloneOrNil(m.prefix))) }

// keep sets the mark, and has advance move it from now on.
func (m *mark) keep(at position) error {
	if m.file != nil {
		return m.advance(at)
	}
	// A rename, so that dying here leaves the earlier mark.
	file, err := m.fs.Create(m.path + temporarySuffix)
	if err != nil {
		return err
	}
	m.file = file
	if err := m.advance(at); err != nil {
		return err
	}
	return m.fs.Rename(m.path+temporarySuffix, m.path)
}

func (m *mark) advance(at position) error {
	if m.file == nil {
		return nil
	}
	return m.file.WriteAt(0, m.encode(at))
}

func (m *mark) remove() error {
	if m.fs == nil {
		return nil // A log that is being made has no mark.
	}
	err := m.fs.Remove(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, m.close())
}

func (m *mark) close() error { return closeFile(&m.file) }

// closeFile closes and forgets a file, if there is one.
func closeFile(file *vfs.File) error {
	f := *file
	if *file = nil; f == nil {
		return nil
	}
	return f.Close()
}
