package fleet

// Applications may read at a core too. For await, that core is then a depot, which reports to itself.

import (
	"context"
	"maps"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/operator/progress"
)

// corePrefix comes before a core's name where the roster has its subscriptions. The
// member with the bare name says that the core is missing, and goes when it is back.
const corePrefix = "core:"

func isAtCore(key string) bool { return strings.HasPrefix(key, corePrefix) }

// coreMark comes before the names of those subscriptions. Without it v0.4.0 would await them, and get no answer.
const coreMark = "@"

// unmarked returns a member with its subscriptions under their own names.
func unmarked(m facts.Member) facts.Member {
	m.Subscriptions, m.Holders, m.Workers, m.Posts = unmark(m.Subscriptions), unmark(m.Holders), unmark(m.Workers), unmark(m.Posts)
	return m
}

func unmark[V any](marked map[string]V) map[string]V {
	plain := make(map[string]V, len(marked))
	for name, value := range marked {
		plain[strings.TrimPrefix(name, coreMark)] = value
	}
	return plain
}

// awaited returns the roster with the cores' subscriptions unmarked, and without those of cores that have been removed.
func (v *View) awaited(state facts.State) facts.Roster {
	roster := maps.Clone(state.Roster)
	for key, m := range state.Roster {
		core, atCore := strings.CutPrefix(key, corePrefix)
		seated := func(seat facts.Seat) bool { return strings.EqualFold(seat.Name, core) }
		switch {
		case !atCore || key == allCores:
		case v.cores.Load().Listed && !slices.ContainsFunc(state.Cores.Seats[:], seated):
			delete(roster, key)
		default:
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
	a := newAnswerer(v.config.Progress, v.started)
	a.take(&v1.Poll{Questions: q.questions()})
	first, _ := a.look()
	tell(first)
	go a.run(ctx, tell)
}

// recordOwn keeps the roster and the core's board in line, until ctx ends.
func (v *View) recordOwn(ctx context.Context) {
	board, forgotten := v.config.Progress, generations{}
	for current := false; ctx.Err() == nil; {
		if !current && len(board.Rolls())+len(v.roster()[corePrefix+v.name].Subscriptions) > 0 {
			_, err := v.readIndex(ctx) // the facts of a core that has just started may be old
			current = err == nil
		}
		if current {
			v.followRoster(forgotten)
			board.SetUninformed(false)
			_ = v.enrolOwn(ctx, forgotten) // the next round finds what did not get through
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

// followRoster tells the board what the roster has. forgotten has the retirements that it has been told of.
func (v *View) followRoster(forgotten generations) {
	board, m := v.config.Progress, unmarked(v.roster()[corePrefix+v.name])
	maps.DeleteFunc(forgotten, func(name string, g facts.Generation) bool { return m.Subscriptions[name] != g })
	for name, g := range m.Subscriptions {
		switch {
		case g.Expected():
			board.Recall(name, progress.Roll{Generation: uint64(g), Most: m.Workers[name], Posts: m.Posts[name]})
		case forgotten[name] != g:
			forgotten[name] = g
			if !board.IsNew(name) {
				board.Forget(name)
			}
		}
	}
	for name, holder := range m.Holders {
		board.Assign(name, holder)
	}
}

// enrolOwn has the cores agree on what the roster lacks of the board.
func (v *View) enrolOwn(ctx context.Context, forgotten generations) error {
	state, _ := v.config.Facts()
	roster, self := state.Roster, corePrefix+v.name
	names, about, c := generations{}, details{}, census{crews: map[string]facts.Crew{}}
	for name, roll := range v.config.Progress.Rolls() {
		key := keyOf(self, name)
		g := max(facts.Generation(roll.Generation), forgotten[name]|1)
		crew := recordable(state, facts.Crew{Generation: g, Workers: roll.Most, Posts: roll.Posts})
		if roster.IsNews(key, crew.Generation) {
			names[key] = crew.Generation
		}
		if (names[key] != 0 || roster.Of(key) != 0) && isLacking(roster, key, crew) {
			c.crews[key] = crew
		}
		if _, held := roster[self].Holders[coreMark+name]; !held && roster.Of(key) == crew.Generation {
			if holder := v.config.Progress.Standing(name).Holder; holder != "" {
				about[key] = holder
			}
		}
		if zone := roster[self].Zone; zone == nil || *zone != v.node.Zone() {
			about[self] = v.node.Zone()
		}
	}
	if err := v.enrol(ctx, names, about); err != nil {
		return err
	}
	return v.recordCensus(ctx, c)
}
