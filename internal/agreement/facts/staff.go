package facts

import (
	"maps"
	"strings"

	"tidewater.example/tidewater/internal/stream"
)

// Staff raises the number of workers that subscriptions are expected to have.
type Staff struct {
	// Crews has them as RECEIVER/NAME.
	Crews map[string]Crew `json:"crews"`
}

// Crew is how many workers have run at once in one generation of a subscription.
type Crew struct {
	Generation Generation `json:"generation"`
	Workers    uint32     `json:"workers"`
}

// Kind implements Motion.
func (Staff) Kind() string { return "staff" }

// Lacks reports whether a Staff with a subscription's crew would change the roster.
func (r Roster) Lacks(name string, c Crew) bool {
	receiver, subscription, _ := strings.Cut(name, "/")
	m := r[receiver]
	return c.Generation.Expected() && c.Generation == m.Subscriptions[subscription] && c.Workers > m.Workers[subscription]
}

func (staff Staff) apply(s *State, _ stream.Header) Verdict {
	r := s.Roster.copy()
	for name, crew := range staff.Crews {
		if !r.Lacks(name, crew) {
			continue
		}
		receiver, subscription, _ := strings.Cut(name, "/")
		m, workers := r[receiver], map[string]uint32{}
		maps.Copy(workers, m.Workers)
		workers[subscription] = crew.Workers
		m.Workers = workers
		r[receiver] = m
	}
	s.Roster = r
	return Verdict{}
}
