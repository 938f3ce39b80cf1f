package core

// Operators' requests to add, remove and move cores.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/server/rpc"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// changePatience is how long a caller waits for a verdict here, before it had better ask another core.
	changePatience = 2 * stream.Promise
	// settleFor is how long a refusal is put off, since a core may just have been stopped or started.
	settleFor = stream.Promise / 2
)

// coreList serves CoreListService.
type coreList struct{ *Core }

func (c *Core) mountCoreList() {
	const maxRequestBytes, maxCalls = 4 << 10, 16
	path, handler := tidewaterv1connect.NewCoreListServiceHandler(coreList{c}, rpc.StrictJSON(), connect.WithReadMaxBytes(maxRequestBytes))
	c.node.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Operator, identity.Core}, MaxCalls: maxCalls})
	c.node.Mount(tidewaterv1connect.CoreListServiceChangeCoresProcedure, handler, rpc.Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxCalls})
}

func (c coreList) ListCores(ctx context.Context, _ *connect.Request[v1.ListCoresRequest]) (*connect.Response[v1.ListCoresResponse], error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meetSpare(rpc.Caller(ctx))
	s, stage := c.seatsOf(*c.machine.Cores()), c.machine.Founding().Stage
	if s.Generation == 0 && stage == record.Blank {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this core has an empty log, and has not been told the list of cores"))
	}
	answer := &v1.ListCoresResponse{
		Generation: s.Generation, Epoch: c.machine.ListedIn(), Founding: stage == record.Drafted || stage == record.Pledged,
		OutOfTouch: stage != record.Founded || !c.machine.Quorate(),
	}
	for place, seat := range s.Seats {
		if !s.listed {
			seat.Address = ""
		}
		if seat.Role != "" {
			answer.Seats = append(answer.Seats, &v1.Seat{
				Name: seat.Name, Address: seat.Address, Place: uint32(place), Ticket: seat.Ticket, Role: string(seat.Role), Leaving: seat.Leaving,
			})
		}
	}
	return connect.NewResponse(answer), nil
}

func (c coreList) ChangeCores(ctx context.Context, r *connect.Request[v1.ChangeCoresRequest]) (*connect.Response[v1.ChangeCoresResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, changePatience)
	defer cancel()
	// The barrier makes the list current, so that no refusal rests on an old one.
	for motion := facts.Motion(facts.Barrier{}); motion != nil; {
		err := c.mayDecide()
		if err == nil {
			err = c.decide(ctx, motion)
		}
		if _, overtaken := errors.AsType[*facts.RefusedError](err); err != nil && !overtaken {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		motion, err = c.motionFor(r.Msg)
		for until := c.now() + settleFor; connect.CodeOf(err) == connect.CodeFailedPrecondition && c.now() < until; motion, err = c.motionFor(r.Msg) {
			time.Sleep(reviewEvery)
		}
		if err != nil {
			return nil, err
		}
		if motion != nil {
			c.node.Logger().Info("changing the cores", "by", rpc.Caller(ctx).Name, "core", r.Msg.GetName())
		}
	}
	return connect.NewResponse(&v1.ChangeCoresResponse{}), nil
}

func (c *Core) mayDecide() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if away := c.whyAway(c.machine.View()); away != "" {
		return errors.New(away)
	}
	return nil
}

// motionFor returns nil if the list is as requested.
func (c *Core) motionFor(r *v1.ChangeCoresRequest) (facts.Motion, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	list := c.seatsOf(*c.machine.Cores()).Cores
	place, seat, err := c.seatFor(list, r)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if seat == list.Seats[place] {
		return nil, nil //nolint:nilnil // there is nothing to decide
	}
	motion, err := c.machine.Amend(list, place, seat)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return motion, nil
}

// seatFor returns the seat as a request wants it.
func (c *Core) seatFor(list facts.Cores, r *v1.ChangeCoresRequest) (record.Core, facts.Seat, error) {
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
		place, seat = record.Core(add.GetPlace()), facts.Seat{Name: r.GetName(), Ticket: add.GetTicket(), Address: add.GetAddress(), Role: facts.Learner}
	case !found:
		return place, seat, fmt.Errorf("%s is not among the cores", r.GetName())
	case r.GetMove() != nil:
		seat.Address = r.GetMove().GetAddress()
	default:
		revocations, err := identity.ReadRevocations(r.GetRemove().GetRevocation())
		revocation, named := revocations[identity.FoldName(seat.Name)]
		if err != nil || !named || !c.node.Credentials().Issued(revocation) {
			return place, seat, fmt.Errorf("removing %s takes the authority's revocation of that name", seat.Name)
		}
		seat.Leaving, seat.Revocation = true, facts.Revocation{UpTo: revocation.UpTo, PEM: string(revocation.PEM())}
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
