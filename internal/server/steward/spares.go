package steward

// How a spare's address gets into the log. paxos/spares.go has the rules for its votes.

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const recordEvery = stream.DeliveryDeadline / 2

// recordSpares has the log take spares.
// From then on clients learn their addresses, and their certificates' no longer count.
func (s *Steward) recordSpares(ctx context.Context) {
	var logged string
	for idleAt := s.Tasks.Now(); s.Tasks.Sleep(ctx, recordEvery) == nil; {
		var err error
		switch list := s.seats(); {
		case len(list.Unrecorded) == 0 || s.mayDecide() != nil:
			idleAt = s.Tasks.Now()
		case list.Listed || list.moved:
			err = s.recordAddresses(ctx, list)
		// A core whose configuration has another address goes first. A spare's own says nothing of the others'.
		case s.Tasks.Now().Sub(idleAt) > changePatience && !slices.Contains(list.Unrecorded, s.Keeper.Self.Core):
			err = s.recordAsConfigured(ctx, list)
		}
		if isLasting(err) && ctx.Err() == nil && err.Error() != logged {
			logged = err.Error()
			s.Logger.Warn("cannot put a spare's address in the list of cores, so clients do not learn it", "error", err)
		}
	}
}

// isLasting reports whether a failure to record a spare will come again. A refusal means that another change came
// first. A verdict that this core has missed may well have been a yes. Either way, the next look at the list tells.
func isLasting(err error) bool {
	_, overtaken := errors.AsType[*metadata.RefusedError](err)
	return err != nil && !overtaken && !errors.Is(err, metadata.ErrUnknown)
}

// recordAddresses proposes a list as this core sees it. Like any first change, that needs the cores configured alike.
func (s *Steward) recordAddresses(ctx context.Context, list *Seats) error {
	for _, place := range list.Unrecorded {
		if err := checkAddress(list.Cores, place, list.Seats[place].Address); err != nil {
			return err
		}
	}
	if !list.Listed {
		all := list.Addresses(func(record.Core, metadata.Seat) bool { return true })
		if err := s.CheckConfiguredAlike(ctx, all); err != nil {
			return err
		}
	}
	next := list.Cores
	next.Generation++
	return s.Decide(ctx, metadata.Reseat{Cores: next})
}

// recordAsConfigured leaves all addresses to the configurations, since the spares are where those say.
func (s *Steward) recordAsConfigured(ctx context.Context, list *Seats) error {
	next := list.Told
	next.Generation++
	for _, place := range list.Unrecorded {
		next.Seats[place].Since = list.Seats[place].Since
	}
	return s.Decide(ctx, metadata.Reseat{Cores: next})
}
