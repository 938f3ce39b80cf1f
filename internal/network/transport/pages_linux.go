package transport

import (
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newPages returns a file in memory that holds b, or nil if the system has no room. Nothing writes to it again,
// and a socket keeps the pages that it was given after the file is closed.
func newPages(b []byte) *os.File {
	fd, err := unix.MemfdCreate("tidewater-parcel", unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), "parcel")
	if _, err := file.Write(b); err != nil {
		_ = file.Close() // nothing in it is wanted
		return nil
	}
	return file
}

// WritePages implements pager.
func (s *socket) WritePages(head []byte, pages *os.File, bytes int) (written int, err error) {
	s.writing.mu.Lock()
	defer s.writing.mu.Unlock()
	var offset int64
	ended := s.raw.Write(func(fd uintptr) bool {
		for err == nil && offset < int64(bytes) {
			var n uintptr
			var errno unix.Errno
			if written < len(head) {
				n, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&head[written])), uintptr(len(head)-written), unix.MSG_MORE, 0, 0)
			} else {
				n, _, errno = unix.RawSyscall6(unix.SYS_SENDFILE, fd, pages.Fd(), uintptr(unsafe.Pointer(&offset)), uintptr(int64(bytes)-offset), 0, 0)
			}
			switch {
			case errno == unix.EAGAIN:
				return false
			case errno == unix.EINTR:
			case errno != 0:
				err = os.NewSyscallError("socket", errno)
			case n == 0:
				err = io.ErrUnexpectedEOF
			default:
				written += int(n)
			}
		}
		return true
	})
	if ended != nil {
		return written, ended
	}
	return written, err
}
