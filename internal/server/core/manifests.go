package core

// The core's part in signed histories. paxos/history.go has the rules.

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/server/rpc"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/storage/vfs"
)

// historyService serves HistoryService.
type historyService struct{ *Core }

func (c *Core) mountHistory() {
	const maxRequestBytes, maxCalls = 16 << 10, 16
	path, handler := tidewaterv1connect.NewHistoryServiceHandler(historyService{c}, rpc.StrictJSON(), connect.WithReadMaxBytes(maxRequestBytes))
	c.node.Mount(path, handler, rpc.Access{Roles: []identity.Role{identity.Operator}, MaxCalls: maxCalls})
	c.node.OnHistory(c.hearHistory)
	c.node.OnRevocation(func() { c.tellHistory(c.log.Charter()) }) // That of the last signer voids its word.
	c.hearHistory()
	c.tellHistory(c.log.Charter())
}

// takeFirstManifest lets a format be founded without a call of the authority, unless that was known to have signed a later history.
func (c *Core) takeFirstManifest(disk vfs.FS) error {
	if c.log.Charter().Stage != record.Drafted {
		return nil
	}
	withheld, err := store.FirstManifestWithheld(disk, c.config.DataDir)
	if err == nil && !withheld {
		c.machine.Authorize(c.config.Node.Credentials.FirstManifest())
	}
	return err
}

// hearHistory runs on the goroutine of the connection that brought the news, so it comes before all that follows there.
func (c *Core) hearHistory() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machine.LearnHistory(c.node.Credentials().History())
	c.relay.Withhold(c.whyWithhold())
}

// tellHistory spreads the word that a charter's manifest counts, or the word that has ended it.
func (c *Core) tellHistory(charter record.Charter) {
	history, err := charter.Successor, error(nil)
	if charter.Stage == record.Founded && !charter.Ended {
		history, err = c.node.Credentials().SignHistory(charter.Manifest, charter.Epoch)
	}
	if err == nil {
		err = c.node.LearnHistory(identity.HistoryPEM(history))
	}
	if err != nil {
		c.node.Logger().Error("cannot tell other nodes which history counts", "error", err)
	}
}

func (c historyService) GetHistory(context.Context, *connect.Request[v1.GetHistoryRequest]) (*connect.Response[v1.GetHistoryResponse], error) {
	waitingFor := c.Status().GetWaitingFor()
	c.mu.Lock()
	defer c.mu.Unlock()
	answer := &v1.GetHistoryResponse{
		Name: c.node.Name(), Address: c.node.Address(), History: identity.HistoryPEM(c.node.Credentials().History()),
		Ended: c.machine.Ended(), WaitingFor: waitingFor, Charter: c.machine.Charter().AppendFounding(nil),
	}
	if c.machine.Founding().Stage == record.Drafted {
		wanted := c.machine.WantedManifest()
		for place, seat := range c.currentSeats().Seats {
			wanted.Cores[place].Address = cmp.Or(wanted.Cores[place].Address, seat.Address)
		}
		answer.WantedManifest = wanted.Append(nil)
	}
	return connect.NewResponse(answer), nil
}

func (c historyService) AuthorizeHistory(_ context.Context, r *connect.Request[v1.AuthorizeHistoryRequest]) (*connect.Response[v1.AuthorizeHistoryResponse], error) {
	manifest := c.node.Credentials().HighestManifest(r.Msg.GetManifest())
	if manifest.Rank == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("that is no manifest of this cluster's authority"))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	draft := c.machine.Charter()
	if amended := r.Msg.GetCharter(); len(amended) > 0 {
		draft = record.ReadFounding(codec.NewReader(amended)) // The manifest fits none that is malformed.
	}
	c.machine.AuthorizeAs(manifest, draft)
	return connect.NewResponse(&v1.AuthorizeHistoryResponse{}), nil
}
