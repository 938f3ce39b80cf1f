package admin

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

const (
	// callTimeout bounds an admin call, which may wait for a disk.
	callTimeout    = 10 * time.Second
	maxAnswerBytes = 1 << 20
)

// Client calls nodes. Each call has its own connection, so there is nothing to close.
type Client struct {
	Credentials *identity.Credentials
	// Network is the real one if nil.
	Network transport.Network
	// AsksForRevocations has a survey do so, for credentials that follow none by themselves.
	AsksForRevocations bool
	// findsCores has it ask the cores that are named, however many addresses it was given.
	findsCores bool
}

// Outcome is one node's answer to an admin call.
type Outcome struct {
	Address string
	Value   uint64
	Err     error
	// Code is that of Err on the network.
	Code connect.Code
}

// Trim asks each core to trim its log, for a caller that has weighed Report.TrimWarning.
// Value is the oldest index that it keeps.
func (c Client) Trim(ctx context.Context, cores []string, beforeIndex uint64, pastSnapshot bool) []Outcome {
	return c.callAll(ctx, cores, func(ctx context.Context, admin tidewaterv1connect.AdminServiceClient) (uint64, error) {
		r, err := admin.Trim(ctx, connect.NewRequest(&v1.TrimRequest{BeforeIndex: beforeIndex, PastSnapshot: pastSnapshot, Confirmed: true}))
		if err != nil {
			return 0, err
		}
		return r.Msg.GetOldestIndex(), nil
	})
}

// Revoke hands revocations to each core. Value is how many it then holds.
func (c Client) Revoke(ctx context.Context, cores []string, revocations []byte) []Outcome {
	return c.callAll(ctx, cores, func(ctx context.Context, admin tidewaterv1connect.AdminServiceClient) (uint64, error) {
		r, err := admin.Revoke(ctx, connect.NewRequest(&v1.RevokeRequest{Revocations: revocations}))
		if err != nil {
			return 0, err
		}
		return uint64(r.Msg.GetHeld()), nil
	})
}

// ChangeRoster asks each core to expect and retire names. Value is how many receivers it then expects.
func (c Client) ChangeRoster(ctx context.Context, cores []string, change *v1.ChangeRosterRequest) []Outcome {
	return callEach(ctx, c, cores, tidewaterv1connect.NewRosterServiceClient, func(ctx context.Context, roster tidewaterv1connect.RosterServiceClient) (uint64, error) {
		r, err := roster.ChangeRoster(ctx, connect.NewRequest(change))
		if err != nil {
			return 0, err
		}
		return uint64(r.Msg.GetExpected()), nil
	})
}

func (c Client) callAll(ctx context.Context, cores []string, call func(context.Context, tidewaterv1connect.AdminServiceClient) (uint64, error)) []Outcome {
	return callEach(ctx, c, cores, tidewaterv1connect.NewAdminServiceClient, call)
}

func callEach[Service any](ctx context.Context, c Client, cores []string,
	newService func(connect.HTTPClient, string, ...connect.ClientOption) Service, call func(context.Context, Service) (uint64, error),
) []Outcome {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := c.httpClient(identity.Core)
	defer client.CloseIdleConnections()
	outcomes := make([]Outcome, len(cores))
	var calls sync.WaitGroup
	for i, address := range cores {
		calls.Go(func() {
			value, err := call(ctx, newService(client, "https://"+address, connect.WithReadMaxBytes(maxAnswerBytes)))
			outcomes[i] = Outcome{address, value, cause(err), connect.CodeOf(err)}
		})
	}
	calls.Wait()
	return outcomes
}

func (c Client) httpClient(servers ...identity.Role) *http.Client {
	return transport.HTTPClient(c.Credentials, c.Network, servers...)
}

var errNoAnswer = errors.New("no answer in time")

// cause strips from a call's error what is the same for every call.
func cause(err error) error {
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		return errNoAnswer
	}
	if e, ok := errors.AsType[*url.Error](err); ok {
		return e.Err
	}
	if e, ok := errors.AsType[*connect.Error](err); ok && e.Unwrap() != nil {
		return e.Unwrap()
	}
	return err
}
