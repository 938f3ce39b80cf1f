package fleet

import (
	"cmp"
	"maps"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/identity"
)

// Picture is the fleet, as some cores together know it.
type Picture struct {
	// Receivers has those that are expected or run, by folded name.
	Receivers map[string]Receiver
	// Retired has the folded names of those that are retired, and do not run.
	Retired map[string]bool
	// MissingCores has, by folded name, the seconds since any core had word from one that it misses.
	MissingCores map[string]float64
	// History has a sample for each SampleEvery, the newest first.
	History []*v1.LagSample
}

// Receiver is all that is known under one name.
type Receiver struct {
	// Running has the last report of each process that runs, the youngest process first.
	Running []*v1.Sighting
	// Last is the newest report of all, or nil if no core has one.
	Last *v1.Sighting
	// AgeSeconds is the age of the newest report, which the roster remembers too. It is nil if none is on record.
	AgeSeconds *float64
	// Subscriptions are the named ones that the roster expects there, in order.
	Subscriptions []string
}

// Merge puts the cores' answers together.
func Merge(answers []*v1.FleetResponse) Picture {
	p := Picture{Receivers: map[string]Receiver{}, Retired: map[string]bool{}, MissingCores: map[string]float64{}}
	all, ages, sightings := generations{}, map[string]float64{}, map[string][]*v1.Sighting{}
	subscriptions := generations{}
	for _, answer := range answers {
		for _, e := range answer.GetRoster() {
			if name := e.GetReceiver(); e.GetSubscription() == "" {
				if all[name] = max(all[name], facts.Generation(e.GetGeneration())); e.AgeSeconds != nil {
					keepLeast(ages, name, e.GetAgeSeconds())
				}
			} else {
				key := keyOf(name, e.GetSubscription())
				subscriptions[key] = max(subscriptions[key], facts.Generation(e.GetGeneration()))
			}
		}
		for core, age := range answer.GetMissingCoreSeconds() {
			keepLeast(p.MissingCores, core, age)
		}
		for _, s := range answer.GetSightings() {
			name := identity.FoldName(s.GetStatus().GetName())
			sightings[name] = append(sightings[name], s)
			keepLeast(ages, name, s.GetAgeSeconds())
		}
		for i, sample := range answer.GetHistory() {
			if i == len(p.History) {
				p.History = append(p.History, &v1.LagSample{})
			}
			addSample(p.History[i], sample)
		}
	}
	expected := map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(subscriptions)) {
		if e := entryOf(key, subscriptions[key]); subscriptions[key].Expected() {
			expected[e.GetReceiver()] = append(expected[e.GetReceiver()], e.GetSubscription())
		}
	}
	for name, generation := range all {
		r := receiverOf(sightings[name])
		r.Subscriptions = expected[name]
		if age, heard := ages[name]; heard {
			r.AgeSeconds = &age
		}
		if generation.Expected() || len(r.Running) > 0 {
			p.Receivers[name] = r
		} else {
			p.Retired[name] = true
		}
	}
	return p
}

func keepLeast(ages map[string]float64, name string, age float64) {
	if old, known := ages[name]; !known || age < old {
		ages[name] = age
	}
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
