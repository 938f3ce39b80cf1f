package stream

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// MaxPrefixes is the most that a reader may ask for.
const MaxPrefixes = 256

// LeasePrefix starts the keys of package lease.
const LeasePrefix = "tidewater/lease/"

// ErrBadKey refuses a key, or a prefix of keys.
var ErrBadKey = errors.New("a key is at most 255 bytes of UTF-8")

// CheckKey accepts a command's key. The empty one is none.
func CheckKey(key string) error {
	if len(key) > MaxKeyBytes || !utf8.ValidString(key) {
		return fmt.Errorf("%w, and %.40q, of %d bytes, is not", ErrBadKey, key, len(key))
	}
	return nil
}

// Prefixes select the commands whose keys start with one of them. If there are none, they select all.
type Prefixes []string

// Check accepts those of a reader.
func (p Prefixes) Check() error {
	if len(p) > MaxPrefixes {
		return fmt.Errorf("a reader may ask for %d prefixes of keys, not %d", MaxPrefixes, len(p))
	}
	for _, prefix := range p {
		if err := CheckKey(prefix); err != nil {
			return err
		}
	}
	return nil
}

// Select reports whether they select a key. It tries each in turn: for many keys, make a Selection.
func (p Prefixes) Select(key []byte) bool {
	return len(p) == 0 || slices.ContainsFunc(p, func(prefix string) bool { return startsWith(key, prefix) })
}
