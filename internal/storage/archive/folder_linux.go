package archive

import (
	"context"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Stamp implements Store. Two new volumes may give a file the same number, but no program can set its time of birth.
func (f Folder) Stamp(_ context.Context, name string) (string, error) {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, f.path(name), 0, unix.STATX_INO|unix.STATX_BTIME, &info); err != nil {
		return "", &fs.PathError{Op: "statx", Path: f.path(name), Err: err}
	}
	return fmt.Sprint(info.Ino, info.Btime.Sec, info.Btime.Nsec), nil
}
