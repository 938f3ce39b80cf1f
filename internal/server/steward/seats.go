package steward

// The list of cores as the rest of the server sees it. paxos/members.go has its rules.

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

// Seats is a list of cores, in which those that the log gives no address have the configured one,
// and spares have their own.
type Seats struct {
	metadata.Cores
	// Told is the list as the machine has it, with its spares.
	Told   metadata.Cores
	Spares record.Spares
	// Unrecorded are the places whose spares the log has yet to take. moved says
	// that one of those is elsewhere than the log or the configuration has its core.
	Unrecorded []record.Core
	moved      bool
	// Listed says that the log has the addresses, so that they are good for anybody.
	Listed bool
}

// SeatsOf returns a machine's list. founders has the configured address of each, or is nil.
func SeatsOf(machine *paxos.Node, founders []string) *Seats {
	list := *machine.Cores()
	s := &Seats{Cores: list, Told: list}
	s.Listed = slices.ContainsFunc(list.Seats[:], func(s metadata.Seat) bool { return s.Address != "" })
	if !s.Listed {
		for place, address := range founders {
			s.Seats[place].Address = address
		}
	}
	before := s.Seats
	s.Spares = machine.Spares()
	s.Cores = s.With(s.Spares)
	for place, seat := range s.Seats {
		if seat.Since != before[place].Since {
			s.Unrecorded = append(s.Unrecorded, record.Core(place))
			s.moved = s.moved || seat.Address != before[place].Address
		}
	}
	return s
}

// Addresses returns those of the seats for which keep is true.
func (s *Seats) Addresses(keep func(record.Core, metadata.Seat) bool) (all []string) {
	for place, seat := range s.Seats {
		if seat.Address != "" && keep(record.Core(place), seat) {
			all = append(all, seat.Address)
		}
	}
	return all
}

// Complete gives an offer the addresses that only the configuration has.
func (s *Seats) Complete(offer *record.Offer) {
	for place, seat := range s.Seats {
		offer.Cores[place].Address = cmp.Or(offer.Cores[place].Address, seat.Address)
	}
}

// Public returns the addresses that receivers and clients should learn, if the log has any.
func (s *Seats) Public() []string {
	return s.Addresses(func(_ record.Core, seat metadata.Seat) bool { return s.Listed && !seat.Leaving })
}

func (s *Steward) seats() *Seats {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return SeatsOf(s.Machine, s.Founders)
}
