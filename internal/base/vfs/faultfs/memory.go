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
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
)

// ErrDead is for a hook to return from the moment at which a process is to die
// in mid-call. Unlike after any other error, a later sync still works.
var ErrDead = errors.New("the process is dead")

// Op is a kind of operation that changes the disk.
type Op int

// The operations that a Memory's hook sees. A failed sync is as on Linux: what it
// should have written stays readable but counts as clean, so the next sync succeeds
// without writing it. Data goes at an eviction, and names at a remount.
const (
	OpName  Op = iota // Create, Rename or Remove.
	OpWrite           // A failed one may write a part.
	OpSync
	OpSyncDir
)

// FailSync returns a hook that lets so many syncs of files and folders pass, and fails the
// next with EIO. If fatal, the process dies before it can act on that.
func FailSync(after int, fatal bool) func(Op, string) error {
	return func(op Op, _ string) error {
		if after < 0 && fatal {
			return ErrDead
		}
		if op == OpSync || op == OpSyncDir {
			if after--; after == -1 {
				return syscall.EIO
			}
		}
		return nil
	}
}

// Memory is a file system in memory that knows what is durable. Given the same
// calls and random source, it does the same.
type Memory struct {
	mu       lock // Guards all fields, and every inode.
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
	m := &Memory{
		rng: rng, capacity: math.MaxInt64,
		names: map[string]*inode{}, durable: map[string]*inode{}, locked: map[string]bool{},
	}
	m.mu.freed.L = &m.mu.mu
	return m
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
	m.keepSomeNames(m.unsynced)
	m.mount()
	m.boots++
}

// Remount writes all that is dirty, drops what failed to sync, and releases all locks.
func (m *Memory) Remount() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.unsynced {
		c.apply(m.durable)
	}
	for _, n := range m.durable {
		n.synced = len(n.data)
	}
	m.mount()
}

// DropCaches evicts every file, as a lack of memory may at any time.
func (m *Memory) DropCaches() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.names {
		n.evict(0, len(n.data))
	}
}

func (m *Memory) keepSomeNames(changes []nameChange) {
	for _, c := range changes {
		if m.rng.IntN(2) == 0 {
			c.apply(m.durable)
		}
	}
}

func (m *Memory) mount() {
	m.names, m.unsynced = maps.Clone(m.durable), nil
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		m.names[name].cut(m.rng)
	}
	clear(m.locked)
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
	for _, names := range []map[string]*inode{m.names, m.durable} {
		maps.DeleteFunc(names, func(name string, _ *inode) bool { return filepath.Dir(name) == dir })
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
	for _, c := range m.takeUnsynced(dir) {
		c.apply(m.durable)
	}
}

func (m *Memory) takeUnsynced(dir string) (taken []nameChange) {
	m.unsynced = slices.DeleteFunc(m.unsynced, func(c nameChange) bool {
		if c.dir == dir {
			taken = append(taken, c)
		}
		return c.dir == dir
	})
	return taken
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
	err := m.fault(OpSyncDir, dir)
	if err == nil {
		m.syncNames(dir)
	} else if !errors.Is(err, ErrDead) {
		m.keepSomeNames(m.takeUnsynced(dir))
	}
	return err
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
