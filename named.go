package tidewater

import (
	"context"
	"errors"
	"math/rand/v2"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/node/progress"
)

// Named has subscriptions go under a name of 1 to 63 letters, digits, '.', '_' or '-'.
// With any other name, a subscription yields an error.
//
// Status and metrics then show how far the application has got, whether it or the
// line is the cause of a lag, and that it is missing once it has gone. A command
// counts as applied when the loop's body has returned for it, and the loop goes on.
func (r Reader) Named(name string) Reader {
	r.name = &name
	return r
}

// Worker gives a named subscription an id, of the same form as a name. Each of several workers of one name at a depot
// needs its own, and keeps it across restarts. A later subscription under an id ends the earlier with [ErrReplaced].
func (r Reader) Worker(id string) Reader {
	r.worker = &id
	return r
}

// ErrReplaced ends a subscription when a later one has its name and its worker's id, at the same depot.
var ErrReplaced = progress.ErrReplaced

// Unnamed undoes Named and Worker, for a subscription that is no worker of the application.
func (r Reader) Unnamed() Reader {
	r.name, r.worker = nil, nil
	return r
}

// subscriber returns who a new subscription is.
func (r Reader) subscriber() (progress.Subscriber, error) {
	who := progress.Subscriber{Instance: rand.Uint64() | 1}
	if r.name == nil && r.worker == nil {
		return who, nil
	}
	if r.name != nil {
		who.Name = *r.name
	}
	if r.worker != nil {
		who.Worker = *r.worker
	}
	if r.worker != nil && who.Worker == "" {
		return who, errors.New("the id of a worker is empty")
	}
	return who, who.Check()
}

// open starts a subscription whose progress shows in its receiver's status.
func (r Reader) open(ctx context.Context, from Position) (*subscribe.Subscription, error) {
	who, err := r.subscriber()
	if err != nil {
		return nil, err
	}
	if err := r.keys.Check(); err != nil {
		return nil, err
	}
	subscription, err := subscribe.Open(r.source, subscribe.Position(from))
	if err != nil {
		return nil, err
	}
	subscription.Select(r.keys)
	if r.board == nil {
		subscription.ReportAs(who, subscribe.Applies(ctx))
		return subscription, nil
	}
	_, err = subscription.ShowOn(r.board, who, subscribe.Applies(ctx))
	if err != nil {
		subscription.Close()
		return nil, err
	}
	return subscription, nil
}
