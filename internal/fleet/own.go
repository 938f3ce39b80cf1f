package fleet

// Applications may read at a core too. For await, that core is then a depot, which reports to itself.

import (
	"context"
	"maps"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/node/progress"
)

// corePrefix comes before a core's name where the roster has its subscriptions. The
// member with the bare name says that the core is missing, and goes when it is back.
const corePrefix = "core:"

func isAtCore(key string) bool { return strings.HasPrefix(key, corePrefix) }

// coreMark comes before the names of those subscriptions. Without it v0.4.0 would await them, and get no answer.
const coreMark = "@"

// unmarked returns a member with its subscriptions under their own names.
func unmarked(m metadata.Member) metadata.Member {
	m.Subscriptions, m.Holders, m.Workers = unmark(m.Subscriptions), unmark(m.Holders), unmark(m.Workers)
	m.Posts = unmark(m.Posts)
	return m
}

func unmark[V any](marked map[string]V) map[string]V {
	plain := make(map[string]V, len(marked))
	for name, value := range marked {
		plain[strings.TrimPrefix(name, coreMark)] = value
	}
	return plain
}

// awaited returns a roster with the cores' subscriptions unmarked. Those of a removed core count too: they may read on at another.
func awaited(onRecord metadata.Roster) metadata.Roster {
	roster := maps.Clone(onRecord)
	for key, m := range onRecord {
		if isAtCore(key) && key != allCores {
			roster[key] = unmarked(m)
		}
	}
	return roster
}

// answerOwn is a receiver's part in an inquiry, until ctx ends. The first answer is given before it returns.
func (v *View) answerOwn(ctx context.Context, q *inquiry) {
	if q.GetZone() != "" && q.GetZone() != v.node.Zone() {
		return
	}
	tell := func(news map[uint64]*v1.Standing) {
		s := news[q.number]
		s.Receiver, s.Zone, s.Answered = corePrefix+v.name, v.node.Zone(), true
		v.mu.Lock()
		defer v.mu.Unlock()
		q.untold[nil] = s
		q.news.Raise()
	}
	a := newAnswerer(v.config.Progress)
	a.take(&v1.Poll{Questions: q.questions()})
	first, _ := a.look()
	tell(first)
	go a.run(ctx, tell)
}

// recordOwn keeps the roster and the core's board in line, until ctx ends.
func (v *View) recordOwn(ctx context.Context) {
	board := v.config.Progress
	for current := false; ctx.Err() == nil; {
		fresh := false
		if board.HasNewcomer() || (!current && len(v.roster()[corePrefix+v.name].Subscriptions) > 0) {
			_, err := v.readIndex(ctx) // the metadata of a core that has just started, or is cut off, may be old
			fresh = err == nil
		}
		if current = current || fresh; current {
			v.followRoster()
			if fresh {
				board.SetComplete()
			}
			board.SetUninformed(false)
			_ = v.enrolOwn(ctx) // the next round finds what did not get through
			v.followRoster()
		}
		rest, cancel := context.WithTimeout(ctx, pollEvery/4)
		select {
		case <-board.Claimed():
		case <-rest.Done():
		}
		cancel()
		_ = wake.After(ctx, answerEvery) // the loop looks at ctx
	}
}

// followRoster tells the board what the roster has.
func (v *View) followRoster() {
	board, m := v.config.Progress, unmarked(v.roster()[corePrefix+v.name])
	for worker, roll := range board.Rolls() {
		if (m.Subscriptions[worker].Retired() && !roll.IsNew()) || (roll.Released && isRidOf(m, worker)) {
			board.Forget(worker)
		}
	}
	for worker, g := range m.Subscriptions {
		if holder, held := m.Holders[worker]; g.Expected() {
			board.Recall(worker, progress.Roll{Generation: uint64(g), Processes: m.Workers[worker], Holder: holder, Held: held})
		}
	}
}

// enrolOwn has the cores agree on what the roster lacks of the board.
func (v *View) enrolOwn(ctx context.Context) error {
	roster, self := v.roster(), corePrefix+v.name
	names, about, crews := generations{}, details{}, map[string]metadata.Crew{}
	rolls, keys := v.config.Progress.Rolls(), v.config.Progress.Keys()
	for worker, roll := range rolls {
		if roll.Released {
			retireStray(roster, names, self, worker)
			continue
		}
		key, g := keyOf(self, worker), metadata.Generation(roll.Generation)
		if roll.IsNew() {
			g = roster.Of(key) | 1
		}
		if g < roster.Of(key) {
			continue
		}
		declare(roster, names, self, worker)
		if g > roster.Of(key) && names[key] == 0 { // there is no room
			continue
		}
		if _, held := roster[self].Holders[coreMark+worker]; roll.Held && !held {
			about[key] = roll.Holder
		}
		crew := withKeys(metadata.Crew{Generation: g}, roster[self].Posts[coreMark+worker], roll.Holder, keys[worker])
		if roll.Shared() {
			crew.Workers = roll.Processes
		}
		if roster.Lacks(key, crew) || (g > roster.Of(key) && !isEmpty(crew)) {
			crews[key] = crew
		}
		if zone := roster[self].Zone; zone == nil || *zone != v.node.Zone() {
			about[self] = v.node.Zone()
		}
	}
	if err := v.enrol(ctx, names, about); err != nil {
		return err
	}
	return v.recordCrews(ctx, crews)
}
