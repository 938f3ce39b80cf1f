package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// Picture is the fleet, as some cores together know it.
type Picture struct {
	// Now is the time by the cores' clocks.
	Now time.Time
	// Receivers has those that are expected or run, by folded name.
	Receivers map[string]Receiver
	// Subscriptions has the named ones that are expected, in order, by the folded name of their receiver or core.
	Subscriptions map[string][]string
	// Retired has the folded names of those that are retired, and do not run.
	Retired map[string]bool
	// MissingCores has, by folded name, the seconds since any core had word from one that it misses.
	MissingCores map[string]float64
	// History has a sample for each SampleEvery, the newest first.
	History []*v1.LagSample
	// Spells has, by folded name, when each receiver was late in the last hour, the oldest first.
	Spells map[string][]*v1.Spell
}

// Receiver is all that is known under one name.
type Receiver struct {
	// Running has the last report of each process that runs, the youngest process first.
	Running []*v1.Sighting
	// Last is the newest report of all, or nil if no core has one.
	Last *v1.Sighting
	// AgeSeconds is the age of the newest report, which the roster remembers too. It is nil if none is on record.
	AgeSeconds *float64
}

// LastWord returns the status in the last report that the receiver sent, or nil if the core that had it has lost it or did not answer.
func (r Receiver) LastWord() *v1.NodeStatus {
	if r.Last == nil || r.Last.GetAgeSeconds() > *r.AgeSeconds+pollEvery.Seconds() {
		return nil
	}
	return r.Last.GetStatus()
}

// Merge puts the cores' answers together. There must be one.
func Merge(answers []*v1.FleetResponse) Picture {
	p := Picture{Receivers: map[string]Receiver{}, Retired: map[string]bool{}, MissingCores: map[string]float64{}}
	p.Now = timeOf(answers)
	all, ages, sightings := generations{}, map[string]float64{}, map[string][]*v1.Sighting{}
	subscriptions, nowhereElse, hour := generations{}, map[string]bool{}, newHour()
	for _, answer := range answers {
		hour.copy(answer.GetHour())
		for _, e := range answer.GetRoster() {
			if name := e.GetReceiver(); e.GetSubscription() == "" {
				nowhereElse[name] = nowhereElse[name] || e.GetNowhereElse()
				if all[name] = max(all[name], metadata.Generation(e.GetGeneration())); e.AgeSeconds != nil {
					keepLeast(ages, name, e.GetAgeSeconds())
				}
			} else {
				key := keyOf(name, e.GetSubscription())
				subscriptions[key] = max(subscriptions[key], metadata.Generation(e.GetGeneration()))
			}
		}
		for _, key := range answer.GetCoreSubscriptions() {
			subscriptions[key] = 1
		}
		for _, receiver := range answer.GetUnheardSinceRestore() {
			subscriptions[keyOf(receiver, AnyWorker)] = 1
		}
		for core, age := range answer.GetMissingCoreSeconds() {
			keepLeast(p.MissingCores, core, age)
		}
		for _, s := range answer.GetSightings() {
			name := identity.FoldName(s.GetStatus().GetName())
			sightings[name] = append(sightings[name], s)
			keepLeast(ages, name, s.GetAgeSeconds())
		}
	}
	p.Subscriptions = map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(subscriptions)) {
		if e := entryOf(key, subscriptions[key]); subscriptions[key].Expected() && !isAtCore(key) { // v0.4.0 lists those as receivers'
			p.Subscriptions[e.GetReceiver()] = append(p.Subscriptions[e.GetReceiver()], e.GetSubscription())
		}
	}
	for name, generation := range all {
		r := receiverOf(sightings[name])
		if age, heard := ages[name]; heard {
			r.AgeSeconds = &age
			// A shorter silence may be no more than a turn to another core.
			if generation.Expected() && nowhereElse[name] && len(r.Running) == 0 && age > patience.Seconds() {
				hour.copy(&v1.Hour{Spells: []*v1.Spell{silence(name, p.Now.UnixMilli()-millis(age), p.Now.UnixMilli())}})
			}
		}
		if generation.Expected() || len(r.Running) > 0 {
			p.Receivers[name] = r
		} else {
			p.Retired[name] = true
			delete(p.Subscriptions, name)
		}
	}
	hour.forget(p.Now)
	p.Spells = hour.spells
	p.History = mergeSamples(answers, hour, p.Now)
	return p
}

// timeOf returns the median of the cores' clocks.
func timeOf(answers []*v1.FleetResponse) time.Time {
	var times []int64
	for _, answer := range answers {
		times = append(times, answer.GetNowMs())
	}
	slices.Sort(times)
	return time.UnixMilli(times[len(times)/2])
}

// mergeSamples sums up the cores' samples by their times. Who was late it takes from the
// spells, since a sample knows nothing of a receiver that did not report.
func mergeSamples(answers []*v1.FleetResponse, hour *hour, now time.Time) (history []*v1.LagSample) {
	newest := sampleOf(now)
	oldest := newest - int64(fleetSamples-1)*sampleSeconds
	at := func(from int64) *v1.LagSample {
		for int64(len(history)) <= (newest-from)/sampleSeconds {
			history = append(history, &v1.LagSample{FromSeconds: newest - int64(len(history))*sampleSeconds})
		}
		return history[(newest-from)/sampleSeconds]
	}
	for _, answer := range answers {
		if own := answer.GetHistory(); len(own) > 0 { // One core may answer just before a sample ends, and one just after.
			open := own[0]
			hour.samples[sampleKey{open.GetCore(), open.GetFromSeconds()}] = open
			hour.samples[sampleKey{open.GetCore(), newest}] = open
		}
	}
	for key, sample := range hour.samples {
		if key.from >= oldest && key.from <= newest {
			sum := at(key.from)
			addSample(sum, sample)
			sum.Late = 0
		}
	}
	for name, spells := range hour.spells {
		var counted int64
		for _, spell := range spells {
			first := max(sampleOf(time.UnixMilli(spell.GetFromMs())), oldest)
			for from := first; from <= min(spell.GetUntilMs()/1000, newest); from += sampleSeconds {
				one := &v1.LagSample{Worst: name, WorstLagSeconds: unreportedLag(spell, from)}
				if from > counted {
					one.Late, counted = 1, from
				}
				addSample(at(from), one)
			}
		}
	}
	return history
}

// unreportedLag returns how far a receiver that took in nothing had fallen behind by the end of a sample, or else 0.
func unreportedLag(spell *v1.Spell, sampleFrom int64) float32 {
	atStart := float32(1000*sampleFrom-spell.GetFromMs()) / 1000
	if (!stoodStill(spell) && spell.GetCause() != causeWaiting) || atStart > spell.GetWorstLagSeconds() {
		return 0
	}
	return min(atStart+float32(sampleSeconds), spell.GetWorstLagSeconds())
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
