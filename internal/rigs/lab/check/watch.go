package check

import (
	"sync"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
)

// WatchDisk returns fs with every write searched for marked commands, and every
// sync of one recorded. It goes outside anything that delays syncs. Call it once.
func (l *NodeLog) WatchDisk(fs vfs.FS) (vfs.FS, error) {
	out, err := newRecorder(l.dir, l.id, diskFile)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.disk = &diskLog{out: out}
	return watchedFS{fs, l.disk}, nil
}

type watchedFS struct {
	vfs.FS
	log *diskLog
}

func (w watchedFS) Create(name string) (vfs.File, error) { return w.watch(name, w.FS.Create) }
func (w watchedFS) Open(name string) (vfs.File, error)   { return w.watch(name, w.FS.Open) }

func (w watchedFS) watch(name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	// An earlier process may have left writes for this one to sync.
	return &watchedFile{File: f, log: w.log, key: fingerprint([]byte(name)), unsynced: true}, nil
}

type watchedFile struct {
	vfs.File
	log *diskLog
	key uint32

	mu       sync.Mutex // guards unsynced; a sync holds it, so it covers no later write
	unsynced bool
}

func (f *watchedFile) WriteAt(offset int64, parts ...[]byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unsynced = f.log.wrote(f.key, parts...) || f.unsynced
	return f.File.WriteAt(offset, parts...)
}

func (f *watchedFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	began := time.Now()
	err := f.File.Sync()
	if err == nil && f.unsynced {
		f.unsynced = false
		f.log.synced(f.key, time.Now(), time.Since(began))
	}
	return err
}
