package fleet

import (
	"cmp"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
)

// Picture is the fleet, as some cores together know it.
type Picture struct {
	// Receivers has those that are expected or run, by folded name.
	Receivers map[string]Receiver
	// Retired has the folded names of those that are retired, and do not run.
	Retired map[string]bool
	// History has a sample for each SampleEvery, the newest first.
	History []*v1.LagSample
}

// Receiver is all that is known under one name.
type Receiver struct {
	// Running has the last report of each process that runs, the youngest process first.
	Running []*v1.Sighting
	// Last is the newest report of all, or nil if no core has one.
	Last *v1.Sighting
}

// Merge puts the cores' answers together.
func Merge(answers []*v1.FleetResponse) Picture {
	p := Picture{Receivers: map[string]Receiver{}, Retired: map[string]bool{}}
	all, sightings := newRoster(), map[string][]*v1.Sighting{}
	for _, answer := range answers {
		all.merge(answer.GetRoster())
		for _, s := range answer.GetSightings() {
			name := identity.FoldName(s.GetStatus().GetName())
			sightings[name] = append(sightings[name], s)
		}
		for i, sample := range answer.GetHistory() {
			if i == len(p.History) {
				p.History = append(p.History, &v1.LagSample{})
			}
			addSample(p.History[i], sample)
		}
	}
	for name, own := range all.entries {
		if r := receiverOf(sightings[name]); own[""].expected() || len(r.Running) > 0 {
			p.Receivers[name] = r
		} else {
			p.Retired[name] = true
		}
	}
	return p
}

func receiverOf(sightings []*v1.Sighting) (r Receiver) {
	slices.SortFunc(sightings, func(a, b *v1.Sighting) int { return cmp.Compare(a.GetAgeSeconds(), b.GetAgeSeconds()) })
	seen := map[uint64]bool{} // a process that has moved is known to two cores
	for _, s := range sightings {
		if r.Last = cmp.Or(r.Last, s); s.GetLive() && !seen[s.GetProcess()] {
			r.Running = append(r.Running, s)
		}
		seen[s.GetProcess()] = true
	}
	runsFor := func(s *v1.Sighting) float64 { return s.GetUptimeSeconds() + s.GetAgeSeconds() }
	slices.SortFunc(r.Running, func(a, b *v1.Sighting) int { return cmp.Compare(runsFor(a), runsFor(b)) })
	if len(r.Running) > 1 {
		// A machine that lost power leaves its connection open for a while. So an older
		// process counts only if it has reported since well after the youngest began.
		youngest := r.Running[0]
		r.Running = slices.DeleteFunc(r.Running, func(s *v1.Sighting) bool {
			return s != youngest && s.GetAgeSeconds()+pollEvery.Seconds() > runsFor(youngest)
		})
	}
	return r
}
