package subscriptions

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// maxAgeMs is a century, which a Duration holds with room to spare.
const maxAgeMs = 100 * 365 * 86400 * 1000

// caller returns who makes a call, under the name that it gives, if any.
func caller(ctx context.Context, given *v1.Subscriber) (progress.Subscriber, error) {
	who := progress.Subscriber{
		Name: given.GetName(), Worker: given.GetWorker(), Instance: given.GetInstance(), Guest: given.GetGuest(),
		Unheard: given.GetStray(), Holder: rpc.Caller(ctx).Name, ReadsFormat: given.GetReadsFormat(),
		Age: time.Duration(min(given.GetAgeMs(), maxAgeMs)) * time.Millisecond,
	}
	if who.Name != "" && rpc.Caller(ctx).Role == identity.Reader {
		return who, connect.NewError(connect.CodePermissionDenied, errors.New("a reader's subscription can have no name, since await and the retention go by those"))
	}
	if given != nil && (who.Name != "" || who.Worker != "" || who.Instance == 0) {
		if err := who.Check(); err != nil {
			return who, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	return who, nil
}

// track shows a caller's new subscription on the board.
func (h Handler) track(ctx context.Context, s *subscribe.Subscription, given *v1.Subscriber) (*progress.Reader, error) {
	who, err := caller(ctx, given)
	if err != nil {
		return nil, err
	}
	err = stream.Prefixes(given.GetApplies()).Check()
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	reader, err := s.ShowOn(h.Progress, who, given.GetApplies())
	if err != nil {
		return nil, subscribe.ToConnect(err)
	}
	return reader, nil
}

// Report notes how far a subscription's application has got.
func (h Handler) Report(ctx context.Context, req *connect.Request[v1.ReportRequest]) (*connect.Response[v1.ReportResponse], error) {
	who, err := caller(ctx, cmp.Or(req.Msg.GetSubscriber(), &v1.Subscriber{}))
	if err != nil {
		return nil, err
	}
	err = stream.Prefixes(req.Msg.GetKeys()).Check()
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	next := progress.Position{Index: max(req.Msg.GetNextIndex(), 1), Epoch: req.Msg.GetEpoch()}
	undated, err := h.Progress.Report(who, next, req.Msg.GetLast(), req.Msg.GetKeys()...)
	if err != nil {
		return nil, subscribe.ToConnect(err)
	}
	if undated != nil {
		h.date(ctx, undated, who.Holder, next.Index)
	}
	return connect.NewResponse(&v1.ReportResponse{}), nil
}

// date looks up the block of a command that is older than the node's process. After a failure, the next report tries again.
func (h Handler) date(ctx context.Context, reader *progress.Reader, holder string, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	if head, err := subscribe.HeadAt(ctx, h.places.For(holder, h.Source), subscribe.Position{Index: index}); err == nil {
		reader.Date(head.Header)
	}
}
