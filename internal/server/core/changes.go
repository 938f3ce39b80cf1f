package core

// Operators' requests to add, remove and move cores.

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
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
	if err := c.meetSpare(rpc.Caller(ctx)); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	s, stage := c.currentSeats(), c.machine.Founding().Stage
	if s.Generation == 0 && stage == record.Blank {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this core has an empty log, and has not been told the list of cores"))
	}
	answer := &v1.ListCoresResponse{
		Generation: s.Generation, Epoch: c.machine.ListedIn(), Founding: stage == record.Drafted || stage == record.Pledged,
		OutOfTouch: stage != record.Founded || !c.machine.Quorate(),
	}
	for place, seat := range s.Seats {
		if !s.Listed {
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
	if err := c.steward.ChangeCores(ctx, rpc.Caller(ctx).Name, r.Msg, c.revocationIn(r.Msg)); err != nil {
		return nil, err
	}
	return connect.NewResponse(&v1.ChangeCoresResponse{}), nil
}

// revocationIn returns the authority's revocation of the core that a request removes, or nil.
func (c *Core) revocationIn(r *v1.ChangeCoresRequest) *metadata.Revocation {
	revocations, err := identity.ReadRevocations(r.GetRemove().GetRevocation())
	revocation, named := revocations[identity.FoldName(r.GetName())]
	if err != nil || !named || !c.node.Credentials().Issued(revocation) {
		return nil
	}
	return &metadata.Revocation{UpTo: revocation.UpTo, PEM: string(revocation.PEM())}
}
