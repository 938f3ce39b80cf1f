package fleet

// A worker that reads at a standby is judged at its own node, if that counts it. Else it is judged at the standby.
// Its zone is then not known, so the nodes of all zones are asked.

import (
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/stream"
)

// judgeGuests returns the standbys with a guest that may lack the index, and that no node counts. It needs the mutex.
func (t *tally) judgeGuests(epoch stream.Epoch, branch stream.Branch) map[string]*v1.Straggler {
	counted := map[uint64]bool{}
	for w := range t.eachWord {
		for _, badge := range w.GetCounted() {
			counted[badge] = badge != 0
		}
	}
	late := map[string]*v1.Straggler{}
	for w := range t.eachWord {
		if w.GetVisited() && !w.GetAnswered() {
			late[w.GetReceiver()] = &v1.Straggler{Reason: reasonSilent}
		}
		for _, guest := range w.GetGuests() {
			at := subscribe.Position{Index: guest.GetNextIndex(), Epoch: guest.GetEpoch()}
			if !counted[guest.GetBadge()] && (!t.isReachedAt(at) || at.Prove(epoch, branch) != nil) {
				late[w.GetReceiver()] = &v1.Straggler{Reason: reasonGuest, AppliedIndex: max(at.Index, 1) - 1}
			}
		}
	}
	return late
}

// guestsFill reports whether there are vacancies, and the standbys show that workers read the keys of each. It needs the mutex.
func (t *tally) guestsFill(vacancies []*v1.Vacancy) bool {
	for _, v := range vacancies {
		covers := func(prefix string) bool { return strings.HasPrefix(v.GetPrefix(), prefix) }
		readers := map[uint64]bool{}
		for _, badge := range v.GetCandidates() {
			if slices.ContainsFunc(t.guestKeys[badge], covers) {
				readers[badge] = true
			}
		}
		if uint32(len(readers)) < v.GetWorkers() {
			return false
		}
	}
	return len(vacancies) > 0
}

// eachWord gives those of all zones. It needs the mutex.
func (t *tally) eachWord(yield func(word) bool) {
	for _, depots := range []map[string]*depot{t.depots, t.elsewhere} {
		for _, d := range depots {
			for _, w := range d.processes {
				if !yield(w) {
					return
				}
			}
		}
	}
}
