package vfs

import (
	"errors"
	"os"
)

// Scratch is a file in the folder for temporary files, which is gone once it is closed.
type Scratch struct {
	*os.File
	named bool
}

// NewScratch makes a Scratch. Where an open file can lose its name, no crash leaves it behind.
func NewScratch(prefix string) (*Scratch, error) { return newScratch(prefix, os.Remove) }

// newScratch takes the way to remove an open file, which fails on Windows.
func newScratch(prefix string, removeOpen func(string) error) (*Scratch, error) {
	file, err := os.CreateTemp("", prefix)
	if err != nil {
		return nil, err
	}
	return &Scratch{file, removeOpen(file.Name()) != nil}, nil
}

// Close deletes the file.
func (s *Scratch) Close() error {
	err := s.File.Close()
	if s.named {
		err = errors.Join(err, os.Remove(s.Name()))
	}
	return err
}
