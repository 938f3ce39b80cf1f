package steward

// Operators' requests to add, remove and move cores.

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/storage/trim"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// changePatience is how long a caller waits for a verdict here, before it had better ask another core.
	changePatience = 2 * stream.Promise
	// settleFor is how long a refusal is put off, since a core may just have been stopped or started.
	settleFor = stream.Promise / 2
)

// ChangeCores returns once the list is as an operator has requested, or has been. A removal needs a revocation,
// which the caller has verified. Errors have their codes in the API.
func (s *Steward) ChangeCores(
	ctx context.Context, by string, r *v1.ChangeCoresRequest, revocation *facts.Revocation,
) error {
	ctx, cancel := s.Tasks.WithTimeout(ctx, changePatience, nil)
	defer cancel()
	// The barrier makes the list current, so that no refusal rests on an old one.
	for motion := facts.Motion(facts.Barrier{}); motion != nil; {
		err := s.mayDecide()
		if err == nil {
			err = s.Decide(ctx, motion)
		}
		if _, overtaken := errors.AsType[*facts.RefusedError](err); err != nil && !overtaken {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		// The list may already show a later request, which this one must not undo.
		if _, changes := motion.(facts.Reseat); changes && err == nil {
			return nil
		}
		motion, err = s.settledMotionFor(ctx, r, revocation)
		if err != nil {
			return err
		}
		if motion != nil {
			s.Logger.Info("changing the cores", "by", by, "core", r.GetName())
		}
	}
	return nil
}

// settledMotionFor is motionFor, and puts off a refusal that may pass.
func (s *Steward) settledMotionFor(
	ctx context.Context, r *v1.ChangeCoresRequest, revocation *facts.Revocation,
) (facts.Motion, error) {
	ctx, cancel := s.Tasks.WithTimeout(ctx, settleFor, nil)
	defer cancel()
	for {
		motion, err := s.motionFor(r, revocation)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || ctx.Err() != nil {
			return motion, err
		}
		_ = s.Tasks.Sleep(ctx, settleFor/100) // The next round meets its error.
	}
}

// motionFor returns nil if the list is as requested.
func (s *Steward) motionFor(r *v1.ChangeCoresRequest, revocation *facts.Revocation) (facts.Motion, error) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	list := SeatsOf(s.Machine, s.Founders).Cores
	place, seat, err := seatFor(list, r, revocation)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if seat == list.Seats[place] {
		return nil, nil //nolint:nilnil // there is nothing to decide
	}
	motion, err := s.Machine.Amend(list, place, seat)
	if removal := r.GetRemove(); err == nil && removal != nil && !removal.GetShortenRetention() {
		err = trim.Take(s.Machine).CheckRemoval(place)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return motion, nil
}

// seatFor returns the seat as a request wants it.
func seatFor(list facts.Cores, r *v1.ChangeCoresRequest, revocation *facts.Revocation) (record.Core, facts.Seat, error) {
	place, found := list.Find(r.GetName())
	seat := list.Seats[place]
	if err := identity.CheckName(r.GetName()); err != nil {
		return place, seat, err
	}
	switch add := r.GetAdd(); {
	case r.GetChange() == nil:
		return place, seat, errors.New("the request names no change")
	case add != nil && found && (seat.Ticket != add.GetTicket() || seat.Address != add.GetAddress() || seat.Leaving):
		return place, seat, fmt.Errorf("%s is a core already, at %s", seat.Name, seat.Address)
	case add != nil && found, r.GetRemove() != nil && (!found || seat.Leaving):
		return place, seat, nil
	case add != nil:
		if add.GetTicket() == 0 || add.GetPlace() >= record.MaxCores || list.Seats[add.GetPlace()].Role != "" {
			return place, seat, fmt.Errorf("place %d is not free", add.GetPlace())
		}
		place = record.Core(add.GetPlace())
		seat = facts.Seat{Name: r.GetName(), Ticket: add.GetTicket(), Address: add.GetAddress(), Role: facts.Learner}
	case !found:
		return place, seat, fmt.Errorf("%s is not among the cores", r.GetName())
	case r.GetMove() != nil:
		seat.Address = r.GetMove().GetAddress()
	case revocation == nil:
		return place, seat, fmt.Errorf("removing %s takes the authority's revocation of that name", seat.Name)
	default:
		seat.Leaving, seat.Revocation = true, *revocation
		return place, seat, nil
	}
	return place, seat, checkAddress(list, place, seat.Address)
}

func checkAddress(list facts.Cores, place record.Core, address string) error {
	for other, seat := range list.Seats {
		if seat.Address == address && seat.Role != "" && other != int(place) {
			return fmt.Errorf("%s is the address of %s", address, seat.Name)
		}
	}
	return admin.CheckCoreAddress(address)
}
