package fleet

// Await must know that it has heard of all: every worker of a name, every name at a receiver, and every receiver.
// So the roster has how many workers there are, and who has vouched for the other two since the last restore.

import (
	"context"
	"maps"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/operator/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// staffBytes leave room in a motion for one more crew.
	staffBytes = enrolBytes - facts.MaxPostsBytes
	// postsPerFrameBytes is the size from which a frame takes no further name's posts.
	postsPerFrameBytes = 4 << 10
)

// census is what the roster lacks of that.
type census struct {
	crews map[string]facts.Crew
	// complete has the receivers that recall all their names.
	complete []string
}

func (c census) isEmpty() bool { return len(c.crews)+len(c.complete) == 0 }

// isOutdated reports whether a receiver has yet to hear that a name's workers are to be counted anew.
func isOutdated(frame *v1.Sighting, name string, onRecord facts.Generation) bool {
	known := facts.Generation(frame.GetGenerations()[name])
	return known != 0 && known < onRecord
}

// takeCrews keeps those in a frame until the roster has them, since the receiver may not live to tell them again. It needs the mutex.
func (v *View) takeCrews(state facts.State, src *source, frame *v1.Sighting) {
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(frame.GetCrews())), maps.Keys(frame.GetPosts())) {
		key := keyOf(src.line.Peer().Name, name)
		if onRecord := state.Roster.Of(key); progress.CheckName(name) == nil && !isOutdated(frame, name, onRecord) {
			g := max(onRecord, src.unrecorded[key])
			v.keepCrew(state, key, facts.Crew{Generation: g, Workers: frame.GetCrews()[name], Posts: frame.GetPosts()[name].GetPosts()})
		}
	}
}

// keepCrew needs the mutex.
func (v *View) keepCrew(state facts.State, key string, crew facts.Crew) {
	crew = recordable(state, crew)
	if told := v.crews[key]; told.Generation == crew.Generation {
		crew.Workers, crew.Posts = max(crew.Workers, told.Workers), told.Posts.Join(crew.Posts)
	}
	if isLacking(state.Roster, key, crew) {
		v.crews[key] = crew
		v.news.Raise()
	}
}

// recordable returns as much of a crew as the bounds and the format in force allow.
func recordable(state facts.State, told facts.Crew) facts.Crew {
	crew := facts.Crew{Generation: told.Generation}
	if told.Workers > 1 {
		crew.Workers = min(told.Workers, progress.MaxWorkers)
	}
	if state.FormatInForce() >= stream.Format6 {
		crew.Posts = crew.Posts.Join(told.Posts)
	}
	return crew
}

// isLacking also allows for a generation that is yet to be enrolled.
func isLacking(roster facts.Roster, key string, crew facts.Crew) bool {
	return roster.Lacks(key, crew) || (crew.Generation > roster.Of(key) && (crew.Workers > 0 || len(crew.Posts) > 0))
}

// lacksWorkers reports whether the roster has more of a name than the receiver knew of when it made a report.
func lacksWorkers(m facts.Member, report *v1.Sighting, name string) bool {
	shown := report.GetPosts()[name]
	return max(report.GetCrews()[name], 1) < m.Workers[name] || shown != nil && facts.Posts(shown.GetPosts()).Lacks(m.Posts[name])
}

// doubtPlaces has a report claim no place for workers that the receiver has forgotten, as it does in a restart without a data folder.
func doubtPlaces(m facts.Member, report *v1.Sighting) {
	for _, p := range report.GetStatus().GetProgress() {
		if lacksWorkers(m, report, p.GetName()) {
			p.NeededIndex = new(uint64(0))
		}
	}
}

// rollsToTell returns those of the roster that a receiver's report does not show.
func rollsToTell(m facts.Member, report *v1.Sighting) map[string]*v1.Roll {
	rolls, room := map[string]*v1.Roll{}, postsPerFrameBytes
	for name, g := range m.Subscriptions {
		if g.Expected() && (report.GetGenerations()[name] != uint64(g) || lacksWorkers(m, report, name)) {
			rolls[name] = &v1.Roll{Generation: uint64(g), Workers: m.Workers[name]}
			if room > 0 {
				rolls[name].Posts = m.Posts[name]
				room -= m.Posts[name].Bytes()
			}
		}
	}
	return rolls
}

// takeCensus also covers names that are about to be enrolled. It needs the mutex.
func (v *View) takeCensus(roster facts.Roster, enrolling generations) census {
	maps.DeleteFunc(v.crews, func(key string, crew facts.Crew) bool {
		return !roster.Lacks(key, crew) && !enrolling[key].Expected()
	})
	c := census{crews: maps.Clone(v.crews)}
	for receiver, sources := range v.sources {
		src := sources[len(sources)-1]
		if src.live && src.last.GetComplete() && roster[receiver].Vouched < v.restores {
			c.complete = append(c.complete, receiver)
		}
	}
	return c
}

// recordCensus must follow the enrolment of the names that the same reports showed.
func (v *View) recordCensus(ctx context.Context, c census) error {
	for keys := slices.Sorted(maps.Keys(c.crews)); len(keys) > 0; {
		motion := facts.Staff{Crews: map[string]facts.Crew{}}
		for bytes := 0; bytes < staffBytes && len(keys) > 0; keys = keys[1:] {
			key := keys[0]
			motion.Crews[key] = c.crews[key]
			bytes += len(key) + len(`"":{"generation":18446744073709551615,"workers":512,"posts":},`) + c.crews[key].Posts.Bytes()
		}
		err := v.config.Decide(ctx, motion)
		if err != nil {
			return err
		}
	}
	return v.vouch(ctx, c.complete)
}

// vouch has the cores agree that the roster has all subscriptions of some receivers.
func (v *View) vouch(ctx context.Context, receivers []string) error {
	for some := range slices.Chunk(receivers, namesPerMotion) {
		err := v.config.Decide(ctx, facts.Vouch{Receivers: some})
		if err != nil {
			return err
		}
	}
	return nil
}
