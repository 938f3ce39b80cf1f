package vfs

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
)

// scratchPageBytes is how much of a Scratch one checksum covers.
const scratchPageBytes = 16 << 10

// Scratch is a file in the folder for temporary files, which is gone once it is closed. It gives
// back the bytes that were written, or an error. It is safe for concurrent use.
type Scratch struct {
	file  *os.File
	named bool

	mu   sync.Mutex // guards the rest
	size int64
	sums []uint32
	// page is the last that was read and checked, and began at pageAt.
	page   []byte
	pageAt int64
}

// NewScratch makes a Scratch. Where an open file can lose its name, no crash leaves it behind.
func NewScratch(prefix string) (*Scratch, error) { return newScratch(prefix, os.Remove) }

// newScratch takes the way to remove an open file, which fails on Windows.
func newScratch(prefix string, removeOpen func(string) error) (*Scratch, error) {
	file, err := os.CreateTemp("", prefix)
	if err != nil {
		return nil, err
	}
	return &Scratch{file: file, named: removeOpen(file.Name()) != nil}, nil
}

// Size returns how much has been written.
func (s *Scratch) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size
}

// Write appends all of data, or nothing.
func (s *Scratch) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := s.file.WriteAt(data, s.size); err != nil {
		return 0, err
	}
	for rest := data; len(rest) > 0; {
		used := int(s.size % scratchPageBytes)
		if used == 0 {
			s.sums = append(s.sums, 0)
		}
		part, sum := rest[:min(len(rest), scratchPageBytes-used)], &s.sums[len(s.sums)-1]
		*sum = crc32.Update(*sum, crc32.IEEETable, part)
		rest, s.size = rest[len(part):], s.size+int64(len(part))
	}
	return len(data), nil
}

// ReadAt implements io.ReaderAt.
func (s *Scratch) ReadAt(to []byte, offset int64) (n int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n < len(to) {
		at := offset + int64(n)
		if at >= s.size {
			return n, io.EOF
		}
		if at < s.pageAt || at >= s.pageAt+int64(len(s.page)) {
			if err := s.load(at / scratchPageBytes); err != nil {
				return n, err
			}
		}
		n += copy(to[n:], s.page[at-s.pageAt:])
	}
	return n, nil
}

func (s *Scratch) load(number int64) error {
	s.pageAt = number * scratchPageBytes
	s.page = append(s.page[:0], make([]byte, min(s.size-s.pageAt, scratchPageBytes))...)
	_, err := s.file.ReadAt(s.page, s.pageAt)
	if err == nil && crc32.ChecksumIEEE(s.page) == s.sums[number] {
		return nil
	}
	s.page = nil
	return errors.Join(fmt.Errorf("the temporary file %s is damaged; check its disk", s.file.Name()), err)
}

// Close deletes the file.
func (s *Scratch) Close() error {
	err := s.file.Close()
	if s.named {
		err = errors.Join(err, os.Remove(s.file.Name()))
	}
	return err
}
