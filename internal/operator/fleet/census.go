package fleet

// Await must know that it has heard of all: every worker of a name, every name at a receiver, and every receiver.
// So the roster has how many workers there are, and who has vouched for the other two since the last restore.

import (
	"context"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/operator/progress"
)

// crewsPerMotion fit facts.MaxMotionBytes, with names of any length.
const crewsPerMotion = namesPerMotion / 3

// census is what the roster lacks of that.
type census struct {
	crews map[string]facts.Crew
	// complete has the receivers that recall all their names.
	complete []string
}

func (c census) isEmpty() bool { return len(c.crews)+len(c.complete) == 0 }

// takeCrews keeps those that a receiver tells of between two reports, since it may not live to make the next.
func (v *View) takeCrews(src *source, crews map[string]uint32) {
	roster := v.roster()
	v.mu.Lock()
	defer v.mu.Unlock()
	for name, workers := range crews {
		key := keyOf(src.line.Peer().Name, name)
		generation := max(roster.Of(key), src.unrecorded[key])
		if generation.Expected() && progress.CheckName(name) == nil {
			v.crews[key] = facts.Crew{Generation: generation, Workers: min(workers, progress.MaxNamed)}
			v.news.Raise()
		}
	}
}

// takeCensus also covers names that are about to be enrolled. It needs the mutex.
func (v *View) takeCensus(roster facts.Roster, enrolling generations) census {
	maps.DeleteFunc(v.crews, func(key string, crew facts.Crew) bool {
		return !roster.Lacks(key, crew) && !enrolling[key].Expected()
	})
	c := census{crews: maps.Clone(v.crews)}
	for receiver, sources := range v.sources {
		src := sources[len(sources)-1]
		if !src.live {
			continue
		}
		if src.last.GetComplete() && roster[receiver].Vouched < v.restores {
			c.complete = append(c.complete, receiver)
		}
		for name, workers := range src.last.GetCrews() {
			key := keyOf(receiver, name)
			crew := facts.Crew{Generation: max(roster.Of(key), enrolling[key]), Workers: min(workers, progress.MaxNamed)}
			if roster.Lacks(key, crew) || enrolling[key].Expected() {
				c.crews[key] = crew
			}
		}
	}
	return c
}

// recordCensus must follow the enrolment of the names that the same reports showed.
func (v *View) recordCensus(ctx context.Context, c census) error {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(c.crews)), crewsPerMotion) {
		motion := facts.Staff{Crews: map[string]facts.Crew{}}
		for _, key := range keys {
			motion.Crews[key] = c.crews[key]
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
