package archive

import (
	"context"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// Stamp implements Store. Two new volumes may give a file the same number, but no program can set its time of birth.
// Where there is none, the time of its last change serves, which no program can set either. A chmod then makes it a copy.
func (f Folder) Stamp(_ context.Context, name string) (string, error) {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, f.path(name), 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &info); err != nil {
		return "", &fs.PathError{Op: "statx", Path: f.path(name), Err: err}
	}
	if info.Mask&unix.STATX_BTIME == 0 { // Such a file system may count whole seconds. No later copy must get this one.
		const tick = 1100 * time.Millisecond
		time.Sleep(min(tick, tick-time.Since(time.Unix(info.Ctime.Sec, 0))))
	}
	return stampOf(info), nil
}

func stampOf(info unix.Statx_t) string {
	at := info.Btime
	if info.Mask&unix.STATX_BTIME == 0 {
		at = info.Ctime
	}
	return fmt.Sprint(info.Ino, at.Sec, at.Nsec)
}
