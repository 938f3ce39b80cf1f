package metadata

// What the roster lacks is known not to exist only as far as somebody has vouched for it since the last restore.

import "tidewater.example/tidewater/internal/stream"

// Vouch says that the roster has regained what a restore may have taken from it.
type Vouch struct {
	// Receivers are those whose subscriptions are all in it.
	Receivers []string `json:"receivers,omitempty"`
	// Issued says that it has every receiver that the authority has issued.
	Issued bool `json:"issued,omitempty"`
}

// Kind implements Change.
func (Vouch) Kind() string { return "vouch" }

func (v Vouch) apply(s *State, block stream.Header) Verdict {
	r := s.Roster.copy()
	for _, name := range v.Receivers {
		if m, listed := r[name]; listed {
			m.Vouched = block.Restores
			r[name] = m
		}
	}
	s.Roster = r
	if v.Issued {
		s.RosterVouched = block.Restores
	}
	return Verdict{}
}
