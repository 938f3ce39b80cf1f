package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
)

// surveyor asks the cluster on behalf of all of a viewer's tabs.
type surveyor struct {
	client Client
	// life is the viewer's. A survey outlasts a tab that is closed, since others wait for it.
	life    context.Context
	flights singleflight.Group

	mu      sync.Mutex // guards the fields below
	targets []Target
	// places has where each node was last known to be, by folded name.
	places map[string]Target
}

// fleet surveys the fleet. Callers share a survey that is under way, so a hung node costs each one timeout at most.
func (s *surveyor) fleet() Report {
	report, _, _ := s.flights.Do("", func() (any, error) { return s.survey(true), nil })
	return report.(Report)
}

func (s *surveyor) survey(fleet bool) Report {
	s.mu.Lock()
	targets := s.targets
	s.mu.Unlock()
	report := s.client.Survey(s.life, targets, fleet)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range report.Nodes {
		if n.Address == "" {
			continue
		}
		place := Target{n.Name, n.Role, n.Address}
		s.places[identity.FoldName(n.Name)] = place
		known := func(t Target) bool { return t.Address == n.Address }
		if n.Role == identity.Core && !slices.ContainsFunc(s.targets, known) {
			s.targets = append(slices.Clip(s.targets), place)
		}
	}
	return report
}

func (s *surveyor) placeOf(name string) (place Target, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place, known = s.places[identity.FoldName(name)]
	return place, known
}

// statusOf asks the node of a name, at the address that it has advertised.
func (s *surveyor) statusOf(ctx context.Context, name string) (*v1.NodeStatus, error) {
	if _, known := s.placeOf(name); !known {
		s.fleet()
	}
	t, known := s.placeOf(name)
	if !known {
		return nil, fmt.Errorf("no core knows an address of %.100s", name)
	}
	client := s.client.httpClient(t.Role)
	defer client.CloseIdleConnections()
	status, _, err := s.client.status(ctx, client, t)
	if err == nil && status.GetName() != t.Name {
		err = fmt.Errorf("%s answers there", status.GetName())
	}
	if err != nil {
		go s.fleet() // It may have moved, and its page will ask again.
		return nil, fmt.Errorf("cannot reach %s at %s from this machine: %w", t.Name, t.Address, err)
	}
	return status, nil
}
