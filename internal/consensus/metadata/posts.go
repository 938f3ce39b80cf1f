package metadata

import (
	"maps"
	"slices"
	"strings"
)

// MaxPostsBytes bounds the encoding of one subscription's Posts.
const MaxPostsBytes = 16 << 10

// overflow is the only post of Posts that have passed that bound. No worker fills it.
const overflow = "*"

// Posts says what a subscription's workers read. A post is HOLDER/PREFIX, for the name in a worker's credentials
// and a prefix of its keys. Each has the most workers that have filled it at once. Nobody changes a Posts.
type Posts map[string]uint32

// PostsOf returns those of one worker.
func PostsOf(holder string, prefixes []string) Posts {
	posts := Posts{}
	for _, prefix := range prefixes {
		posts[holder+"/"+prefix] = 1
	}
	return posts
}

// FilledBy reports whether some prefixes select all keys of every post, whoever holds it.
func (p Posts) FilledBy(prefixes []string) bool {
	for post := range p {
		_, needed, _ := strings.Cut(post, "/")
		if !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(needed, prefix) }) {
			return false
		}
	}
	return true
}

// Overflowed reports whether there have been too many to record.
func (p Posts) Overflowed() bool { return p[overflow] > 0 }

// Lacks reports whether to join others would change p.
func (p Posts) Lacks(others Posts) bool {
	for post, workers := range others {
		if workers > p[post] {
			return !p.Overflowed()
		}
	}
	return false
}

// Join returns the higher number for each post.
func (p Posts) Join(others Posts) Posts {
	if !p.Lacks(others) {
		return p
	}
	all := maps.Clone(others)
	for post, workers := range p {
		all[post] = max(all[post], workers)
	}
	if all.Overflowed() || all.Bytes() > MaxPostsBytes {
		return Posts{overflow: 1}
	}
	return all
}

// Bytes returns the size of the encoding.
func (p Posts) Bytes() int { return len(encode(p)) }
