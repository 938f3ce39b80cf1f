// Package faultfs has file systems that fail on demand: Memory for tests and
// the simulator, and Disk for real processes in the lab.
package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/vfs"
)

// ErrDead is for a hook to return from the moment at which a process is to die
// in mid-call. Unlike after any other error, a later sync still works.
var ErrDead = errors.New("the process is dead")

// Op is a kind of operation that changes the disk.
type Op int

// The operations that a Memory's hook sees.
const (
	OpName    Op = iota // Create, Rename or Remove.
	OpWrite             // A failed one may write a part.
	OpSync              // A failed one leaves data that reads well and is never durable.
	OpSyncDir           // A failed one does nothing.
)

// Memory is a file system in memory that knows what is durable. Given the same
// calls and random source, it does the same.
type Memory struct {
	mu       sync.Mutex // Guards all fields, and every inode.
	rng      *rand.Rand
	names    map[string]*inode // As programs see them.
	durable  map[string]*inode // As of each folder's last SyncDir.
	unsynced []nameChange      // What leads from durable to names.
	locked   map[string]bool
	boots    int
	capacity int64
	now      time.Time
	hook     func(op Op, name string) error
}

// nameChange atomically removes one name and sets another; either may be empty.
type nameChange struct {
	dir, remove, set string
	inode            *inode
}

func (c nameChange) apply(names map[string]*inode) {
	delete(names, c.remove)
	if c.set != "" {
		names[c.set] = c.inode
	}
}

// NewMemory returns an empty file system whose faults are drawn from rng.
func NewMemory(rng *rand.Rand) *Memory {
	return &Memory{
		rng: rng, capacity: math.MaxInt64,
		names: map[string]*inode{}, durable: map[string]*inode{}, locked: map[string]bool{},
	}
}

// SetHook has hook called before each operation that changes the disk. If it
// returns an error, the operation fails with it. It must not call m.
func (m *Memory) SetHook(hook func(op Op, name string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// SetCapacity makes writes fail with ENOSPC once all files hold that many bytes.
func (m *Memory) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// SetTime sets the time that writes stamp on files.
func (m *Memory) SetTime(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now = now
}

// Kill releases all locks, as the death of a process does.
func (m *Memory) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.locked)
}

// PowerCut keeps what was synced and a random part of the rest, in any order,
// releases all locks and changes the boot id.
func (m *Memory) PowerCut() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.unsynced {
		if m.rng.IntN(2) == 0 {
			c.apply(m.durable)
		}
	}
	m.names, m.unsynced = maps.Clone(m.durable), nil
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		m.names[name].cut(m.rng)
	}
	clear(m.locked)
	m.boots++
}

// Snapshot is the content of a folder, by file name.
type Snapshot map[string][]byte

// Snapshot copies a folder.
func (m *Memory) Snapshot(dir string) Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := Snapshot{}
	for name, n := range m.names {
		if filepath.Dir(name) == dir {
			s[filepath.Base(name)] = slices.Clone(n.data)
		}
	}
	return s
}

// Replace durably gives a folder the content of s, which may be nil.
func (m *Memory) Replace(dir string, s Snapshot) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncNames(dir)
	for name := range m.names {
		if filepath.Dir(name) == dir {
			m.change(nameChange{dir: dir, remove: name})
		}
	}
	for name, data := range s {
		n := &inode{data: slices.Clone(data), synced: len(data), modified: m.now}
		m.change(nameChange{dir: dir, set: filepath.Join(dir, name), inode: n})
	}
	m.syncNames(dir)
}

// Spoil changes a byte of a file, also for those who have it open.
func (m *Memory) Spoil(name string, offset int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.names[name].data[offset]++
}

func (m *Memory) change(c nameChange) {
	c.apply(m.names)
	m.unsynced = append(m.unsynced, c)
}

func (m *Memory) syncNames(dir string) {
	m.unsynced = slices.DeleteFunc(m.unsynced, func(c nameChange) bool {
		if c.dir == dir {
			c.apply(m.durable)
		}
		return c.dir == dir
	})
}

func (m *Memory) fault(op Op, name string) error {
	if m.hook == nil {
		return nil
	}
	return m.hook(op, name)
}

func missing(name string) error { return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist} }

// Create implements vfs.FS.
func (m *Memory) Create(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.fault(OpName, name); err != nil {
		return nil, err
	}
	n := &inode{modified: m.now}
	m.change(nameChange{dir: filepath.Dir(name), set: name, inode: n})
	return &memoryFile{fs: m, inode: n, name: name}, nil
}

// Open implements vfs.FS.
func (m *Memory) Open(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[name] == nil {
		return nil, missing(name)
	}
	return &memoryFile{fs: m, inode: m.names[name], name: name}, nil
}

// Rename implements vfs.FS.
func (m *Memory) Rename(oldName, newName string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[oldName] == nil {
		return missing(oldName)
	}
	if err := m.fault(OpName, oldName); err != nil {
		return err
	}
	m.change(nameChange{dir: filepath.Dir(oldName), remove: oldName, set: newName, inode: m.names[oldName]})
	return nil
}

// Remove implements vfs.FS.
func (m *Memory) Remove(name string) error { return m.Rename(name, "") }

// MakeDir implements vfs.FS. Every folder exists.
func (*Memory) MakeDir(string) error { return nil }

// MakePrivateDir implements vfs.FS. There is only one user.
func (*Memory) MakePrivateDir(string) error { return nil }

// List implements vfs.FS.
func (m *Memory) List(dir string) ([]vfs.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var entries []vfs.Entry
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		if n := m.names[name]; filepath.Dir(name) == dir {
			entries = append(entries, vfs.Entry{Name: filepath.Base(name), Size: int64(len(n.data)), Modified: n.modified})
		}
	}
	return entries, nil
}

// SyncDir implements vfs.FS.
func (m *Memory) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.fault(OpSyncDir, dir); err != nil {
		return err
	}
	m.syncNames(dir)
	return nil
}

type memoryLock struct {
	fs  *Memory
	dir string
}

func (l memoryLock) Close() error {
	l.fs.mu.Lock()
	defer l.fs.mu.Unlock()
	delete(l.fs.locked, l.dir)
	return nil
}

// Lock implements vfs.FS.
func (m *Memory) Lock(dir string) (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locked[dir] {
		return nil, vfs.ErrLocked
	}
	m.locked[dir] = true
	return memoryLock{fs: m, dir: dir}, nil
}

// Free implements vfs.FS.
func (m *Memory) Free(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free(), nil
}

func (m *Memory) free() int64 {
	free := m.capacity
	if free < math.MaxInt64 {
		for _, n := range m.names {
			free -= int64(len(n.data))
		}
	}
	return max(free, 0)
}

// BootID implements vfs.FS.
func (m *Memory) BootID() (string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return strconv.Itoa(m.boots), nil
}

var errFull = &fs.PathError{Op: "write", Path: "memory", Err: syscall.ENOSPC}
