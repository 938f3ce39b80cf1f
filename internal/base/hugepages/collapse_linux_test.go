package hugepages

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyPagesThatAreNearlyFullBecomeHuge(t *testing.T) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		t.Skip("this system gives huge pages to all, or to none")
	}
	memory, err := unix.Mmap(-1, 0, 4*hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	start := uintptr(unsafe.Pointer(&memory[0]))
	skip := -start % hugeBytes
	pages, start := memory[skip:], start+skip
	const tenth = hugeBytes / 10
	pages[2*hugeBytes] = 1
	if err := unix.Madvise(pages[2*hugeBytes:3*hugeBytes], unix.MADV_COLLAPSE); err != nil {
		t.Skip("this system has no huge page to give:", err)
	}
	text := bytes.Repeat([]byte{7}, 9*tenth)
	copy(pages, text)
	copy(pages[hugeBytes:], text[:5*tenth])
	collapse()
	if full, half := fillOf(start), fillOf(start+hugeBytes); full != 1 || half > 0.6 || !bytes.HasPrefix(pages, text) {
		t.Errorf("%.2f of the full page is in memory, and %.2f of the half, or bytes have changed", full, half)
	}
}
