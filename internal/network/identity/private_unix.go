//go:build unix

package identity

import (
	"fmt"
	"os"
	"syscall"
)

// checkPrivate refuses a file that users other than its owner can read or write.
// Root may let a group read it, which is how service managers hand over a secret.
func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	forbidden := os.FileMode(0o066)
	if info.Sys().(*syscall.Stat_t).Uid == 0 {
		forbidden = 0o026
	}
	if mode := info.Mode().Perm(); mode&forbidden != 0 {
		return fmt.Errorf("other users have access to its key (mode %04o); run chmod 600 on it, and replace the key if they may have read it", mode)
	}
	return nil
}
