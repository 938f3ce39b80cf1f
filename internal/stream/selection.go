package stream

import (
	"slices"
	"sort"
	"strings"
)

// Selection is Prefixes in a form in which a key is looked up by bisection. The zero one selects all.
type Selection struct {
	// sorted has no prefix that starts with another. So only the last that is not above a key can select it.
	sorted []string
}

// Selection returns one that selects what the prefixes do.
func (p Prefixes) Selection() (s Selection) {
	if p.Select(nil) {
		return s
	}
	for _, prefix := range slices.Sorted(slices.Values(p)) {
		if len(s.sorted) == 0 || !strings.HasPrefix(prefix, s.sorted[len(s.sorted)-1]) {
			s.sorted = append(s.sorted, prefix)
		}
	}
	return s
}

// All reports whether it selects every command.
func (s Selection) All() bool { return s.sorted == nil }

// Select reports whether it selects a key.
func (s Selection) Select(key []byte) bool {
	if s.All() {
		return true
	}
	above := s.firstAbove(0, key)
	return above > 0 && startsWith(key, s.sorted[above-1])
}

// firstAbove returns the place of the first prefix that sorts after a key. That must not be before from.
func (s Selection) firstAbove(from int, key []byte) int {
	rest := s.sorted[from:]
	if len(rest) == 0 || rest[0] > string(key) {
		return from
	}
	return from + sort.Search(len(rest), func(i int) bool { return rest[i] > string(key) })
}

func startsWith[A, B string | []byte](text A, prefix B) bool {
	return len(text) >= len(prefix) && string(text[:len(prefix)]) == string(prefix)
}
