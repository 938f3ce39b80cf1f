package fleet

// The roster also has each receiver's zone and each worker's holder, so that await knows them of a depot that is down.

import (
	"maps"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// details is as in metadata.Enrol.
type details = map[string]string

func validHolder(name string) bool { return name == "" || identity.CheckName(name) == nil }

// missingDetails returns those that the roster lacks, also of names that are about to be enrolled. It needs the mutex.
func (v *View) missingDetails(roster metadata.Roster, enrolling generations) details {
	missing := details{}
	for receiver, sources := range v.sources {
		m, src := roster[receiver], sources[len(sources)-1]
		status := src.last.GetStatus()
		// Only one core changes a zone, or two processes of one name would take turns for ever.
		// One that is about to claim the name does so first, since the claim vouches for the zone.
		ours := m.ReportsTo == v.name || !src.claimed
		moved := src.live && ours && m.Zone != nil && *m.Zone != status.GetZone()
		if m.Zone == nil || moved {
			missing[receiver] = status.GetZone()
		}
		for _, p := range status.GetProgress() {
			_, held := m.Holders[p.GetName()]
			if held || p.GetName() == "" || p.GetGuest() || p.GetNextIndex() == 0 || !validHolder(p.GetHolder()) {
				continue
			}
			key := keyOf(receiver, p.GetName())
			g := max(enrolling[key], roster.Of(key))
			if g.Expected() && (src.live || enrolling[key] != 0) && !isOutdated(src.last, p.GetName(), g) {
				missing[key] = identity.FoldName(p.GetHolder())
			}
		}
	}
	return missing
}

// holdersToTell returns those of the roster that a receiver's report does not show.
func holdersToTell(m metadata.Member, report *v1.NodeStatus) map[string]string {
	holders := maps.Clone(m.Holders)
	for _, p := range report.GetProgress() {
		if !p.GetGuest() && p.GetNextIndex() > 0 && holders[p.GetName()] == identity.FoldName(p.GetHolder()) {
			delete(holders, p.GetName())
		}
	}
	return holders
}
