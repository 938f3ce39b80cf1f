package subscriptions

// On a thin line a block, or the search for a proof, takes longer than one Read. So a Read whose page is
// stale leaves its subscription parked, and the same request goes on with it.

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/stream"
)

// PollerPause is how long a node keeps up its work for a caller of Read, who may take 5 s to call again.
const PollerPause = 3 * stream.DeliveryDeadline

// parking is a node's parked subscriptions. Each keeps its holder's place, which bounds their number.
type parking struct {
	mu     sync.Mutex // guards parked
	parked map[poll]parked
}

// poll is a request, and who has made it.
type poll struct{ holder, request string }

type parked struct {
	subscription *subscribe.Subscription
	expiry       *time.Timer
}

// pollOf leaves out what changes from one call of a process to the next.
func pollOf(ctx context.Context, request *v1.ReadRequest) poll {
	if request = proto.CloneOf(request); request.GetSubscriber() != nil {
		request.Subscriber.AgeMs, request.Subscriber.Stray = 0, false
	}
	return poll{rpc.Caller(ctx).Name, request.String()}
}

// take returns nil if no subscription is parked for a request.
func (p *parking) take(key poll) *subscribe.Subscription {
	p.mu.Lock()
	defer p.mu.Unlock()
	found, is := p.parked[key]
	if !is || !found.expiry.Stop() {
		return nil
	}
	delete(p.parked, key)
	return found.subscription
}

// park takes over a subscription that has handed out nothing for its request.
func (p *parking) park(key poll, s *subscribe.Subscription) {
	s.Pause()
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, taken := p.parked[key]; taken {
		s.Close()
		return
	}
	p.parked[key] = parked{s, time.AfterFunc(PollerPause, func() {
		s.Close()
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.parked, key)
	})}
}
