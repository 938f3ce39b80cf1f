package fleet

// The roster is one of the cluster's facts. Each core proposes what its own receivers show.

import (
	"context"
	"maps"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/progress"
)

// namesPerMotion fit facts.MaxMotionBytes, with names of any length.
const namesPerMotion = 384

// enrolBytes leave room in a motion for one more name, with its detail.
const enrolBytes = facts.MaxMotionBytes - 2<<10

// generations has receivers, and subscriptions as RECEIVER/NAME, in the way of facts.Enrol.
type generations = map[string]facts.Generation

func keyOf(receiver, subscription string) string {
	if isAtCore(receiver) && subscription != "" {
		subscription = coreMark + subscription
	}
	return strings.TrimSuffix(identity.FoldName(receiver)+"/"+subscription, "/")
}

func validEntry(receiver, subscription string) bool {
	return identity.CheckName(receiver) == nil && (subscription == "" || progress.CheckName(subscription) == nil)
}

func entryOf(key string, g facts.Generation) *v1.RosterEntry {
	receiver, subscription, _ := strings.Cut(key, "/")
	return &v1.RosterEntry{Receiver: receiver, Subscription: subscription, Generation: uint64(g)}
}

func expectedReceivers(roster facts.Roster) (count uint32) {
	for _, m := range roster {
		if m.Generation.Expected() {
			count++
		}
	}
	return count
}

func (v *View) roster() facts.Roster {
	state, _ := v.config.Facts()
	return state.Roster
}

func (v *View) countRestores() uint64 {
	if v.config.Restores == nil {
		return 0
	}
	return v.config.Restores()
}

// note takes what a report shows to be running, and returns the poll that brings the
// receiver's own list of subscriptions in line. A retirement yields only to a report that
// answers a later poll, since an earlier one may tell of the time before, to a receiver that
// recalls more than a restored roster does, or to workers that it cannot have been about. It needs the mutex.
func (v *View) note(roster facts.Roster, src *source, recallsMore bool) *v1.Poll {
	s := src.last.GetStatus()
	receiver, poll, listed, told := s.GetName(), &v1.Poll{}, map[string]bool{}, generations{}
	runs := func(subscription string, alive bool) (retired bool) {
		key := keyOf(receiver, subscription)
		g := roster.Of(key)
		if g.Retired() && !recallsMore && !slices.Contains(src.last.GetNewNames(), subscription) && (!alive || src.told[key] != g) {
			told[key] = g
			return true
		}
		if roster.IsNews(key, g|1) && validEntry(receiver, subscription) && len(src.unrecorded) <= facts.MaxSubscriptions {
			src.unrecorded[key] = g | 1
		}
		return false
	}
	runs("", true)
	for _, p := range s.GetProgress() {
		if name := p.GetName(); name != "" && !p.GetGuest() {
			if listed[name] = true; runs(name, p.GetSubscribers() > 0) {
				poll.Forget = append(poll.Forget, name)
			}
		}
	}
	for name, g := range roster[identity.FoldName(receiver)].Subscriptions {
		if g.Expected() && !listed[name] {
			poll.Expect = append(poll.Expect, name)
		}
		if g.Retired() && !listed[name] { // so any later use is a new one
			told[keyOf(receiver, name)] = g
		}
	}
	poll.Holders = holdersToTell(roster[identity.FoldName(receiver)], s)
	for key, g := range src.told { // a name that is used again later needs no new word
		if roster.Of(key) == g {
			told[key] = g
		}
	}
	if src.told = told; len(src.unrecorded) > 0 {
		v.news.Raise()
	}
	return poll
}

// unrecorded returns the names that the roster should have, and lacks. It needs the mutex.
func (v *View) unrecorded(roster facts.Roster) generations {
	all := generations{}
	add := func(own generations) {
		for key, g := range own {
			if roster.IsNews(key, g) {
				all[key] = max(all[key], g)
			} else {
				delete(own, key)
			}
		}
	}
	add(v.inherited)
	for src := range v.eachSource {
		add(src.unrecorded)
	}
	return all
}

// enrol has the cores agree on names and details, in as few motions as hold them.
func (v *View) enrol(ctx context.Context, names generations, about details) error {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(names)), maps.Keys(about))
	slices.Sort(keys)
	for keys = slices.Compact(keys); len(keys) > 0; {
		motion := facts.Enrol{Names: generations{}, Details: details{}}
		for bytes := 0; bytes < enrolBytes && len(keys) > 0; keys = keys[1:] {
			key := keys[0]
			if g, has := names[key]; has {
				motion.Names[key] = g
				bytes += len(key) + len(`"":18446744073709551615,`)
			}
			if detail, has := about[key]; has {
				motion.Details[key] = detail
				bytes += len(key) + len(`"":"",`) + len(detail)*len(`\u003c`)
			}
		}
		if err := v.config.Decide(ctx, motion); err != nil {
			return err
		}
	}
	return nil
}

// record keeps the roster true until ctx ends. It proposes only changes, and rests between
// two rounds, so that neither a crowd nor a receiver that keeps crashing floods the log.
func (v *View) record(ctx context.Context) {
	for current := false; ctx.Err() == nil; {
		roster, restores := v.roster(), v.countRestores()
		v.mu.Lock()
		v.restores = restores
		names, attendance := v.unrecorded(roster), v.attendance(roster)
		missing, census := v.missingDetails(roster, names), v.takeCensus(roster, names)
		v.mu.Unlock()
		settled := v.settleArrivals(ctx) == nil
		switch {
		case !settled:
			_ = wake.After(ctx, pollEvery/16)
		case len(names)+len(missing) == 0 && attendance == nil && census.isEmpty():
			v.dropFormerFile(ctx)
			idle, cancel := context.WithTimeout(ctx, pollEvery)
			select {
			case <-v.news:
			case <-idle.Done():
			}
			cancel()
		case !current: // the facts of a core that has just started may be old
			current = v.config.Decide(ctx, facts.Barrier{}) == nil
		default: // the next round finds what did not get through
			err := v.enrol(ctx, names, missing) // Await takes it that a receiver which came has its zone on record.
			if err == nil {
				err = v.recordCensus(ctx, census)
			}
			if err == nil && attendance != nil && v.config.Decide(ctx, *attendance) == nil {
				v.noteClaims(attendance.Came)
			}
			_ = wake.After(ctx, pollEvery)
		}
	}
}
