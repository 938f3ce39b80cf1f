package archive

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAStampTellsACopyWithOrWithoutBirthTimes(t *testing.T) {
	original := unix.Statx_t{Ino: 12, Ctime: unix.StatxTimestamp{Sec: 1}}
	other := unix.Statx_t{Ino: 12, Ctime: unix.StatxTimestamp{Sec: 2}}
	if stampOf(original) == stampOf(other) {
		t.Error("without birth times, a copy with the same inode passes for its original")
	}
	other.Mask, other.Btime = unix.STATX_BTIME, unix.StatxTimestamp{Sec: 7, Nsec: 8}
	if got := stampOf(other); got != "12 7 8" {
		t.Errorf("the stamp is %q, which the marks of v0.5.0 do not have", got)
	}
}
