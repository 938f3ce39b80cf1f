package core

// The list of cores as the rest of the server sees it. paxos/members.go has its rules.

import (
	"cmp"
	"fmt"
	"log/slog"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/fleet"
	"tidewater.example/tidewater/internal/server/steward"
)

// currentSeats is for a caller that holds mu.
func (c *Core) currentSeats() *steward.Seats { return steward.SeatsOf(c.machine, c.founders()) }

// founders returns their addresses, if the configuration has them.
func (c *Core) founders() []string {
	if !c.configuredAsFounder() {
		return nil
	}
	return c.config.Cores
}

func (c *Core) configuredAsFounder() bool {
	return c.ticket == 0 && len(c.config.Cores) == c.config.Node.Credentials.Cores()
}

// otherMembers returns the addresses of the other cores that a majority is taken from.
func (c *Core) otherMembers() []string {
	return c.seats.Load().Addresses(func(p record.Core, seat metadata.Seat) bool { return p != c.self && seat.Role != metadata.Learner })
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
	if *list == was.Told && c.machine.Spares() == was.Spares { // Lists of two histories may have one generation.
		return
	}
	is := c.currentSeats()
	c.seats.Store(is)
	for place, seat := range is.Seats {
		if text := changeOf(was.Seats[place], seat); text != "" && c.machine.View().Me().Recovered {
			c.announce(slog.LevelInfo, text)
		}
	}
	c.spreadSeats(is)
}

func (c *Core) spreadSeats(s *steward.Seats) {
	c.links.setSeats(&s.Cores)
	c.intake.SetCores(s.Public())
	c.node.Renewals().SetSources(c.gossipSeeds())
	cores := fleet.Cores{Listed: s.Listed}
	for _, seat := range s.Seats {
		if seat.Address != "" {
			cores.Names, cores.Addresses = append(cores.Names, seat.Name), append(cores.Addresses, seat.Address)
		}
	}
	if c.fleet.SetCores(cores); s.Listed {
		c.relay.SetSeeds(c.otherMembers())
	}
}

func changeOf(was, is metadata.Seat) string {
	switch {
	case is.Role == "" && was.Role != "":
		return was.Name + " is removed"
	case is.Leaving && !was.Leaving:
		return is.Name + " is leaving"
	case is.Role == metadata.Learner && was.Role == "":
		return fmt.Sprintf("%s joins at %s, and votes once it has caught up", is.Name, is.Address)
	case is.Role == metadata.Aside && was.Role != metadata.Aside:
		return is.Name + " is set aside until it is back"
	case is.Role == metadata.Covered && was.Role != metadata.Covered:
		return is.Name + " is covered against a power cut meanwhile"
	case is.Role == metadata.Voter && was.Role != metadata.Voter && was.Role != metadata.Covered:
		return is.Name + " votes"
	case is.Since > was.Since:
		return fmt.Sprintf("a spare runs %s, at %s", is.Name, is.Address)
	case is.Address != was.Address && was.Address != "":
		return fmt.Sprintf("%s is at %s", is.Name, is.Address)
	default:
		return ""
	}
}
