package subscriptions

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// Word of skipped blocks is gathered for skipsEvery, or up to skipsBytes, since each response wakes the caller.
	skipsEvery = stream.DeliveryDeadline / 20
	skipsBytes = 64 << 10
	// skipsInHaste takes the place of skipsEvery while a current read may be waiting.
	skipsInHaste = stream.DeliveryDeadline / 1000
)

// feed is a node's end of one Subscribe call.
type feed struct {
	Handler
	subscription *subscribe.Subscription
	call         *progress.Reader
	out          *connect.ServerStream[v1.SubscribeResponse]
	outlet       *outlet
	signed       *signedSender // nil unless the caller checks signatures
	page         page

	// skips, unless nil, tells of the blocks that have been skipped since sentAt. Its outlines have skipsSize bytes.
	skips     *v1.SubscribeResponse
	skipsSize int
	sentAt    time.Time
	// untold is the first index that the caller has had no word of.
	untold uint64
	// gathering ends when skips is due. One serves all its blocks, since a timer costs more than a skip does.
	gathering context.Context
	gathered  context.CancelFunc
}

// patience returns a context that ends when a response is due, or may have become so.
func (f *feed) patience(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.skips == nil {
		f.untold = f.subscription.At().Index
		return context.WithTimeout(ctx, keepalive)
	}
	if f.gathering == nil {
		f.gathering, f.gathered = f.untilSkipsAreDue(ctx)
	}
	return f.gathering, func() {}
}

func (f *feed) untilSkipsAreDue(ctx context.Context) (context.Context, context.CancelFunc) {
	wanted, lasting := f.wanted.Load()
	if wanted >= f.untold {
		return context.WithDeadline(ctx, f.sentAt.Add(skipsInHaste))
	}
	wait, cancel := context.WithDeadline(ctx, f.sentAt.Add(skipsEvery))
	stop := context.AfterFunc(lasting, cancel)
	return wait, func() {
		stop()
		cancel()
	}
}

// step sends what comes next, or that nothing does.
func (f *feed) step(ctx context.Context) error {
	if err := f.signed.sendRevocations(); err != nil {
		return err
	}
	wait, cancel := f.patience(ctx)
	defer cancel()
	if f.skips != nil && (wait.Err() != nil || f.skipsSize >= skipsBytes) {
		return f.sendSkips()
	}
	run, err := f.subscription.Next(wait)
	silent := (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, wait.Err())) && err != nil && ctx.Err() == nil
	switch {
	case silent && f.skips != nil:
		return f.sendSkips()
	case silent:
		stale, stalled := f.doubt(f.subscription)
		f.call.Told(stale)
		return f.out.Send(f.signed.withAddresses(&v1.SubscribeResponse{Stale: stale, Stalled: stalled}))
	case err != nil:
		_ = f.sendSkips() // the call ends anyway
		if f.signed != nil {
			return f.prove(err)
		}
		return subscribe.ToConnect(err)
	case run.Chunk != nil:
		return f.sendChunk(run.Chunk)
	case f.signed == nil:
		return f.sendCommands(run)
	case run.IsOutline() || run.Lacks(f.subscription.Keys()):
		return f.addOutline(run.Signer, run.AppendOutline(nil))
	case run.HasExcerpt(f.subscription.Keys()):
		f.outlet.hold(len(run.Body))
		if err := f.addOutline(run.Signer, run.AppendExcerpt(nil, f.subscription.Keys())); err != nil {
			return err
		}
		return f.sendSkips()
	default:
		f.outlet.hold(len(run.Body))
		if err := f.sendSkips(); err != nil {
			return err
		}
		return f.signed.sendBlock(run.Signed)
	}
}

// clearSkips is for when the caller is told of them, or has gone.
func (f *feed) clearSkips() {
	if f.gathering != nil {
		f.gathered()
	}
	f.skips, f.skipsSize, f.sentAt, f.gathering = nil, 0, time.Now(), nil
}

func (f *feed) sendSkips() error {
	skips := f.skips
	f.clearSkips()
	if skips == nil {
		return nil
	}
	return f.out.Send(skips)
}

func (f *feed) addOutline(signer stream.SignerID, outline []byte) (err error) {
	if f.skips == nil {
		f.skips = f.signed.withAddresses(&v1.SubscribeResponse{})
	}
	f.skips.Outlines = append(f.skips.Outlines, outline)
	f.skipsSize += len(outline)
	f.skips.Warrant, err = f.signed.newWarrant(signer)
	if f.skips.Warrant != nil { // a response has room for one
		return f.sendSkips()
	}
	return err
}

func (f *feed) sendChunk(chunk *subscribe.Chunk) error {
	f.outlet.hold(len(chunk.Data))
	if err := f.sendSkips(); err != nil {
		return err
	}
	return f.out.Send(&v1.SubscribeResponse{Epoch: chunk.Epoch, Proof: chunk.Proof, SnapshotChunk: chunkProto(chunk)})
}

func (f *feed) sendCommands(run subscribe.Run) error {
	p := &f.page
	p.setTimes(run)
	response := func(next uint64) *v1.SubscribeResponse {
		r := &v1.SubscribeResponse{
			Epoch: run.EpochNumber(), Proof: run.Proof, Commands: p.commands, Time: p.time, LeaseTimeUs: p.leaseTime,
		}
		if len(f.subscription.Keys()) > 0 {
			r.NextIndex = next
		}
		return r
	}
	send := func(next uint64) error {
		defer p.reset()
		f.clearSkips()
		f.outlet.hold(len(run.Body))
		return f.out.Send(response(next))
	}
	for index, e := range run.Commands {
		if p.full() {
			if err := send(index); err != nil {
				return err
			}
		}
		p.add(index, e)
	}
	if len(p.commands) > 0 || run.Count == 0 {
		return send(run.NextIndex())
	}
	f.skips = response(run.NextIndex())
	return nil
}
