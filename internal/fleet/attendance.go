package fleet

// Since when a node is missing goes into the roster, so that it outlasts the core that noticed.

import (
	"cmp"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
)

// contact is this core's with another.
type contact struct {
	// at is when they were last connected, or else when this core started.
	at      time.Time
	address string
	// lost says that they are not connected, and recorded that the roster has shown it since.
	lost, recorded bool
}

// noteContacts takes a core's word of the others.
func (v *View) noteContacts(cores []*v1.CorePeer) {
	v.mu.Lock()
	defer v.mu.Unlock()
	contacts := map[string]*contact{}
	for _, core := range cores {
		name := identity.FoldName(core.GetName())
		c := &contact{at: time.Now(), address: core.GetAddress()}
		if !core.GetConnected() {
			c = cmp.Or(v.contacts[name], &contact{at: v.started})
			c.lost = true
		}
		contacts[name] = c
	}
	delete(contacts, v.name)
	v.contacts = contacts
}

// missingSince returns the last word of a core that this one misses, or else 0. It needs the mutex.
func (v *View) missingSince(roster metadata.Roster, core string) int64 {
	c, onRecord := v.contacts[core], roster[core].Heard
	switch {
	case c == nil: // such as one that is a core no longer
		return onRecord
	case !c.lost:
		return 0
	case c.at.Equal(v.started):
		return cmp.Or(onRecord, c.at.Unix())
	}
	return c.at.Unix()
}

// lastHeard returns when a receiver last reported, as far as the roster tells, or 0. One that
// reported to a core until that core went is dated with it. It needs the mutex.
func (v *View) lastHeard(roster metadata.Roster, receiver string) int64 {
	return v.lastOnRecord(roster, receiver, v.sources[receiver] != nil)
}

// lastOnRecord is lastHeard, for a caller that says whether this process has met the receiver.
func (v *View) lastOnRecord(roster metadata.Roster, receiver string, met bool) int64 {
	m := roster[receiver]
	if m.ReportsTo == v.name && !met { // it reported to this core's previous process
		return max(m.Heard, cmp.Or(roster[v.name].Heard, v.started.Unix()))
	}
	return max(m.Heard, v.missingSince(roster, m.ReportsTo))
}

// reportsElsewhere reports whether the roster has a receiver at another core that runs. It needs the mutex.
func (v *View) reportsElsewhere(roster metadata.Roster, receiver string) bool {
	core := roster[receiver].ReportsTo
	return core != "" && core != v.name && v.missingSince(roster, core) == 0
}

// attendance returns what the roster lacks of who has come and gone, or nil. It needs the mutex.
func (v *View) attendance(roster metadata.Roster) *metadata.Attend {
	a := metadata.Attend{Core: v.name, Came: map[string]int64{}, Left: map[string]int64{}}
	put := func(list map[string]int64, name string, at int64) {
		if len(a.Came)+len(a.Left) < namesPerMetaChange {
			list[name] = at
		}
	}
	for name, sources := range v.sources {
		m, src := roster[name], sources[len(sources)-1]
		here, nowhere := m.ReportsTo == v.name, m.ReportsTo == ""
		// Each connection is claimed once, or two processes of one name would take turns for ever.
		switch src.claimed = src.claimed || here; {
		case src.live && (nowhere || !src.claimed || m.Restores < v.restores):
			put(a.Came, name, src.heardAt.Unix())
		case !src.live && (here || nowhere && src.heardAt.Unix() > m.Heard):
			put(a.Left, name, v.hearing.silentFrom(src.heardAt).Unix())
		}
	}
	for name, m := range roster {
		if m.ReportsTo == v.name && v.sources[name] == nil {
			put(a.Left, name, v.lastHeard(roster, name))
		}
	}
	for name, c := range v.contacts {
		if c.recorded = c.recorded || c.lost && roster[name].Heard != 0; c.lost && !c.recorded && time.Since(c.at) > patience {
			put(a.Left, name, c.at.Unix())
		}
	}
	// The core's own absence dates the receivers that it lost by it, so it is cleared after them.
	if a.Back = roster[v.name].Heard != 0 && len(a.Came)+len(a.Left) < namesPerMetaChange; !a.Back && len(a.Came)+len(a.Left) == 0 {
		return nil
	}
	return &a
}

// noteClaims takes those whom the roster has just shown here. By the next round another core may have claimed the name.
func (v *View) noteClaims(came map[string]int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for name := range came {
		for _, src := range v.sources[name] {
			src.claimed = true
		}
	}
}
