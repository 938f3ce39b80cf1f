package metadata

import (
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
	// Posts needs format 6.
	Posts Posts `json:"posts,omitempty"`
}

// Kind implements Change.
func (Staff) Kind() string { return "staff" }

// Lacks reports whether a Staff with a subscription's crew would change the roster.
func (r Roster) Lacks(name string, c Crew) bool {
	receiver, subscription, _ := strings.Cut(name, "/")
	m := r[receiver]
	more := c.Workers > m.Workers[subscription] || m.Posts[subscription].Lacks(c.Posts)
	return c.Generation.Expected() && c.Generation == m.Subscriptions[subscription] && more
}

func (staff Staff) apply(s *State, _ stream.Header) Verdict {
	r := s.Roster.copy()
	for name, crew := range staff.Crews {
		if !r.Lacks(name, crew) {
			continue
		}
		receiver, subscription, _ := strings.Cut(name, "/")
		m := r[receiver]
		if crew.Workers > m.Workers[subscription] {
			m.Workers = with(m.Workers, subscription, crew.Workers)
		}
		if posts := m.Posts[subscription]; posts.Lacks(crew.Posts) {
			m.Posts = with(m.Posts, subscription, posts.Join(crew.Posts))
		}
		r[receiver] = m
	}
	s.Roster = r
	return Verdict{}
}
