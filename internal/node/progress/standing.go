package progress

import (
	"cmp"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
)

// Standing returns how far the slowest worker of a name has got, and for which workers that speaks.
// The cores compare those with the roster, so the board need not know of all.
func (b *Board) Standing(name string) *v1.Standing {
	now := b.lock()
	defer b.mu.Unlock()
	type place struct {
		Position
		gone bool
	}
	var places []place
	s := &v1.Standing{Holders: map[string]string{}, Crowded: b.overrun}
	for _, w := range b.workersOf(now, name) {
		s.Processes, s.Unlisted = max(s.GetProcesses(), w.Processes, 1), s.GetUnlisted() || !w.listed
		s.Crowded = s.GetCrowded() || w.queued
		if w.Held && !w.queued { // An answer has no room for those either.
			s.Holders[w.id] = w.Holder
		}
		if w.id == "" {
			s.Keys = w.declaredKeys
		}
		before := len(places)
		for r := range w.ownProcesses {
			at := r.trail.lowest(now, r.applied.Load())
			places = append(places, place{r.withEpoch(at), !r.showsLife(now)})
			s.Present = s.GetPresent() || r.showsLife(now)
			if w.listed && r.showsLife(now) {
				s.Running = append(s.Running, w.id)
			}
			s.Anonymous = s.GetAnonymous() || r.isAmbiguous(now) || w.lacksKeys(r)
			if w.id == "" && w.keys == nil && r.keys != nil { // It has yet to be served, and only the roster has the worker's.
				s.Keys = declarable(w.Holder, r.keys)
			}
		}
		if len(places) == before {
			places = append(places, place{gone: true})
		}
	}
	if len(places) == 0 {
		return s
	}
	slices.Sort(s.GetRunning())
	s.Running = slices.Compact(s.GetRunning())
	slowest := slices.MinFunc(places, func(a, b place) int { return cmp.Compare(a.Index, b.Index) })
	s.NextIndex, s.Epoch, s.Holder = slowest.Index, slowest.Epoch, s.GetHolders()[""]
	for _, p := range places {
		s.Gone = s.GetGone() || (p.gone && p.Index == slowest.Index)
		if p.Epoch != slowest.Epoch {
			s.Epoch = 0 // One that seems further on may be in another history.
		}
	}
	return s
}
