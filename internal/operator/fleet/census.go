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

// isOutdated reports whether a receiver has yet to hear that a name's workers are to be counted anew.
func isOutdated(frame *v1.Sighting, name string, onRecord facts.Generation) bool {
	known := facts.Generation(frame.GetGenerations()[name])
	return known != 0 && known < onRecord
}

// takeCrews keeps those in a frame until the roster has them, since the receiver may not live to tell them again. It needs the mutex.
func (v *View) takeCrews(roster facts.Roster, src *source, frame *v1.Sighting) {
	for name, workers := range frame.GetCrews() {
		key := keyOf(src.line.Peer().Name, name)
		crew := facts.Crew{Generation: max(roster.Of(key), src.unrecorded[key]), Workers: min(workers, progress.MaxWorkers)}
		if told := v.crews[key]; told.Generation == crew.Generation {
			crew.Workers = max(crew.Workers, told.Workers)
		}
		isNews := crew.Generation > roster.Of(key) || roster.Lacks(key, crew)
		if isNews && progress.CheckName(name) == nil && !isOutdated(frame, name, roster.Of(key)) {
			v.crews[key] = crew
			v.news.Raise()
		}
	}
}

// rollsToTell returns those of the roster that a receiver's report does not show.
func rollsToTell(m facts.Member, report *v1.Sighting) map[string]*v1.Roll {
	rolls := map[string]*v1.Roll{}
	for name, g := range m.Subscriptions {
		if g.Expected() && (report.GetGenerations()[name] != uint64(g) || max(report.GetCrews()[name], 1) < m.Workers[name]) {
			rolls[name] = &v1.Roll{Generation: uint64(g), Workers: m.Workers[name]}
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
