package steward

// Operators' requests to add, remove and move cores.

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/retention"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// changePatience is how long a caller waits for a verdict here, before it had better ask another core.
	changePatience = 2 * stream.DeliveryDeadline
	// settleFor is how long a refusal is put off, since a core may just have been stopped or started.
	settleFor = stream.DeliveryDeadline / 2
)

// ChangeCores returns once the list is as an operator has requested, or has been. A removal needs a revocation,
// which the caller has verified. Errors have their codes in the API.
func (s *Steward) ChangeCores(
	ctx context.Context, by string, r *v1.ChangeCoresRequest, revocation *metadata.Revocation,
) error {
	ctx, cancel := s.Tasks.WithTimeout(ctx, changePatience, nil)
	defer cancel()
	// The barrier makes the list current, so that no refusal rests on an old one.
	for metaChange := metadata.Change(metadata.Barrier{}); metaChange != nil; {
		err := s.mayDecide()
		if err == nil {
			err = s.Decide(ctx, metaChange)
		}
		if _, overtaken := errors.AsType[*metadata.RefusedError](err); err != nil && !overtaken {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		// The list may already show a later request, which this one must not undo.
		if _, changes := metaChange.(metadata.Reseat); changes && err == nil {
			return nil
		}
		metaChange, err = s.settledMetaChangeFor(ctx, r, revocation)
		if err != nil {
			return err
		}
		if metaChange != nil {
			s.Logger.Info("changing the cores", "by", by, "core", r.GetName())
		}
	}
	return nil
}

// settledMetaChangeFor is metaChangeFor, and puts off a refusal that may pass.
func (s *Steward) settledMetaChangeFor(
	ctx context.Context, r *v1.ChangeCoresRequest, revocation *metadata.Revocation,
) (metadata.Change, error) {
	ctx, cancel := s.Tasks.WithTimeout(ctx, settleFor, nil)
	defer cancel()
	for {
		metaChange, err := s.metaChangeFor(r, revocation)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || ctx.Err() != nil {
			return metaChange, err
		}
		_ = s.Tasks.Sleep(ctx, settleFor/100) // The next round meets its error.
	}
}

// metaChangeFor returns nil if the list is as requested.
func (s *Steward) metaChangeFor(r *v1.ChangeCoresRequest, revocation *metadata.Revocation) (metadata.Change, error) {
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
	metaChange, err := s.Machine.Amend(list, place, seat)
	if removal := r.GetRemove(); err == nil && removal != nil && !removal.GetShortenRetention() {
		err = retention.Take(s.Machine).CheckRemoval(place)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return metaChange, nil
}

// seatFor returns the seat as a request wants it.
func seatFor(list metadata.Cores, r *v1.ChangeCoresRequest, revocation *metadata.Revocation) (record.Core, metadata.Seat, error) {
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
		seat = metadata.Seat{Name: r.GetName(), Ticket: add.GetTicket(), Address: add.GetAddress(), Role: metadata.Learner}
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

func checkAddress(list metadata.Cores, place record.Core, address string) error {
	for other, seat := range list.Seats {
		if seat.Address == address && seat.Role != "" && other != int(place) {
			return fmt.Errorf("%s is the address of %s", address, seat.Name)
		}
	}
	return admin.CheckCoreAddress(address)
}
