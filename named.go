package tidewater

import (
	"context"
	"math/rand/v2"

	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/operator/progress"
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

// Unnamed undoes Named, for a subscription that is no worker of the application.
func (r Reader) Unnamed() Reader {
	r.name = nil
	return r
}

// open starts a subscription whose progress shows in its receiver's status.
func (r Reader) open(ctx context.Context, from Position) (*subscribe.Subscription, error) {
	who := progress.Subscriber{Instance: rand.Uint64() | 1}
	if r.name != nil {
		if err := progress.CheckName(*r.name); err != nil {
			return nil, err
		}
		who.Name = *r.name
	}
	if err := r.keys.Check(); err != nil {
		return nil, err
	}
	subscription, err := subscribe.Open(r.source, subscribe.Position(from))
	if err != nil {
		return nil, err
	}
	subscription.Select(r.keys)
	if r.board != nil {
		subscription.ShowOn(ctx, r.board, who)
	} else {
		subscription.ReportAs(ctx, who)
	}
	return subscription, nil
}
