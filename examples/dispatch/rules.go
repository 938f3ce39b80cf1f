package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/lease"
)

// order is a dispatch command, as JSON.
type order struct {
	// Op is "reassign" or "close".
	Op    string `json:"op"`
	Route string `json:"route,omitempty"`
	Depot string `json:"depot"`
	// Token is that of the lease on the route.
	Token uint64 `json:"token,omitempty"`
}

// state is what every depot holds alike. It is a replica.State.
type state struct {
	Leases   lease.Table       `json:"leases"`
	Routes   map[string]string `json:"routes"` // to each one's depot
	Closed   map[string]uint64 `json:"closed"` // to the index that closed the depot
	Obeyed   uint64            `json:"obeyed"`
	Rejected uint64            `json:"rejected"`
}

func newState() *state { return &state{Routes: map[string]string{}, Closed: map[string]uint64{}} }

// Apply returns why a command is rejected, or nil.
func (s *state) Apply(command tidewater.Command) error {
	verdict := s.Leases.Apply(command)
	if errors.Is(verdict, lease.ErrNotLease) {
		verdict = s.obey(command)
	}
	if verdict == nil {
		s.Obeyed++
	} else {
		s.Rejected++
	}
	return verdict
}

func (s *state) obey(command tidewater.Command) error {
	var o order
	switch err := json.Unmarshal(command.Data, &o); {
	case err != nil || o.Depot == "" || o.Op != "close" && o.Op != "reassign":
		return errors.New("no such order")
	case s.Closed[o.Depot] != 0:
		return fmt.Errorf("depot %q is closed", o.Depot)
	case o.Op == "close":
		s.Closed[o.Depot] = command.Index
		maps.DeleteFunc(s.Routes, func(_, depot string) bool { return depot == o.Depot })
	case !s.Leases.Holds(o.Route, o.Token):
		// A planner that lost its lease without noticing is fenced off here.
		return fmt.Errorf("token %d does not hold route %q", o.Token, o.Route)
	default:
		s.Routes[o.Route] = o.Depot
	}
	return nil
}

func (s *state) Snapshot(w io.Writer) error { return json.NewEncoder(w).Encode(s) }

func (s *state) Restore(r io.Reader) error {
	loaded, decoder := newState(), json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(loaded)
	if err == nil {
		*s = *loaded
	}
	return err
}
