package core

// The list of cores as the rest of the server sees it. paxos/members.go has its rules.

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/operator/fleet"
)

// seats is a list of cores, in which those that the log gives no address have the configured one,
// and spares have their own.
type seats struct {
	facts.Cores
	// told is the list as the machine has it, with its spares.
	told   facts.Cores
	spares record.Spares
	// unrecorded are the places whose spares the log has yet to take. moved says
	// that one of those is elsewhere than the log or the configuration has its core.
	unrecorded []record.Core
	moved      bool
	// listed says that the log has the addresses, so that they are good for anybody.
	listed bool
}

// seatsOf is for a caller that holds mu.
func (c *Core) seatsOf(list facts.Cores) *seats {
	s := &seats{Cores: list, told: list, listed: slices.ContainsFunc(list.Seats[:], func(s facts.Seat) bool { return s.Address != "" })}
	if !s.listed && c.configuredAsFounder() {
		for place, address := range c.config.Cores {
			s.Seats[place].Address = address
		}
	}
	before := s.Seats
	s.spares = c.machine.Spares()
	s.Cores = s.With(s.spares)
	for place, seat := range s.Seats {
		if seat.Since != before[place].Since {
			s.unrecorded = append(s.unrecorded, record.Core(place))
			s.moved = s.moved || seat.Address != before[place].Address
		}
	}
	return s
}

func (c *Core) configuredAsFounder() bool {
	return c.ticket == 0 && len(c.config.Cores) == c.config.Node.Credentials.Cores()
}

// addresses returns those of the seats for which keep is true.
func (s *seats) addresses(keep func(record.Core, facts.Seat) bool) (all []string) {
	for place, seat := range s.Seats {
		if seat.Address != "" && keep(record.Core(place), seat) {
			all = append(all, seat.Address)
		}
	}
	return all
}

// public returns the addresses that receivers and clients should learn, if the log has any.
func (s *seats) public() []string {
	return s.addresses(func(_ record.Core, seat facts.Seat) bool { return s.listed && !seat.Leaving })
}

// otherMembers returns the addresses of the other cores that a majority is taken from.
func (c *Core) otherMembers() []string {
	return c.seats.Load().addresses(func(p record.Core, seat facts.Seat) bool { return p != c.self && seat.Role != facts.Learner })
}

// gossipSeeds returns the other cores, as far as this one knows them at its start.
func (c *Core) gossipSeeds() []string {
	if seeds := c.otherMembers(); len(seeds) > 0 || c.configuredAsFounder() {
		return seeds
	}
	return c.config.Cores
}

func (c *Core) name(p record.Core) string {
	return cmp.Or(c.seats.Load().Seats[p].Name, "a former core")
}

// followSeats tells the rest of the server of a new list. It is for the machine's goroutine.
func (c *Core) followSeats() {
	list, was := c.machine.Cores(), c.seats.Load()
	if *list == was.told && c.machine.Spares() == was.spares { // Lists of two histories may have one generation.
		return
	}
	is := c.seatsOf(*list)
	c.seats.Store(is)
	for place, seat := range is.Seats {
		if text := changeOf(was.Seats[place], seat); text != "" && c.machine.View().Me().Sure {
			c.announce(slog.LevelInfo, text)
		}
	}
	c.spreadSeats(is)
}

func (c *Core) spreadSeats(s *seats) {
	c.links.setSeats(&s.Cores)
	c.intake.SetCores(s.public())
	c.node.Renewals().SetSources(c.gossipSeeds())
	cores := fleet.Cores{Listed: s.listed}
	for _, seat := range s.Seats {
		if seat.Address != "" {
			cores.Names, cores.Addresses = append(cores.Names, seat.Name), append(cores.Addresses, seat.Address)
		}
	}
	if c.fleet.SetCores(cores); s.listed {
		c.relay.SetSeeds(c.otherMembers())
	}
}

func changeOf(was, is facts.Seat) string {
	switch {
	case is.Role == "" && was.Role != "":
		return was.Name + " is removed"
	case is.Leaving && !was.Leaving:
		return is.Name + " is leaving"
	case is.Role == facts.Learner && was.Role == "":
		return fmt.Sprintf("%s joins at %s, and votes once it has caught up", is.Name, is.Address)
	case is.Role == facts.Aside && was.Role != facts.Aside:
		return is.Name + " is set aside until it is back"
	case is.Role == facts.Covered && was.Role != facts.Covered:
		return is.Name + " is covered against a power cut meanwhile"
	case is.Role == facts.Voter && was.Role != facts.Voter && was.Role != facts.Covered:
		return is.Name + " votes"
	case is.Since > was.Since:
		return fmt.Sprintf("a spare runs %s, at %s", is.Name, is.Address)
	case is.Address != was.Address && was.Address != "":
		return fmt.Sprintf("%s is at %s", is.Name, is.Address)
	default:
		return ""
	}
}
