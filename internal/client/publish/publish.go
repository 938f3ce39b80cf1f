// Package publish is the client's side of publishing a snapshot.
package publish

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const maxAnswerBytes = 64 << 10

// Publisher says where snapshots go.
type Publisher struct {
	// Credentials are a client's or an operator's. The caller keeps their revocations up to date.
	Credentials *identity.Credentials
	Cores       []string
	// Network is TCP if nil.
	Network transport.Network
	// Logger, unless nil, is told when a core first fails.
	Logger *slog.Logger
	// RefuseEmpty makes a state of no bytes an ErrEmpty.
	RefuseEmpty bool
}

// Publish sends the state of an application that stands at next. It tries one core after
// another for as long as ctx lasts, unless state was read from and cannot seek.
func (p Publisher) Publish(ctx context.Context, application string, next subscribe.Position, state io.Reader) (subscribe.Snapshot, error) {
	a := attempts{application: application, next: next, state: state, refuseEmpty: p.RefuseEmpty}
	if err := a.prepare(); err != nil {
		return subscribe.Snapshot{}, err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	client := transport.HTTPClientUntil(ctx, p.Credentials, p.Network, identity.Core)
	var last error
	first := rand.IntN(len(p.Cores))
	for i, refusals := 0, 0; ; i++ {
		core := p.Cores[(first+i)%len(p.Cores)]
		s, err := a.try(ctx, tidewaterv1connect.NewPublishServiceClient(client, "https://"+core, connect.WithReadMaxBytes(maxAnswerBytes)))
		if err == nil {
			return s, nil
		}
		if final := a.final(err); final != nil {
			return subscribe.Snapshot{}, final
		}
		if last == nil || ctx.Err() == nil {
			last = fmt.Errorf("%s: %w", core, err)
		}
		if subscribe.AboutCredentials(err) || connect.CodeOf(err) == connect.CodeResourceExhausted {
			refusals++
		}
		if refusals == len(p.Cores) || !a.rewind() || wake.After(ctx, stream.DeliveryDeadline/20) != nil {
			return subscribe.Snapshot{}, fmt.Errorf("the snapshot is not known to be published; it is safe to try again: %w", errors.Join(ctx.Err(), last))
		}
		if p.Logger != nil && i < len(p.Cores) {
			p.Logger.Warn("a core has not taken the snapshot; still trying", "error", last)
		}
	}
}

// attempts is one snapshot, as it is sent to one core after another.
type attempts struct {
	application string
	next        subscribe.Position
	state       io.Reader
	refuseEmpty bool
	// seeker is nil unless state can go back to start.
	seeker  io.Seeker
	start   int64
	touched bool
	// failure is that of state itself.
	failure error
}

func (a *attempts) prepare() error {
	if a.next.Index < 2 || a.next.Epoch == 0 {
		return ErrUnnamed
	}
	if err := stream.CheckApplication(a.application); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	seeker, ok := a.state.(io.Seeker)
	if !ok {
		return nil
	}
	start, err := seeker.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil //nolint:nilerr // a pipe has the method too
	}
	end, err := seeker.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = seeker.Seek(start, io.SeekStart)
	}
	if a.seeker, a.start = seeker, start; err == nil && end-start > stream.MaxSnapshotBytes {
		err = ErrTooLarge
	}
	return err
}

func (a *attempts) rewind() bool {
	if a.touched && a.seeker != nil {
		_, err := a.seeker.Seek(a.start, io.SeekStart)
		a.touched = err != nil
	}
	return !a.touched
}

func (a *attempts) try(ctx context.Context, core tidewaterv1connect.PublishServiceClient) (subscribe.Snapshot, error) {
	request := &v1.PublishRequest{Application: a.application, Index: a.next.Index - 1, Epoch: a.next.Epoch, Proof: a.next.Proof}
	checking, cancel := context.WithTimeout(ctx, 5*stream.DeliveryDeadline)
	defer cancel()
	check := &v1.CheckRequest{Application: a.application, Index: request.GetIndex(), Epoch: request.GetEpoch(), Proof: request.GetProof()}
	if _, err := core.Check(checking, connect.NewRequest(check)); err != nil {
		return subscribe.Snapshot{}, err
	}
	call := core.Publish(ctx)
	a.touched = true
	hash, buffer := sha256.New(), make([]byte, stream.ChunkBytes)
	for size := int64(0); request.Sha256 == nil; {
		n, err := a.state.Read(buffer)
		hash.Write(buffer[:n])
		switch request.Data, size = buffer[:n], size+int64(n); {
		case size > stream.MaxSnapshotBytes:
			a.failure = ErrTooLarge
		case err == io.EOF && size == 0 && a.refuseEmpty:
			a.failure = ErrEmpty
		case err == io.EOF: // a wrapped EOF is a failure
			request.Sha256 = hash.Sum(nil)
		case err != nil:
			a.failure = fmt.Errorf("reading the state, after %d bytes: %w", size, err)
		}
		// Without its hash the core refuses it. The answer says why a Send failed.
		if a.failure != nil || call.Send(request) != nil {
			break
		}
	}
	answer, err := call.CloseAndReceive()
	if err != nil {
		return subscribe.Snapshot{}, err
	}
	return subscribe.SnapshotOf(answer.Msg.GetSnapshot())
}

// final returns the error that another core would give too, or nil if err is not of that kind.
func (a *attempts) final(err error) error {
	if a.failure != nil {
		return a.failure
	}
	if final := subscribe.FinalError(err, a.next); final != nil {
		return fmt.Errorf("the snapshot does not fit the cluster's history: %w", final)
	}
	return refusalOf(err)
}
