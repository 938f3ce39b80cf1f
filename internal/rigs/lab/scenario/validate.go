package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Bounds that keep a slip of the finger from exhausting memory.
const (
	maxMembers      = 100_000
	maxFirings      = 100_000
	maxPayloadBytes = 16 << 20
	maxSnapshotMiB  = 4 << 10
	maxTime         = 365 * 24 * time.Hour
)

// validate checks what the types cannot, and fills in defaults.
func (s *Scenario) validate() error {
	switch {
	case s.Duration == 0:
		return errors.New("duration is missing")
	case s.Duration > maxTime || s.Warmup > maxTime:
		return errors.New("duration and warmup may be a year at most")
	case s.Regions.Cores() == 0:
		return errors.New("regions must hold at least one core")
	case s.Zones != "" && s.Zones != ZonesGiven:
		return fmt.Errorf("zones is %q, but must be %s or left out", s.Zones, ZonesGiven)
	case s.Snapshots != Snapshots{} && (s.Snapshots.MiB == 0 || s.Snapshots.MiB > maxSnapshotMiB || s.Snapshots.Every == 0):
		return fmt.Errorf("snapshots needs every, and mib from 1 to %d", maxSnapshotMiB)
	}
	for i, l := range s.Links {
		if err := s.validateLink(l); err != nil {
			return fmt.Errorf("links, entry %d: %w", i+1, err)
		}
	}
	for i, l := range s.Nodes {
		if err := s.validateSelector("who", l.Who); err != nil {
			return fmt.Errorf("nodes, entry %d: %w", i+1, err)
		}
	}
	for i, l := range s.SharedLines {
		if err := s.validateSharedLine(l); err != nil {
			return fmt.Errorf("shared_lines, entry %d: %w", i+1, err)
		}
	}
	if err := s.validateLoad(&s.Load); err != nil {
		return fmt.Errorf("load: %w", err)
	}
	for i := range s.Events {
		if err := s.validateEvent(&s.Events[i]); err != nil {
			return fmt.Errorf("events, entry %d: %w", i+1, err)
		}
	}
	return s.validateSize()
}

func (s *Scenario) validateSize() error {
	members := float64(s.Load.Clients)
	for _, r := range s.Regions {
		members += float64(r.Cores) + float64(r.Receivers)
	}
	for _, f := range s.Firings() {
		members += float64(s.Events[f.Event].Count)
	}
	if members > maxMembers {
		return fmt.Errorf("%.0f nodes and clients are more than the limit of %d", members, maxMembers)
	}
	return nil
}

func oneOf[T ~string](key string, value T, allowed ...T) error {
	if !slices.Contains(allowed, value) {
		return fmt.Errorf("%s is %q, but must be one of %v", key, value, allowed)
	}
	return nil
}

func (s *Scenario) validateRegions(names ...string) error {
	for _, name := range names {
		if s.Regions.Index(name) < 0 {
			return fmt.Errorf("%q is not among the regions", name)
		}
	}
	return nil
}

func (s *Scenario) validateLink(l Link) error {
	switch {
	case len(l.Between) != 2:
		return errors.New("between must name two regions, or one region twice")
	case l.LossPercent != nil && *l.LossPercent > 100:
		return errors.New("loss_percent is above 100")
	}
	return s.validateRegions(l.Between...)
}

func (s *Scenario) validateSharedLine(l SharedLine) error {
	switch {
	case l.Nodes == 0:
		return errors.New("nodes must be at least 1")
	case l.Who.NeedsLeader():
		return errors.New("lines are laid before anybody leads; use role: core")
	}
	return s.validateSelector("who", l.Who)
}

func (s *Scenario) validateSelector(key string, sel *Selector) error {
	switch {
	case sel == nil:
		return fmt.Errorf("%s is missing", key)
	case sel.Count != nil && sel.Share != nil:
		return fmt.Errorf("%s has both count and share", key)
	case sel.Share != nil && *sel.Share > 1:
		return fmt.Errorf("the share in %s is above 1; a fifth is 0.2", key)
	}
	sel.Role, sel.Pick = cmp.Or(sel.Role, AnyRole), cmp.Or(sel.Pick, Random)
	return errors.Join(
		oneOf("role", sel.Role, CoreRole, LeaderRole, FollowerRole, ReceiverRole, AnyRole),
		oneOf("pick", sel.Pick, Random, Busiest),
		s.validateRegions(cmp.Or(sel.Region, s.Regions[0].Name)))
}

func (s *Scenario) validateLoad(l *Load) error {
	switch {
	case l.Clients == 0:
		return errors.New("clients must be at least 1")
	case len(l.Rate) == 0:
		return errors.New("rate is missing")
	case len(l.Sizes) == 0:
		return errors.New("sizes is missing, or commands or commands_file in its place")
	case !slices.IsSortedFunc(l.Rate, func(a, b Rate) int { return cmp.Compare(a.At, b.At) }):
		return errors.New("the entries of rate must be in order of time")
	case slices.ContainsFunc(l.Sizes, func(z Size) bool { return z.Bytes > maxPayloadBytes }):
		return fmt.Errorf("a size may be %d bytes at most", maxPayloadBytes)
	case len(l.Sizes) == 1 && l.Sizes[0].Share == 0:
		l.Sizes[0].Share = 1
	case !slices.ContainsFunc(l.Sizes, func(z Size) bool { return z.Share > 0 }):
		return errors.New("no entry of sizes has a share")
	}
	return s.validateRegions(l.Regions...)
}

func (s *Scenario) validateEvent(e *Event) error {
	if err := oneOf("do", e.Do, slices.Sorted(maps.Keys(actionKeys))...); err != nil {
		return err
	}
	switch {
	case max(e.At, e.For, e.Every) > maxTime:
		return errors.New("at, for and every may be a year at most")
	case e.Times > 1 && e.Every == 0:
		return errors.New("times needs every")
	case e.Every > 0 && s.Duration/e.Every > maxFirings && (e.Times == 0 || e.Times > maxFirings):
		return fmt.Errorf("it would fire more than %d times", maxFirings)
	}
	if slices.Contains(actionKeys[e.Do], "who") {
		if err := s.validateSelector("who", e.Who); err != nil {
			return err
		}
	}
	switch {
	case e.Do == Kill:
		e.Disk = cmp.Or(e.Disk, DiskKept)
		return oneOf("disk", e.Disk, DiskKept, DiskEmpty, DiskOld)
	case e.Do == Partition && e.From != nil:
		return s.validateSelector("from", e.From)
	case e.Do == Throttle && e.Stopped >= e.Of:
		return errors.New("of must be longer than stopped")
	case e.Do == SlowHost && e.Processors < 1:
		return errors.New("processors must be 1 or more")
	case e.Do == SetLink:
		return s.validateLink(e.Link)
	case e.Do == Join:
		e.Count = max(e.Count, 1)
		return s.validateRegions(cmp.Or(e.Region, s.Regions[0].Name))
	case e.Do == Tune && e.Mode != "fixed" && len(e.Settings) > 0:
		return errors.New("settings go only with mode: fixed")
	case e.Do == Tune:
		return oneOf("mode", e.Mode, tuneModes...)
	}
	return nil
}
