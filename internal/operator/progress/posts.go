package progress

// A worker takes the place only of one with the same credentials, whose keys it reads too. So beside the number of
// a name's workers, the board counts them for each holder and prefix. That pair is a post.

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A worker's prefixes are many if they take over manyBytes, at bytesPerPost more for each.
	manyBytes    = 192
	bytesPerPost = 16
)

// duty is what a worker reads. It is zero for one that has only reported, and has not said.
type duty struct {
	// prefixes has none that starts with another. It has "" for all keys.
	prefixes []string
	// digest, if they are many, has one prefix that stands for them all where they find no room.
	digest []string
}

func dutyOf(keys []string) duty {
	if len(keys) == 0 {
		keys = []string{""}
	}
	var prefixes []string
	bytes := 0
	for _, key := range slices.Sorted(slices.Values(keys)) {
		if len(prefixes) == 0 || !strings.HasPrefix(key, prefixes[len(prefixes)-1]) {
			prefixes, bytes = append(prefixes, key), bytes+len(key)+bytesPerPost
		}
	}
	if bytes <= manyBytes {
		return duty{prefixes: prefixes}
	}
	digest := fmt.Sprintf("\x00%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", prefixes)))
	return duty{prefixes, []string{digest}}
}

func (r *Reader) post(prefix string) string { return identity.FoldName(r.who.Holder) + "/" + prefix }

// staff has workers' lives by the posts that they name. Those who name none are under their bare holder.
type staff map[string][]life

func (s staff) add(r *Reader, l life) {
	if r.duty.prefixes == nil {
		holder := identity.FoldName(r.who.Holder)
		s[holder] = append(s[holder], l)
	}
	for _, prefix := range slices.Concat(r.duty.prefixes, r.duty.digest) {
		post := r.post(prefix)
		s[post] = append(s[post], l)
	}
}

// at returns the lives of those who read all keys of a post.
func (s staff) at(post string) (lives []life) {
	for end := strings.Index(post, "/") + 1; end <= len(post); end++ {
		lives = append(lives, s[post[:end]]...)
	}
	return lives
}

// posts returns those on record, raised to how many have filled those of some workers at once.
func (s staff) posts(recorded facts.Posts, workers []*Reader) facts.Posts {
	counted := facts.Posts{}
	count := func(r *Reader, prefixes []string) facts.Posts {
		own := facts.Posts{}
		for _, prefix := range prefixes {
			post := r.post(prefix)
			if counted[post] == 0 {
				counted[post] = atOnce(s.at(post))
			}
			own[post] = counted[post]
		}
		return own
	}
	for _, r := range workers {
		// A replica of v0.4.0 begins with all keys, whichever it applies.
		if r.who.ReadsFormat == uint32(stream.Format5) && slices.Contains(r.duty.prefixes, "") {
			continue
		}
		if len(r.duty.digest) == 0 || recorded[r.post(r.duty.digest[0])] == 0 {
			own := count(r, r.duty.prefixes)
			if len(r.duty.digest) == 0 || !recorded.Lacks(own) || hasRoom(recorded.Join(own)) {
				recorded = recorded.Join(own)
				continue
			}
		}
		recorded = recorded.Join(count(r, r.duty.digest))
	}
	return recorded
}

// hasRoom leaves half of it to digests.
func hasRoom(posts facts.Posts) bool {
	return !posts.Overflowed() && posts.Bytes() <= facts.MaxPostsBytes/2
}
