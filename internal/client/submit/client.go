// Package submit is the client's side of submitting: numbering, resending and
// telling the three ends of a command apart.
//
// Safety needs nothing from the policy. A command keeps its sequence number
// and its bytes from its first attempt until it is answered, and the cores
// commit each number once and in turn; so any resend, to any core, is harmless.
// A command is called refused only when every attempt at it, and at each later
// one, was refused before it was logged.
//
// The reasons are in journal/decisions: 0040 and 0041.
package submit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/route"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// Config sets up a Client.
type Config struct {
	// Credentials is the file of a client's or an operator's credentials.
	Credentials string
	// Cores are the host:port of some or all cores. Once an operator has changed them, the client learns the rest.
	Cores []string
	// Session, if not nil, is opened in place of a new identity. It implies StopAtRefusal.
	Session *v1.OpenRequest
	// StopAtRefusal refuses all commands that are given after one has failed, so that the committed ones have
	// no hole, and a retry takes no second number.
	StopAtRefusal bool
	// Denied, if not nil, hears of ErrDenied whenever the cores turn the credentials down. The client
	// keeps trying, since the file may be renewed. It must not wait, or call the client.
	Denied func(error)
	// Network is the real one if nil.
	Network transport.Network
	// Open replaces framed TLS over Network as the way to a core.
	Open Opener
	// Policy is the self-tuning one if nil.
	Policy route.Policy
}

// Result is how a command ended.
type Result struct {
	// Seq is the command's sequence number, or the first of a group's. It is 0 for a refused command,
	// whose number goes to a later one.
	Seq uint64
	// Index is the command's place in the order, if Err is nil.
	Index uint64
	// At is when the answer arrived.
	At  time.Time
	Err error
}

// Client submits commands under one identity. Its methods may be called
// concurrently.
type Client struct {
	started time.Time
	stop    context.CancelFunc
	running sync.WaitGroup
	// deliverable wakes the goroutine that runs callbacks.
	deliverable   wake.Signal
	stopAtRefusal bool
	session       *v1.OpenRequest
	credentials   *identity.Credentials // nil with Config.Open

	mu sync.Mutex // guards all below, and the fields of links and commands
	standing
	// replaces is the session's turn as far as the client knows, until it has its own.
	replaces uint64
	window   window
	// finished waits for its callbacks; delivering says that some are running.
	finished   []*command
	delivering bool
	// changed, if somebody waits on it, is closed when waiting may be over.
	changed chan struct{}
	// failure ends the client for good.
	failure error

	links []*link
	// addLink starts a link, and is nil for a client that learns no addresses.
	addLink func(address string) *link
	policy  route.Policy
	use     int
	linger  time.Duration
	// refusing is the cores' reason, while the plan is to refuse.
	refusing error
	// askAt is when a core that refuses may next be asked.
	askAt time.Duration
	// rewoundTo is where the window ended at the last resend after an Early
	// verdict. Until that much is answered, further such verdicts are echoes.
	rewoundTo uint64
	timer     *time.Timer
	wakeAt    time.Duration
}

// Start returns a Client that connects and registers in the background.
func Start(config Config) (*Client, error) {
	if n := len(config.Cores); n == 0 || n > route.MaxCores {
		return nil, fmt.Errorf("a client needs the addresses of 1 to %d cores, and got %d", route.MaxCores, n)
	}
	if config.Session != nil {
		if err := CheckSession(config.Session); err != nil {
			return nil, err
		}
	}
	var credentials *identity.Credentials
	learns := config.Open == nil
	if learns {
		err := transport.CheckAddresses(config.Cores)
		if err != nil {
			return nil, err
		}
		credentials, err = identity.Load(config.Credentials)
		if err != nil {
			return nil, err
		}
		if self := credentials.Self(); self.Role != identity.Client && self.Role != identity.Operator {
			return nil, fmt.Errorf("%w: %s has the credentials of %s, and only a client or an operator may submit; "+
				`"tidewater issue client NAME" makes a client's`, ErrDenied, config.Credentials, self)
		}
	}
	if config.Policy == nil {
		config.Policy = route.NewChooser(len(config.Cores), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	}
	ctx, stop := context.WithCancel(context.Background())
	if learns {
		config.Network = cmp.Or(config.Network, transport.FromEnvironment())
		config.Open = framedOpener(ctx, credentials, config.Network, len(config.Cores))
	}
	c := &Client{
		started: time.Now(), stop: stop, deliverable: wake.New(), policy: config.Policy, use: route.None,
		session: config.Session, stopAtRefusal: config.StopAtRefusal || config.Session != nil,
		credentials: credentials,
	}
	c.window.startAt(1)
	c.mu.Lock()
	defer c.mu.Unlock()
	addLink := func(address string) *link {
		l := &link{place: len(c.links), address: address, wake: wake.New()}
		c.links = append(c.links, l)
		c.running.Go(func() { c.connect(ctx, l, config.Open, config.Denied) })
		if learns && max(len(config.Cores), len(c.links)) > route.LeastLinks {
			c.running.Go(func() { c.probe(ctx, l.place, address, config.Network) })
		} else { // There is no choice to make, or no way to measure.
			c.policy.Probed(time.Since(c.started), l.place, 0, false)
		}
		return l
	}
	for _, address := range config.Cores {
		addLink(address)
	}
	if learns {
		c.addLink = addLink
	}
	c.running.Go(c.deliver)
	c.timer = time.AfterFunc(0, c.tick)
	return c, nil
}

// CheckSession says why no session can have a name.
func CheckSession(r *v1.OpenRequest) error {
	if err := identity.CheckName(r.GetSession()); err != nil {
		return fmt.Errorf("session: %w", err)
	}
	return nil
}

// Ready waits until the client has an identity and a core to send to or one that refuses.
func (c *Client) Ready(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.failure == nil {
		if c.known && (c.use != route.None || c.refusing != nil) {
			return nil
		}
		if err := c.denied(turnedDown); err != nil {
			return err
		}
		if err := c.wait(ctx); err != nil {
			return err
		}
	}
	return c.failure
}

// Credentials returns the client's, which learn of every revocation that a core tells it.
func (c *Client) Credentials() *identity.Credentials { return c.credentials }

// ID returns the client's id, or 0 before it is registered.
func (c *Client) ID() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.id
}

// LastSeq returns the last number that was used when the client opened its session.
func (c *Client) LastSeq() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastSeq
}

// LastRejected returns the last of those numbers that a rejected group has used, or 0.
func (c *Client) LastRejected() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastRejected
}

// Send queues a copy of data, and later calls done, if not nil, exactly once.
// If Send returns an error, done is not called, and the command is refused.
func (c *Client) Send(ctx context.Context, data []byte, done func(Result)) error {
	return c.SendKeyed(ctx, "", data, done)
}

// SendKeyed is Send with a key.
func (c *Client) SendKeyed(ctx context.Context, key string, data []byte, done func(Result)) error {
	cmd, err := c.newCommand(key, data)
	cmd.done = done
	return c.enqueue(ctx, cmd, err)
}

// Submit sends data and waits for its result, or for the end of ctx.
func (c *Client) Submit(ctx context.Context, data []byte) Result {
	return c.SubmitKeyed(ctx, "", data)
}

// SubmitKeyed is Submit with a key.
func (c *Client) SubmitKeyed(ctx context.Context, key string, data []byte) Result {
	cmd, err := c.newCommand(key, data)
	return c.await(ctx, cmd, err)
}

// await is enqueue, and waits for the result.
func (c *Client) await(ctx context.Context, cmd *command, refused error) Result {
	result := make(chan Result, 1)
	cmd.done = func(r Result) { result <- r }
	if err := c.enqueue(ctx, cmd, refused); err != nil {
		return Result{At: time.Now(), Err: err}
	}
	select {
	case r := <-result:
		return r
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cause := c.explain(whyEnded(ctx))
	c.refuseIfUnlogged(cmd, cause)
	c.wakeWriter() // if it was a group, others may have waited behind it
	if cmd.answered {
		return cmd.result
	}
	// The command stays in the window: those behind it need its number filled. The
	// caller now knows its name, and may make attempts that this client cannot count.
	cmd.attempts++
	c.window.failed = true
	return Result{Seq: cmd.result.Seq, At: time.Now(), Err: &UnknownError{Client: c.id, Seq: cmd.result.Seq, Cause: cause}}
}

// refuseIfUnlogged refuses one command if it can. If the committed ones must have no hole, those behind it go too.
func (c *Client) refuseIfUnlogged(cmd *command, cause error) {
	unlogged := c.window.unlogged()
	i := slices.Index(unlogged, cmd)
	if i < 0 {
		return
	}
	behind := len(unlogged) - i - 1
	if !c.stopAtRefusal {
		c.window.moveLast(behind + 1)
		behind = 0
	}
	later := c.window.refuse(behind, errFollowsFailure, time.Now(), nil)
	c.finish(append(c.window.refuse(1, cause, time.Now(), c.finished), later...))
}

// Flush waits until every command has ended, and its callback has returned.
func (c *Client) Flush(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.window.commands) > 0 || len(c.finished) > 0 || c.delivering {
		if err := c.wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the unanswered commands, and waits for their callbacks.
func (c *Client) Close() { c.Abandon(c.Explain(ErrClosed)) }

// Abandon is Close with the cause that those commands are to name.
func (c *Client) Abandon(cause error) {
	c.mu.Lock()
	c.fail(cause)
	c.mu.Unlock()
	c.running.Wait()
}

// Explain adds to an error what is wrong with the cores.
func (c *Client) Explain(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.explain(err)
}

// newCommand returns an entry with a copy of data, and why that is refused, if it is.
func (c *Client) newCommand(key string, data []byte) (*command, error) {
	cmd, err := &command{key: key}, CheckCommand(key, data)
	if err == nil {
		err = c.CheckAllowed(key)
	}
	if err == nil {
		cmd.data = bytes.Clone(data)
	}
	return cmd, err
}

// enqueue puts an entry into the window. Given an error, it only notes the failure.
func (c *Client) enqueue(ctx context.Context, cmd *command, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		err = c.awaitRoom(ctx, cmd.count())
	}
	if err != nil {
		c.window.failed = true
		return err
	}
	cmd.queuedAt = time.Since(c.started)
	c.window.push(cmd)
	c.wakeWriter()
	if len(c.window.commands) == 1 || c.refusing != nil {
		c.steer(cmd.queuedAt)
	}
	c.refuseGroups()
	return nil
}

// awaitRoom waits until an entry of some commands may be queued, or returns its refusal.
func (c *Client) awaitRoom(ctx context.Context, count uint64) error {
	if ctx.Err() != nil {
		return refusal(whyEnded(ctx))
	}
	for c.failure == nil && (len(c.finished) >= sequencer.RetryWindow || (c.window.full(count) && c.refusing == nil)) {
		if err := c.wait(ctx); err != nil {
			return refusal(err)
		}
	}
	switch {
	case c.failure != nil:
		return refusal(c.failure)
	case c.stopAtRefusal && c.window.failed:
		return refusal(errFollowsFailure)
	case c.window.full(count):
		return refusal(c.refusing)
	}
	return nil
}

func (c *Client) wakeWriter() {
	if c.use != route.None {
		c.links[c.use].wake.Raise()
	}
}

// wait unlocks until something changes or ctx ends.
func (c *Client) wait(ctx context.Context) error {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.mu.Unlock()
	select {
	case <-changed:
		c.mu.Lock()
		return nil
	case <-ctx.Done():
		c.mu.Lock()
		return c.explain(whyEnded(ctx))
	}
}

func (c *Client) broadcast() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// finish takes a longer list of finished commands.
func (c *Client) finish(finished []*command) {
	c.finished = finished
	c.deliverable.Raise()
}

// fail ends the client, and with it every command.
func (c *Client) fail(cause error) {
	if c.failure != nil {
		return
	}
	c.failure = cause
	c.stop()
	c.timer.Stop()
	now := time.Now()
	refused := c.window.refuse(len(c.window.unlogged()), cause, now, nil)
	for _, cmd := range c.window.commands {
		cmd.end(0, &UnknownError{Client: c.id, Seq: cmd.result.Seq, Cause: cause}, now)
	}
	c.finish(append(c.window.shiftAnswered(c.finished), refused...))
	c.broadcast()
}

// deliver runs callbacks, so that a slow one never looks like a silent core.
func (c *Client) deliver() {
	var batch []*command
	for last := false; !last; {
		<-c.deliverable
		c.mu.Lock()
		batch, c.finished = c.finished, batch[:0]
		c.delivering, last = true, c.failure != nil
		c.broadcast()
		c.mu.Unlock()
		for _, cmd := range batch {
			if cmd.done != nil {
				cmd.done(cmd.result)
			}
		}
		c.mu.Lock()
		clear(batch)
		c.delivering = false
		if len(c.window.commands) == 0 {
			c.broadcast()
		}
		c.mu.Unlock()
	}
}
