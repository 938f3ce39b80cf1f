package latest

import (
	"slices"
	"strings"
)

// prefixes are the keys of a view. They are sorted, and none starts with another, so equal sets of keys are equal lists.
type prefixes []string

func prefixesOf(given []string) (p prefixes) {
	for _, prefix := range slices.Sorted(slices.Values(given)) {
		if !p.cover(prefix) {
			p = append(p, prefix)
		}
	}
	return p
}

// cover reports whether they have a key, and so all keys that start with it.
func (p prefixes) cover(key string) bool {
	place, found := slices.BinarySearch(p, key)
	return found || place > 0 && strings.HasPrefix(key, p[place-1])
}

func (p prefixes) coverAll(others prefixes) bool {
	return !slices.ContainsFunc(others, func(prefix string) bool { return !p.cover(prefix) })
}
