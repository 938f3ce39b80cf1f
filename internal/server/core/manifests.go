package core

// The core's part in signed histories. paxos/founding.go and paxos/history.go have the rules.

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

// historyService serves HistoryService.
type historyService struct{ *Core }

func (c *Core) mountHistory() {
	const maxRequestBytes, maxCalls = 16 << 10, 16
	path, handler := tidewaterv1connect.NewHistoryServiceHandler(historyService{c}, rpc.StrictJSON(), connect.WithReadMaxBytes(maxRequestBytes))
	c.node.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxCalls})
	c.node.OnHistory(c.hearHistory)
	c.node.OnRevocation(func() { c.tellHistory(c.log.Bootstrap()) }) // That of the last signer voids its word.
	c.hearHistory()
	c.tellHistory(c.log.Bootstrap())
}

// hearHistory runs on the goroutine of the connection that brought the news, so it comes before all that follows there.
func (c *Core) hearHistory() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machine.LearnHistory(c.node.Credentials().History())
	c.relay.Withhold(c.whyWithhold())
}

// tellHistory spreads the word that a bootstrap record's manifest counts, or the word that has ended it.
func (c *Core) tellHistory(bootstrap record.Bootstrap) {
	history, err := bootstrap.Successor, error(nil)
	if bootstrap.Stage == record.Founded && !bootstrap.Ended {
		history, err = c.node.Credentials().SignHistory(bootstrap.Manifest, bootstrap.Epoch)
	}
	if err == nil {
		err = c.node.LearnHistory(identity.HistoryPEM(history))
	}
	if err != nil {
		c.node.Logger().Error("cannot tell other nodes which history counts", "error", err)
	}
}

// Offer returns what the authority needs to begin a history with this core.
func (c *Core) Offer() record.Offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	offer := c.machine.Offer(stream.TimeOf(c.config.Clock()))
	offer.Name, offer.Address = c.node.Name(), c.node.Address()
	c.currentSeats().Complete(&offer)
	return offer
}

// Pledge takes a bootstrap record that the authority has signed. It ignores one that does not name this log.
func (c *Core) Pledge(bootstrap record.Bootstrap) error {
	signed := c.node.Credentials().HighestManifest(identity.ManifestPEM(bootstrap.Manifest))
	if signed.Rank == 0 || signed.Origin != bootstrap.Origin() || bootstrap.Stage != record.Pledged || bootstrap.Ended {
		return errors.New("this cluster's authority has not signed that bootstrap record")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machine.Pledge(bootstrap)
	return nil
}

func (c historyService) GetHistory(context.Context, *connect.Request[v1.GetHistoryRequest]) (*connect.Response[v1.GetHistoryResponse], error) {
	waitingFor, offer := c.Status().GetWaitingFor(), c.Offer()
	return connect.NewResponse(&v1.GetHistoryResponse{
		Name: offer.Name, History: identity.HistoryPEM(c.node.Credentials().History()), Ended: offer.Bootstrap.Ended,
		WaitingFor: waitingFor, Charter: offer.Bootstrap.AppendFounding(nil), Offer: offer.Append(nil),
	}), nil
}

func (c historyService) AuthorizeHistory(_ context.Context, r *connect.Request[v1.AuthorizeHistoryRequest]) (*connect.Response[v1.AuthorizeHistoryResponse], error) {
	bootstrap := record.ReadBootstrap(codec.NewReader(r.Msg.GetCharter())) // No signature fits one that is malformed.
	if err := c.Pledge(bootstrap); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewResponse(&v1.AuthorizeHistoryResponse{}), nil
}
