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
)

const (
	// A worker whose prefixes take more room than maxBriefBytes, at bytesPerPost more for each, has one post for them all.
	maxBriefBytes = 192
	bytesPerPost  = 16
)

// Brief returns a few short prefixes that stand for a worker's in a report.
func Brief(keys []string) []string { return dutyOf(keys).brief }

// duty is what a worker reads. It is zero for one that has only reported, and has not said.
type duty struct {
	// prefixes has none that starts with another. It has "" for all keys.
	prefixes []string
	// brief is the same, or else one that is made of their digest.
	brief []string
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
	if bytes <= maxBriefBytes {
		return duty{prefixes, prefixes}
	}
	digest := fmt.Sprintf("\x00%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", prefixes)))
	return duty{append(prefixes, digest), []string{digest}}
}

func (r *Reader) post(prefix string) string { return identity.FoldName(r.who.Holder) + "/" + prefix }

// staff has workers' lives by the posts that they name. Those who name none are under their bare holder.
type staff map[string][]life

func (s staff) add(r *Reader, l life) {
	if r.duty.prefixes == nil {
		holder := identity.FoldName(r.who.Holder)
		s[holder] = append(s[holder], l)
	}
	for _, prefix := range r.duty.prefixes {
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

// posts returns how many have filled those of some workers at once.
func (s staff) posts(workers []*Reader) facts.Posts {
	posts := facts.Posts{}
	for _, r := range workers {
		for _, prefix := range r.duty.brief {
			if post := r.post(prefix); posts[post] == 0 {
				posts[post] = atOnce(s.at(post))
			}
		}
	}
	return posts
}

// fills takes a worker that reads at a standby, and does not report its keys, to have kept them.
func (s staff) fills(posts facts.Posts) bool {
	for post, needed := range posts {
		holder, _, _ := strings.Cut(post, "/")
		if atOnce(append(s.at(post), s[holder]...)) < needed {
			return false
		}
	}
	return true
}
