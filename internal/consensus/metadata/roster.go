package metadata

import (
	"maps"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/stream"
)

// MaxSubscriptions bounds those in the Roster for one receiver, which is not trusted. A retired one makes way for a new one.
const MaxSubscriptions = 128

// Roster says whom the cluster expects, and since when a node is missing. It has the nodes by name, in lower case.
type Roster map[string]Member

// Generation counts the changes to what is expected of a name. It is 0 for a name that nobody has given.
type Generation uint64

// Expected reports whether the name is missed when it does not run.
func (g Generation) Expected() bool { return g%2 == 1 }

// Retired reports whether it was once expected, and is no longer.
func (g Generation) Retired() bool { return g > 0 && !g.Expected() }

// Excused reports whether an operator has retired this very name. Every other retired generation says that. The
// rest are for names that went with their depot, which excuses nobody once that depot is back.
func (g Generation) Excused() bool { return g > 0 && g%4 == 0 }

// Retire returns the first generation from this one on that is retired. An excuse stays one.
func (g Generation) Retire(excuse bool) Generation {
	if g.Excused() {
		return g
	}
	for !g.Retired() || g.Excused() != excuse {
		g++
	}
	return g
}

// Member is what the Roster has on a receiver. Of a core it has only Heard, and only while the core is missing.
type Member struct {
	Generation    Generation            `json:"generation,omitempty"`
	Subscriptions map[string]Generation `json:"subscriptions,omitempty"`
	// Holders has, for expected subscriptions, the name in the subscribers' credentials, or "" inside the receiver.
	Holders map[string]string `json:"holders,omitempty"`
	// Workers has, for expected subscriptions that have had several at once, the most. From format 7 on each worker
	// is a subscription, NAME or NAME/ID, and a number above 1 marks it as shared.
	Workers map[string]uint32 `json:"workers,omitempty"`
	// Posts has those of expected subscriptions, from format 6 on.
	Posts map[string]Posts `json:"posts,omitempty"`
	// Zone is nil until it is on record.
	Zone *string `json:"zone,omitempty"`
	// ReportsTo is the core that the receiver last turned to, until that core has lost it.
	ReportsTo string `json:"reportsTo,omitempty"`
	// Heard is when it turned to that core, or else when it was last heard, in Unix seconds.
	Heard int64 `json:"heard,omitempty"`
	// Restores is the cluster's count of those when the receiver last turned to a core. A later
	// one may have made the roster forget its zone.
	Restores uint64 `json:"restores,omitempty"`
	// Vouched is that count when the roster was last known to lack none of its subscriptions.
	Vouched uint64 `json:"vouched,omitempty"`
}

// Of returns the generation of a receiver, or of a subscription written as RECEIVER/NAME.
func (r Roster) Of(name string) Generation {
	receiver, subscription, has := strings.Cut(name, "/")
	if has {
		return r[receiver].Subscriptions[subscription]
	}
	return r[receiver].Generation
}

// IsNews reports whether an Enrol of a name with a generation would change the roster.
func (r Roster) IsNews(name string, g Generation) bool {
	receiver, _, isSubscription := strings.Cut(name, "/")
	old := r.Of(name)
	return g > old && (old > 0 || !isSubscription || !r[receiver].IsFull())
}

// IsFull reports whether there is no room for another subscription.
func (m Member) IsFull() bool {
	return len(m.Subscriptions) >= MaxSubscriptions && m.firstRetired() == ""
}

// firstRetired returns the retired subscription that is first in the alphabet, or "".
func (m Member) firstRetired() (first string) {
	for name, g := range m.Subscriptions {
		if g.Retired() && (first == "" || name < first) {
			first = name
		}
	}
	return first
}

// Enrol expects and retires names. The higher generation counts, so a change
// that was made before a retirement cannot undo it.
type Enrol struct {
	Names map[string]Generation `json:"names"`
	// Details gives receivers their zones, and expected subscriptions their holders unless they have one.
	Details map[string]string `json:"details,omitempty"`
}

// Kind implements Change.
func (Enrol) Kind() string { return "enrol" }

func (e Enrol) apply(s *State, _ stream.Header) Verdict {
	r := s.Roster.copy()
	for _, name := range slices.Sorted(maps.Keys(e.Names)) { // the order says who gets the last places
		if !r.IsNews(name, e.Names[name]) {
			continue
		}
		receiver, subscription, isSubscription := strings.Cut(name, "/")
		m := r[receiver]
		if isSubscription {
			all := map[string]Generation{}
			maps.Copy(all, m.Subscriptions)
			if all[subscription] = e.Names[name]; len(all) > MaxSubscriptions {
				delete(all, m.firstRetired())
			}
			m.Subscriptions, m.Holders, m.Workers, m.Posts = all, maps.Clone(m.Holders), maps.Clone(m.Workers), maps.Clone(m.Posts)
			delete(m.Posts, subscription)
			delete(m.Holders, subscription)
			delete(m.Workers, subscription)
		} else {
			m.Generation = e.Names[name]
			m.Vouched = max(m.Vouched, s.RosterVouched) // One that a complete roster lacks has no past.
		}
		r[receiver] = m
	}
	r.takeDetails(e.Details)
	s.Roster = r
	return Verdict{}
}

func (r Roster) takeDetails(details map[string]string) {
	for name, detail := range details {
		receiver, subscription, isSubscription := strings.Cut(name, "/")
		m := r[receiver]
		_, held := m.Holders[subscription]
		switch {
		case !isSubscription:
			m.Zone = &detail
		case held || !r.Of(name).Expected():
			continue
		default:
			m.Holders = with(m.Holders, subscription, detail)
		}
		r[receiver] = m
	}
}

// Attend is a core's word of who has come and gone. Times are Unix seconds.
type Attend struct {
	Core string `json:"core"`
	// Came has the receivers that have turned to the core, and Left the nodes that it has lost, with their last word.
	Came map[string]int64 `json:"came,omitempty"`
	Left map[string]int64 `json:"left,omitempty"`
	// Back says that the core itself is no longer missing.
	Back bool `json:"back,omitempty"`
}

// Kind implements Change.
func (Attend) Kind() string { return "attend" }

func (a Attend) apply(s *State, block stream.Header) Verdict {
	r := s.Roster.copy()
	for name, at := range a.Came {
		m := r[name]
		m.ReportsTo, m.Heard, m.Restores = a.Core, max(m.Heard, at), block.Restores
		r[name] = m
	}
	for name, at := range a.Left {
		if m := r[name]; m.ReportsTo == a.Core || m.ReportsTo == "" { // or it has moved on
			m.ReportsTo, m.Heard = "", max(m.Heard, at)
			r[name] = m
		}
	}
	if a.Back {
		delete(r, a.Core)
	}
	s.Roster = r
	return Verdict{}
}

func (r Roster) copy() Roster {
	all := make(Roster, len(r))
	maps.Copy(all, r)
	return all
}

// with returns a copy of a map that has one more entry.
func with[V any](old map[string]V, key string, value V) map[string]V {
	all := make(map[string]V, len(old)+1)
	maps.Copy(all, old)
	all[key] = value
	return all
}
