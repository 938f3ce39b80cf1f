package fleet

import (
	"maps"
	"strings"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
)

// Why a depot is a straggler.
const (
	reasonBehind     = "behind"
	reasonSilent     = "silent"
	reasonUnattended = "unattended"
	reasonAbsent     = "absent"
	reasonUnrecorded = "unrecorded"
	reasonShared     = "shared"
	reasonCrowded    = "crowded"
	reasonUnknown    = "unknown"
	reasonDiverged   = "diverged"
)

// verdict returns why a depot's answer does not show that a subscription has applied an index, or "" if it does.
//
// It does only if it speaks for exactly the workers that the roster declares, each with the credentials on record,
// if none of them is shared or has dropped keys, and if the slowest has passed the index at a position that no restore has undone.
func verdict(m metadata.Member, name string, index uint64, s *v1.Standing, undone bool) string {
	declared, shared, neverRun := map[string]string{}, s.GetProcesses() > 1 || s.GetAnonymous(), false
	shared = shared || dropsKeys(m.Posts[name], s.GetKeys())
	for _, worker := range m.Declared() {
		if of, id, _ := strings.Cut(worker, "/"); of == name {
			holder, held := m.Holders[worker]
			declared[id], neverRun = holder, neverRun || !held
			shared = shared || m.Workers[worker] > 1
		}
	}
	heard := s.GetHolders()
	if len(heard) == 0 {
		heard = map[string]string{"": s.GetHolder()}
	}
	reached := s.GetNextIndex() > index && s.GetEpoch() != 0
	switch {
	case !s.GetAnswered():
		return reasonSilent
	case undone:
		return reasonDiverged
	case shared:
		return reasonShared
	case s.GetCrowded():
		return reasonCrowded
	case !reached && s.GetPresent() && !s.GetGone():
		return reasonBehind
	case !reached && len(declared) == 0 && s.GetNextIndex() == 0:
		return reasonAbsent
	case !reached || lacksAny(heard, declared):
		return reasonUnattended
	case !neverRun && !s.GetUnlisted() && maps.Equal(declared, heard):
		return ""
	case m.IsFull():
		return reasonCrowded
	}
	return reasonUnrecorded
}

// lacksAny reports whether an answer leaves out a declared worker.
func lacksAny(heard, declared map[string]string) bool {
	for id := range declared {
		if _, has := heard[id]; !has {
			return true
		}
	}
	return false
}
