package subscriptions

import (
	"errors"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/rpc"
)

// prove is ToConnect for a caller that checks signatures.
func (h Handler) prove(err error) error {
	told := subscribe.ToConnect(err)
	if h.Evidence == nil || !subscribe.IsVerdict(err) {
		return told
	}
	tick := h.Evidence(err)
	warrant, unknown := h.credentials.Warrant(tick.Signer)
	e, is := errors.AsType[*connect.Error](told)
	if !is || unknown != nil {
		return told
	}
	if refusal, is := errors.AsType[*history.UnknownHistoryError](err); is {
		// A Go reader of v0.5.0 knows only this refusal, and without it would ask for ever. Later ones go by the first.
		_ = rpc.WithDetail(e, &v1.EpochChanged{Epoch: refusal.Epoch, FirstIndex: 1})
	}
	return rpc.WithDetail(e, &v1.Evidence{Tick: tick.Append(nil), Warrant: warrant})
}
