package subscriptions

import (
	"context"
	"errors"
	"runtime"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// keepalive is the longest silence on a healthy subscription.
	keepalive = stream.DeliveryDeadline / 4
	// The responses for blocks that are at hand go out together, up to either bound.
	writeBytes  = 2 * partBytes
	writeBlocks = 1024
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
	encoding     *encoding
	// begun says that Connect knows of a response.
	begun bool
	// reports says that the caller tells how far it has got, and headsOnly that it has asked for that.
	reports, headsOnly bool
	// polled counts the blocks that were at hand since the last write. end is a recent result of End.
	polled int
	end    uint64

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

// run serves the call until it ends.
func (f *feed) run(ctx context.Context) error {
	for {
		if err := f.signed.sendRevocations(); err != nil {
			return err
		}
		run, err := f.next(ctx)
		switch {
		case errors.Is(err, errResponseDue):
			err = f.sendSilence()
		case err != nil:
			_ = f.sendSkips() // the call ends anyway
			return f.explain(err)
		case f.headsOnly && run.Count > 0:
			return f.signed.sendHead(run.Signed)
		default:
			err = f.send(run)
		}
		if err != nil {
			return err
		}
		f.subscription.Release()
	}
}

var errResponseDue = errors.New("a response is due")

// next returns the next run, or errResponseDue. It waits only once the reader has been given all responses so far.
func (f *feed) next(ctx context.Context) (subscribe.Run, error) {
	if f.skips == nil {
		f.untold = f.subscription.At().Index
	}
	if f.skipsSize >= skipsBytes {
		return subscribe.Run{}, errResponseDue
	}
	if f.outlet.pending > 0 {
		full := f.outlet.pending >= writeBytes || f.polled >= writeBlocks
		behind := !full && f.isBehind()
		if behind {
			f.polled++
			if run, err := f.subscription.Poll(); !errors.Is(err, subscribe.ErrNotAtHand) {
				return run, err
			}
		}
		// What a core lacks at hand is on its disk, and is read only while the reader waits for it.
		catchingUp := full || behind && f.HasLog
		if err := f.write(ctx, catchingUp); err != nil {
			return subscribe.Run{}, err
		}
	}
	if !f.reports { // what was sent has to count
		f.subscription.Applied(f.subscription.At().Index)
	}
	wait, cancel := f.patience(ctx)
	defer cancel()
	run, err := f.subscription.Next(wait)
	if err != nil && ctx.Err() == nil && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, wait.Err())) {
		return run, errResponseDue
	}
	return run, err
}

// isBehind reports whether the next command exists.
func (f *feed) isBehind() bool {
	index := f.subscription.At().Index
	if index >= f.end {
		f.end = f.End()
	}
	return index < f.end
}

// write passes the responses on. Unless the reader is catching up, the next write waits for its turn.
func (f *feed) write(ctx context.Context, catchingUp bool) error {
	f.polled = 0
	if err := f.outlet.flush(); err != nil {
		return err
	}
	if catchingUp { // Or else each reader of a backlog would keep the processor for 10 ms, and a crowd of them for seconds.
		runtime.Gosched()
		return nil
	}
	return f.turns.await(ctx)
}

func (f *feed) explain(err error) error {
	if f.signed != nil {
		return f.prove(err)
	}
	return subscribe.ToConnect(err)
}

// sendSilence tells of the blocks that were skipped, or else that none has come.
func (f *feed) sendSilence() error {
	if f.skips != nil {
		return f.sendSkips()
	}
	stale, stalled := f.doubt(f.subscription)
	f.call.Told(stale)
	return f.out.Send(f.signed.withAddresses(&v1.SubscribeResponse{Stale: stale, Stalled: stalled}))
}

func (f *feed) send(run subscribe.Run) error {
	if run.Chunk != nil {
		defer f.outlet.admit(len(run.Chunk.Data))()
		return f.sendChunk(run.Chunk)
	}
	defer f.outlet.admit(len(run.Body))()
	switch {
	case f.signed == nil:
		return f.sendCommands(run)
	case f.headsOnly:
		return f.signed.sendHead(run.Signed)
	case run.IsOutline() || run.Lacks(run.Selection):
		return f.addOutline(run.Signer, run.AppendOutline(nil))
	case run.HasExcerpt(run.Selection):
		if err := f.addOutline(run.Signer, run.AppendExcerpt(nil, run.Selection)); err != nil {
			return err
		}
		return f.sendSkips()
	default:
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
	if err := f.sendSkips(); err != nil {
		return err
	}
	return f.out.Send(&v1.SubscribeResponse{Epoch: chunk.Epoch, Proof: chunk.Proof, SnapshotChunk: chunkProto(chunk)})
}

func (f *feed) sendCommands(run subscribe.Run) error {
	if !f.begun {
		f.begun = true
		if err := f.out.Send(nil); err != nil { // which has Connect write its headers
			return err
		}
	}
	tellsNext := len(f.subscription.Keys()) > 0
	wrote, err := f.encoding.write(f.outlet, run, tellsNext)
	switch {
	case wrote || err != nil:
		f.clearSkips()
		return err
	case run.Count == 0:
		f.clearSkips()
		return f.out.Send(responseOf(run, nil, run.NextIndex(), tellsNext))
	default:
		f.skips = responseOf(run, nil, run.NextIndex(), tellsNext)
		return nil
	}
}
