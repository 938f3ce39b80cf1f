package lease

import (
	"context"
	"sync"
	"time"

	"tidewater.example/tidewater/replica"
)

// pausing is a Replica that says when it stops to write a snapshot, as a *replica.Replica does.
type pausing interface {
	OnPause(func(replica.Config)) (stop func())
}

// standIns keep Hold going while its replica writes a snapshot, and so gives no verdicts.
// A stand-in is a second replica, of a copy of the table alone. Hold renews there, and learns
// there of a release, until its own replica has caught up.
//
// Names are never acquired there: the work must find all earlier commands in the application's state.
type standIns struct {
	// unhook stops the replica's word of pauses, which is wanted while there are users.
	hookMu sync.Mutex
	users  int
	unhook func()

	mu      sync.Mutex
	current *Client       // or nil
	next    chan struct{} // closed when another one begins
}

// useStandIns has stand-ins started from now on, until done is called.
func (c *Client) useStandIns() (done func()) {
	r, ok := c.replica.(pausing)
	if !ok {
		return func() {}
	}
	s := &c.standIns
	s.hookMu.Lock()
	defer s.hookMu.Unlock()
	if s.users++; s.users == 1 {
		s.unhook = r.OnPause(c.startStandIn)
	}
	return func() {
		s.hookMu.Lock()
		defer s.hookMu.Unlock()
		if s.users--; s.users == 0 {
			s.unhook()
		}
	}
}

// standIn returns the current one, or nil, and what to wait on for the next.
func (c *Client) standIn() (*Client, <-chan struct{}) {
	s := &c.standIns
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.current, s.next
}

// limitWait cancels a wait for a verdict, whose context is ctx, after some time. It allows that time anew
// after a snapshot, and while the replica gains on its stand-in, since the verdict may only be waiting for those.
func (c *Client) limitWait(ctx context.Context, cancel context.CancelFunc, patience time.Duration) {
	defer cancel()
	for reached := c.catchingUpAt(ctx); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(patience):
		}
		before := reached
		if reached = c.catchingUpAt(ctx); reached <= before {
			return
		}
	}
}

// catchingUpAt returns the next index of a replica that has a stand-in, once it is not writing a snapshot. Otherwise it returns 0.
func (c *Client) catchingUpAt(ctx context.Context) (index uint64) {
	if standIn, _ := c.standIn(); standIn != nil {
		_ = c.replica.Await(ctx, func(p replica.Progress) bool { index = p.Next.Index; return true }) // one that has ended gives no verdict
	}
	return index
}

func (c *Client) setStandIn(to *Client) {
	s := &c.standIns
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current = to; to != nil && s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// startStandIn runs while nothing is applied to the table.
func (c *Client) startStandIn(config replica.Config) {
	if current, _ := c.standIn(); current != nil {
		return
	}
	table := c.table.Clone()
	r, err := replica.Start(table, config)
	if err != nil {
		return // Hold then depends on the snapshot being brief
	}
	c.setStandIn(NewClient(r, table))
	go func() {
		defer r.Close()
		c.relieve(r)
	}()
}

// relieve dismisses a stand-in once the replica is close behind it, or either has ended. It
// decides that in the replica's turn, so that no pause begins with a stand-in about to go.
func (c *Client) relieve(standIn *replica.Replica[error]) {
	for dismissed := false; !dismissed; {
		var ahead uint64
		sampled := time.Now()
		failed := standIn.Read(context.Background(), func(p replica.Progress) { ahead = p.Next.Index }) != nil
		err := c.replica.Await(context.Background(), func(p replica.Progress) bool {
			if p.Next.Index >= ahead && (failed || time.Since(sampled) < delivery/16) {
				c.setStandIn(nil)
				dismissed = true
			}
			return p.Next.Index >= ahead
		})
		if err != nil {
			c.setStandIn(nil)
			return
		}
	}
}
