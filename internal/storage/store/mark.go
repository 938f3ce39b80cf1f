package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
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
	prefix []byte // The boot id and the log id.

	mu   sync.Mutex // Guards the fields below.
	file vfs.File   // Nil unless the mark is being kept.
	at   position
	// spared says that the file is that of the log which a draft or an empty one is to replace, and is left alone.
	// Those have no part in any history yet, so they disprove nothing, and a restore can be given up.
	spared bool
}

// place says where the mark of a log lies.
func (m *mark) place(fs vfs.FS, dir string, of meta) error {
	boot, err := fs.BootID()
	if err != nil {
		return fmt.Errorf("reading the boot id: %w", err)
	}
	m.fs, m.path = fs, MarkFile(dir, of.identity.Cluster, of.identity.Core)
	m.prefix = codec.AppendFixed(codec.AppendBytes(nil, boot), of.logID)
	return m.makeFolder()
}

// makeFolder refuses a folder in which another user could plant or swap a mark.
func (m *mark) makeFolder() error {
	if err := m.fs.MakePrivateDir(filepath.Dir(m.path)); err != nil {
		return fmt.Errorf("the folder for the mark: %w; remove it, or name another with --mark-dir", err)
	}
	return nil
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
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spared = false
	if m.at = at; m.file != nil {
		return m.file.WriteAt(0, m.encode(at))
	}
	return m.create()
}

// create ends with a rename, so that dying here leaves the earlier mark.
func (m *mark) create() error {
	if err := m.makeFolder(); err != nil {
		return err
	}
	file, err := m.fs.Create(m.path + temporarySuffix)
	if err != nil {
		return err
	}
	if err = file.WriteAt(0, m.encode(m.at)); err == nil {
		err = m.fs.Rename(m.path+temporarySuffix, m.path)
	}
	if err == nil {
		file, m.file = m.file, file
	}
	return errors.Join(err, closeFile(&file))
}

func (m *mark) advance(at position) (kept bool, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.at = at; m.file == nil {
		return false, nil
	}
	return true, m.file.WriteAt(0, m.encode(at))
}

// RenewMark makes the mark again if somebody has deleted it, as cleaners of
// temporary files do, and reports whether it had to.
func (l *Log) RenewMark() (renewed bool, err error) {
	m := &l.mark
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.file == nil {
		return false, nil
	}
	if _, err := vfs.ReadFile(m.fs, m.path); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	err = m.create()
	return err == nil, err
}

func (m *mark) remove() error {
	if m.fs == nil {
		return nil // A log that is being made has no mark.
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.spared {
		return nil
	}
	return errors.Join(ignoreMissing(m.fs.Remove(m.path)), closeFile(&m.file))
}

// removeSpared is for a log that is about to join a history.
func (m *mark) removeSpared() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.spared {
		return nil
	}
	err := ignoreMissing(m.fs.Remove(m.path))
	m.spared = err != nil
	return err
}

func (m *mark) close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return closeFile(&m.file)
}

// closeFile closes and forgets a file, if there is one.
func closeFile(file *vfs.File) error {
	f := *file
	if *file = nil; f == nil {
		return nil
	}
	return f.Close()
}
