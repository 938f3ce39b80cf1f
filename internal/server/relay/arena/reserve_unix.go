//go:build unix

package arena

import "golang.org/x/sys/unix"

func reserve(bytes int) ([]byte, error) {
	return unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}

func unreserve(memory []byte) { _ = unix.Munmap(memory) } // fails only for what Mmap did not return
