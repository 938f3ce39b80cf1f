//go:build !linux

package transport

import "os"

func newPages([]byte) *os.File { return nil }
