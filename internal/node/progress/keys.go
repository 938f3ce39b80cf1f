package progress

// Without an id, only its keys tell a worker's next process from another worker. It may gain keys. One that lacks
// some of its predecessor's cannot speak for those, so the worker is shared. The roster has them too: see fleet/keys.go.

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
)

// compareKeys takes those of a process that works.
func (w *worker) compareKeys(r *Reader) {
	if w.id != "" || r.keys == nil || r != w.newest || slices.Equal(r.keys, w.keys) {
		return
	}
	if w.lacksKeys(r) {
		w.share()
	}
	w.keys, w.declaredKeys = r.keys, declarable(w.Holder, r.keys)
	w.board.announce()
}

// lacksKeys reports whether a process has told keys that leave out some of the worker's.
func (w *worker) lacksKeys(r *Reader) bool {
	return r.keys != nil && !slices.Equal(r.keys, w.keys) && !metadata.PostsOf("", w.keys).FilledBy(r.keys) &&
		!slices.Equal(declarable(w.Holder, r.keys), w.keys) // After a restart, that may be all that it knows of them.
}

// fewestPrefixes returns, in order, those that begin with no other. The empty one stands for all keys.
func fewestPrefixes(keys stream.Prefixes) (fewest []string) {
	if len(keys) == 0 {
		return []string{""}
	}
	for _, key := range slices.Sorted(slices.Values(keys)) {
		if len(fewest) == 0 || !strings.HasPrefix(key, fewest[len(fewest)-1]) {
			fewest = append(fewest, key)
		}
	}
	return fewest
}

// declarable returns some prefixes or, if they would leave the roster no room for more, one that stands for exactly those.
func declarable(holder string, prefixes []string) []string {
	if metadata.PostsOf(holder, prefixes).Bytes() <= metadata.MaxPostsBytes/2 {
		return prefixes
	}
	return []string{fmt.Sprintf("\x00%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", prefixes)))}
}

// Keys returns, by name, the prefixes to declare for each listed worker that has no id, and has said what it reads.
func (b *Board) Keys() map[string][]string {
	b.lock()
	defer b.mu.Unlock()
	keys := map[string][]string{}
	for name, workers := range b.workers {
		if w := workers[""]; w != nil && w.listed && w.declaredKeys != nil {
			keys[name] = w.declaredKeys
		}
	}
	return keys
}
