package subscriptions

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// pageFill is how long a page waits for commands that existed at the call, once it has made progress.
	pageFill = stream.DeliveryDeadline / 4
	// pageLinger is how long a page that has all those waits for new ones.
	pageLinger = stream.DeliveryDeadline / 100
)

// Read answers with a page, from a new subscription or a parked one.
func (h Handler) Read(ctx context.Context, req *connect.Request[v1.ReadRequest]) (_ *connect.Response[v1.ReadResponse], err error) {
	key := pollOf(ctx, req.Msg)
	subscription := h.parking.take(key)
	if subscription == nil {
		if subscription, err = h.open(ctx, req.Msg, false); err != nil {
			return nil, err
		}
		subscription.Expect(subscribe.OnePage)
	}
	first := subscription.At().Index
	res, err := h.readPage(ctx, req, subscription)
	if err == nil && res.Msg.GetStale() && subscription.At().Index == first {
		h.parking.park(key, subscription)
	} else {
		subscription.Close()
	}
	return res, err
}

// readPage waits up to stream.DeliveryDeadline for a first command, and then fills the page.
func (h Handler) readPage(ctx context.Context, req *connect.Request[v1.ReadRequest], subscription *subscribe.Subscription,
) (*connect.Response[v1.ReadResponse], error) {
	call, err := h.track(ctx, subscription, req.Msg.GetSubscriber())
	if err != nil {
		return nil, err
	}
	p := page{limit: responseCommands}
	if asked := req.Msg.GetLimit(); asked > 0 && asked < responseCommands {
		p.limit = int(asked)
	}
	// The caller gives these next, also after an empty page, and without them would accept any history.
	res := &v1.ReadResponse{Epoch: req.Msg.GetEpoch(), Proof: req.Msg.GetProof()}
	first := subscription.At().Index
	next, end := first, h.End()
	due := time.Now().Add(stream.DeliveryDeadline)
	for !p.full() {
		run, err := nextUntil(ctx, subscription, due, end)
		if len(p.commands) == 0 && errors.Is(err, context.DeadlineExceeded) {
			run, err = h.nextOrDoubt(ctx, subscription, next > first, res)
		}
		if err != nil && len(p.commands) == 0 && !errors.Is(err, context.DeadlineExceeded) {
			return nil, subscribe.ToConnect(err)
		}
		if run.Chunk != nil && len(p.commands) == 0 {
			call.Answered(0, 0)
			return connect.NewResponse(&v1.ReadResponse{Epoch: run.Chunk.Epoch, Proof: run.Chunk.Proof, SnapshotChunk: keptChunk(run.Chunk)}), nil
		}
		if err != nil || run.Chunk != nil || (len(p.commands) > 0 && res.Epoch != presentEpoch(run)) {
			break
		}
		p.setTimes(run)
		tellPosition(subscription, res, run)
		if run.Count == 0 {
			continue
		}
		next = p.keep(run)
		switch {
		case next < end:
			due = atMost(due, pageFill)
		case len(p.commands) > 0:
			due = atMost(due, pageLinger)
		default:
			due = atMost(due, skipsEvery)
		}
	}
	if ctx.Err() == nil {
		call.Answered(next, p.end())
		call.Told(res.GetStale())
	}
	if len(subscription.Keys()) > 0 {
		res.NextIndex = next
	}
	p.omitProof(res.Proof)
	res.Commands, res.Time, res.LeaseTimeUs = p.commands, p.time, p.leaseTime
	return connect.NewResponse(res), nil
}

func atMost(due time.Time, wait time.Duration) time.Time {
	return time.Now().Add(min(time.Until(due), wait))
}

// nextUntil waits for a run until it is due. One before end that is at hand comes even later, as on a busy processor.
func nextUntil(ctx context.Context, s *subscribe.Subscription, due time.Time, end uint64) (subscribe.Run, error) {
	if s.At().Index < end && ctx.Err() == nil {
		if run, err := s.Poll(); !errors.Is(err, subscribe.ErrNotAtHand) {
			return run, err
		}
	}
	ctx, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	return s.Next(ctx)
}

// tellPosition gives a page the epoch and the proof after a run. If no proof can vouch for the caller's
// commands, its epoch is safest as it is: more backups recall that. But any is safer than none.
func tellPosition(s *subscribe.Subscription, page *v1.ReadResponse, run subscribe.Run) {
	page.CurrentEpoch = 0
	if run.Count > 0 || s.Proved() || run.From == 1 || page.Epoch == 0 {
		page.Epoch, page.Proof = run.EpochNumber(), run.Proof
	}
	if epoch := presentEpoch(run); epoch != page.Epoch {
		page.CurrentEpoch = epoch
	}
}

// presentEpoch returns that of a read index, if the history ends with a run.
func presentEpoch(run subscribe.Run) uint64 {
	return history.Of(run.Signed).PresentEpoch(run.NextIndex())
}

// nextOrDoubt follows a wait that has left a page empty. Unless the page has moved across other keys, it would say that
// the stream is idle. So while the node owes the reader something, the call goes on until that comes or the page can say why not.
func (h Handler) nextOrDoubt(ctx context.Context, s *subscribe.Subscription, moved bool, page *v1.ReadResponse) (subscribe.Run, error) {
	for {
		page.Stale, page.Stalled = h.doubt(s)
		owed := s.Preparing() || !moved && s.At().Index < h.End()
		if !page.Stale && (s.Loading() || owed && ctx.Err() != nil) {
			page.Stale, page.Stalled = true, true
		}
		if page.Stale || !owed {
			return subscribe.Run{}, context.DeadlineExceeded
		}
		more, cancel := context.WithTimeout(ctx, skipsEvery)
		run, err := s.Next(more)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return run, err
		}
	}
}
