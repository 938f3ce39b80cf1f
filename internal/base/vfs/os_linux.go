package vfs

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// corruptions are how file systems and the block layer report bad metadata, checksums and media.
var corruptions = []unix.Errno{unix.EUCLEAN, unix.EBADMSG, unix.ENODATA, unix.EILSEQ}

// BootID implements FS.
func (OS) BootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

func (f osFile) Sync() error {
	for {
		switch err := f.control(unix.Fdatasync); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

// startWriting is only a hint. It does not wait for the disk, so it leaves any
// error of the disk's for Sync to report.
func (f osFile) startWriting(offset, length int64) {
	_ = f.control(func(fd int) error { return unix.SyncFileRange(fd, offset, length, unix.SYNC_FILE_RANGE_WRITE) })
}

func (f osFile) Evict(offset, length int64) {
	_ = f.control(func(fd int) error { return unix.Fadvise(fd, offset, length, unix.FADV_DONTNEED) }) // Only a hint.
}

// freeBytes counts in fragments. Bsize is the best size for a write, which a network
// or FUSE file system may make far larger.
// No byte is of use without a file to put it in. Some file systems have no limit on those, and report none.
func freeBytes(s *unix.Statfs_t) int64 {
	free := int64(s.Bavail * uint64(s.Frsize))
	if s.Files > 0 && s.Ffree < fewInodes {
		return min(free, max(int64(s.Ffree)-spareInodes, 0)*bytesPerInode)
	}
	return free
}

const (
	// With fewInodes left, each counts for bytesPerInode. That is too little for new commands, and enough for what is under way.
	fewInodes     = 32
	bytesPerInode = 8 << 20
	// spareInodes are for the temporary files of a trim.
	spareInodes = 8
)
