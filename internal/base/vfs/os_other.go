//go:build !linux && !darwin

package vfs

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// Applications link the log's package on any system, but only cores use it.
var errNoCores = errors.New("cores run only on Linux and macOS")

var corruptions []syscall.Errno

func giveOwnerOf(os.FileInfo, *os.File) error { return nil }

// Create implements FS.
func (OS) Create(string) (File, error) { return nil, errNoCores }

// Open implements FS.
func (OS) Open(string) (File, error) { return nil, errNoCores }

// MakePrivateDir implements FS.
func (OS) MakePrivateDir(string) error { return errNoCores }

// Lock implements FS.
func (OS) Lock(string) (io.Closer, error) { return nil, errNoCores }

// Free implements FS.
func (OS) Free(string) (int64, error) { return 0, errNoCores }

// BootID implements FS.
func (OS) BootID() (string, error) { return "", errNoCores }
