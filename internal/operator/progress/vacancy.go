package progress

// A worker that reads at a standby may not tell its own node its keys. It then fills
// no post there, unless the standby tells await that it reads them.

import (
	"cmp"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
)

// keysBytes bounds a Company's vacancies, and its guests' prefixes.
const keysBytes = 8 << 10

// Vacancy is a post that lacks some workers, unless they are among those with some badges.
type Vacancy struct {
	Prefix     string
	Workers    uint32
	Candidates []uint64
}

// unfilled returns how many workers each post lacks, and whether one does whatever the untold keys are.
func (s staff) unfilled(posts facts.Posts) (lacking facts.Posts, surely bool) {
	lacking = facts.Posts{}
	for post, needed := range posts {
		if have := atOnce(s.at(post)); have < needed {
			holder, _, _ := strings.Cut(post, "/")
			lacking[post] = needed - have
			surely = surely || atOnce(append(s.at(post), s[holder]...)) < needed
		}
	}
	return lacking, surely
}

// vacancies returns none if no guest could fill them all, or if they are too many to tell.
func (c *crew) vacancies(workers []*Reader) (all []Vacancy) {
	room := keysBytes
	for post, lacking := range c.unfilled {
		holder, prefix, _ := strings.Cut(post, "/")
		v := Vacancy{Prefix: prefix, Workers: lacking}
		for _, r := range workers {
			if r.duty.prefixes == nil && r.who.Instance != 0 && identity.FoldName(r.who.Holder) == holder {
				v.Candidates = append(v.Candidates, r.who.badge())
			}
		}
		if room -= len(prefix) + bytesPerPost + 8*len(v.Candidates); room < 0 || c.vacant {
			return nil
		}
		all = append(all, v)
	}
	slices.SortFunc(all, func(a, b Vacancy) int {
		return cmp.Or(strings.Compare(a.Prefix, b.Prefix), slices.Compare(a.Candidates, b.Candidates))
	})
	return all
}

// within returns as many of the prefixes of its posts as fit some bytes, and the bytes that are left.
func (d duty) within(room int) (prefixes []string, left int) {
	for _, prefix := range slices.Concat(d.digest, d.prefixes) {
		if bytes := len(prefix) + bytesPerPost; bytes <= room {
			prefixes, room = append(prefixes, prefix), room-bytes
		}
	}
	return prefixes, room
}
