package fleet

// A worker is declared by the core that its receiver reports to, and stays so until an operator retires it.
// That core's polls tell the receiver what the roster has, so that it misses the same workers.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

const (
	// bytesPerCrew is the most that one takes in a metadata change, with a name of any length, beside its posts.
	bytesPerCrew = 340
	// maxProcesses bounds how often a receiver can make the roster raise those of a worker.
	maxProcesses = 512
)

// declare adds to some changes what the roster lacks of a node or a worker. An id needs its name, which says that the
// depot counts. Without that, a core that knows no ids would take the depot for one that does not.
// A stray is none of the depot's own, and leaves the name as it is.
func declare(roster metadata.Roster, changes generations, node, worker string) {
	name, _, _ := strings.Cut(worker, "/")
	if metadata.IsStray(worker) {
		name = worker
	}
	for _, key := range []string{keyOf(node, name), keyOf(node, worker)} {
		g := roster.Of(key) | 1
		if roster.IsNews(key, g) {
			changes[key] = g
		} else if g != roster.Of(key) { // there is no room
			return
		}
	}
}

// listed returns the workers that a report shows its receiver to miss.
func listed(report *v1.Sighting) map[string]*v1.Progress {
	workers := map[string]*v1.Progress{}
	for _, p := range report.GetStatus().GetProgress() {
		if p.GetName() != "" && !p.GetGuest() {
			workers[p.GetName()] = p
		}
	}
	return workers
}

// isOutdated reports whether a receiver has yet to hear that a worker was retired.
func isOutdated(report *v1.Sighting, worker string, onRecord metadata.Generation) bool {
	known := metadata.Generation(report.GetGenerations()[worker])
	return known != 0 && known < onRecord
}

// noteWorkers takes those of the last report. It needs the view's mutex.
func (src *source) noteWorkers(roster metadata.Roster) {
	receiver, announced := src.last.GetStatus().GetName(), generations{}
	workers := listed(src.last)
	for _, worker := range src.last.GetNewWorkers() {
		if workers[worker] != nil {
			announced[worker] = cmp.Or(src.announced[worker], roster.Of(keyOf(receiver, worker))|1)
		}
	}
	src.announced = announced
	// A report that is on its way may be the last of a depot that has closed. The next shows that it runs.
	own := roster.Of(keyOf(receiver, ""))
	if !own.Retired() || src.generation == own {
		declare(roster, src.unrecorded, receiver, "")
	}
	src.generation = own
	for _, worker := range src.last.GetReleased() {
		if metadata.IsStray(worker) && validEntry(receiver, worker) && len(src.unrecorded) <= metadata.MaxSubscriptions {
			retireStray(roster, src.unrecorded, receiver, worker)
		}
	}
	for worker := range workers {
		retired := src.mustForget(worker, roster.Of(keyOf(receiver, worker)))
		if !retired && validEntry(receiver, worker) && len(src.unrecorded) <= metadata.MaxSubscriptions {
			declare(roster, src.unrecorded, receiver, worker)
		}
		src.noteCrew(roster, worker, workers[worker].GetHolder())
	}
}

// noteCrew takes a worker's sharing and keys from the last report. It needs the view's mutex.
func (src *source) noteCrew(roster metadata.Roster, worker, holder string) {
	receiver := identity.FoldName(src.last.GetStatus().GetName())
	key, g := keyOf(receiver, worker), max(metadata.Generation(src.last.GetGenerations()[worker]), src.announced[worker])
	crew := src.crews[key]
	if crew.Generation > g {
		return
	}
	if crew.Generation < g {
		crew = metadata.Crew{Generation: g}
	}
	if processes := src.last.GetProcesses()[worker]; processes > 1 {
		crew.Workers = min(processes, maxProcesses)
	}
	var onRecord metadata.Posts
	if roster.Of(key) == g {
		onRecord = roster[receiver].Posts[worker]
	}
	crew = withKeys(crew, onRecord, identity.FoldName(holder), src.last.GetKeys()[worker].GetPrefixes())
	isNews := roster.Lacks(key, crew) || (g > roster.Of(key) && !isEmpty(crew))
	if isNews && len(src.crews) <= metadata.MaxSubscriptions {
		src.crews[key] = crew
	}
}

func isEmpty(c metadata.Crew) bool { return c.Workers == 0 && len(c.Posts) == 0 }

// mustForget reports whether a worker's generation on record is a retirement that came after the receiver had told of it.
func (src *source) mustForget(worker string, onRecord metadata.Generation) bool {
	return onRecord.Retired() && !src.recallsMore && src.announced[worker] < onRecord
}

// pollFor returns what the roster has of a receiver, and its last report does not show. It needs the view's mutex.
func (src *source) pollFor(m metadata.Member) *v1.Poll {
	report, workers := src.last, listed(src.last)
	poll := &v1.Poll{Rolls: map[string]*v1.Roll{}, Holders: holdersToTell(m, report.GetStatus())}
	for worker, g := range m.Subscriptions {
		known := report.GetGenerations()[worker]
		switch {
		case g.Expected() && (known != uint64(g) || lacksSharing(m, report, worker)):
			poll.Rolls[worker] = &v1.Roll{Generation: uint64(g), Processes: m.Workers[worker]}
		case (known != 0 || workers[worker] != nil) && src.mustForget(worker, g):
			poll.Forget = append(poll.Forget, worker)
			delete(src.announced, worker) // so any later use is a new one
		}
	}
	for _, worker := range report.GetReleased() {
		if isRidOf(m, worker) {
			poll.Forget = append(poll.Forget, worker)
		}
	}
	return poll
}

// lacksSharing reports whether the roster has more processes of a worker than the receiver knew of when it made a report.
func lacksSharing(m metadata.Member, report *v1.Sighting, worker string) bool {
	return max(report.GetProcesses()[worker], 1) < m.Workers[worker]
}

// lacksDetails reports whether a report may have a holder or a sharing that the roster lacks.
func lacksDetails(m metadata.Member, report *v1.Sighting) bool {
	for worker, p := range listed(report) {
		_, held := m.Holders[worker]
		if (!held && p.GetNextIndex() > 0) || report.GetProcesses()[worker] > m.Workers[worker] {
			return true
		}
	}
	return false
}

// doubtPlaces has a report claim no place for a worker of which the receiver knows less than the roster, as after a
// restart without a data folder.
func doubtPlaces(m metadata.Member, report *v1.Sighting) {
	for worker, p := range listed(report) {
		holder, held := m.Holders[worker]
		dropped := dropsKeys(m.Posts[worker], report.GetKeys()[worker].GetPrefixes())
		if dropped || lacksSharing(m, report, worker) || (held && holder != identity.FoldName(p.GetHolder())) {
			p.NeededIndex = new(uint64(0))
		}
	}
}

// unrecordedCrews returns what the roster lacks of workers' sharing and keys, also of those that are about to be enrolled.
// It needs the mutex.
func (v *View) unrecordedCrews(roster metadata.Roster, enrolling generations) map[string]metadata.Crew {
	crews := map[string]metadata.Crew{}
	for src := range v.eachSource {
		for key, crew := range src.crews {
			if roster.Lacks(key, crew) || (crew.Generation.Expected() && crew.Generation == enrolling[key]) {
				crews[key] = crew
			} else {
				delete(src.crews, key)
			}
		}
	}
	return crews
}

// recordWorkers enrols names and details. The holder of a shared worker comes last, since with that a yes may be given.
func (v *View) recordWorkers(ctx context.Context, names generations, about details, crews map[string]metadata.Crew) error {
	first, last := details{}, details{}
	for key, detail := range about {
		if crews[key].Workers > 1 {
			last[key] = detail
		} else {
			first[key] = detail
		}
	}
	err := v.enrol(ctx, names, first)
	if err == nil {
		err = v.recordCrews(ctx, crews)
	}
	if err == nil {
		err = v.enrol(ctx, nil, last)
	}
	return err
}

// recordCrews must follow the enrolment of the workers that the same reports showed.
func (v *View) recordCrews(ctx context.Context, crews map[string]metadata.Crew) error {
	for keys := slices.Sorted(maps.Keys(crews)); len(keys) > 0; {
		metaChange := metadata.Staff{Crews: map[string]metadata.Crew{}}
		for bytes := 0; bytes < metadata.MaxChangeBytes-2*metadata.MaxPostsBytes && len(keys) > 0; keys = keys[1:] {
			metaChange.Crews[keys[0]] = crews[keys[0]]
			bytes += bytesPerCrew + crews[keys[0]].Posts.Bytes()
		}
		err := v.config.Decide(ctx, metaChange)
		if err != nil {
			return err
		}
	}
	return nil
}
