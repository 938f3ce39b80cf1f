package subscribe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

var (
	errSilent = errors.New("it has gone silent")
	errStale  = errors.New("it has lost touch with the cores")
	errBehind = errors.New("it knows that the next command exists, and does not deliver it")
	errForged = errors.New("it sent a block that is not the next one the cores signed")
	errEnded  = errors.New("it ended the subscription")
)

// Remote is a Source that reads from other nodes, one at a time, and moves on
// to the next when one fails. It trusts none of them with the stream's content.
type Remote struct {
	// HTTP is a transport.HTTPClient.
	HTTP connect.HTTPClient
	// URLs are the given nodes, in order of preference. There is at least one.
	URLs []string
	// Cores are the addresses of any that were given as references.
	Cores []string
	// Credentials check what is read, and learn of revocations from it.
	Credentials *identity.Credentials
	Logger      *slog.Logger
	// Life ends all cursors with ErrClosed.
	Life context.Context
	// ReadPresent asks the cores where their history ends. It may be nil.
	ReadPresent func(context.Context) (history.Present, error)

	asked atomic.Uint32 // counts the calls of NewestSnapshot
	// serving is a call that works just now, or nil.
	serving atomic.Pointer[servingCall]

	polling    sync.Once
	informed   chan struct{} // closed after the first poll
	references references

	mu sync.Mutex // guards known
	// known is nil, or URLs followed by the cores that were learned. It is replaced, never changed.
	known []string
}

type servingCall struct {
	cursor *remoteCursor
	node   int
}

// Open returns a cursor, which connects when it is first used. It begins at a node
// that serves another cursor, since that one may have passed nodes that hang.
func (r *Remote) Open() (Cursor, error) {
	_ = r.AwaitRevocations(r.Life) // the cursor tells of that end
	c := &remoteCursor{Remote: r, patience: r.leastPatience()}
	if call := r.serving.Load(); call != nil {
		c.node = call.node
	}
	return c, nil
}

// sameNode is a Source whose cursors begin at the node that another has reached. That one hangs up until it
// is next used, since readers who each held a place at a full node would wait for a second for ever. Its last block stays valid.
type sameNode struct{ *remoteCursor }

func (n sameNode) Open() (Cursor, error) {
	n.Close()
	return &remoteCursor{Remote: n.Remote, node: n.node, patience: n.patience}, nil
}

type remoteCursor struct {
	*Remote
	node int // in nodes()
	// reporter is nil unless the subscription reports its progress.
	reporter *reporter

	call   *connect.ServerStreamForClient[v1.SubscribeResponse] // nil between nodes
	ctx    context.Context                                      // the call's
	hangUp context.CancelCauseFunc
	watch  *watch // of the call

	// patience is the silence after which a node is given up. It doubles after a round in which
	// some node was silent and none answered, since the fault may be this end's own line.
	patience time.Duration
	silences int  // calls in a row that got no answer
	waited   bool // says that one of this round's was given up
	failures int  // since a node last answered
	refusals int  // of those, how many in a row were about credentials
	// fullSince is from when all of those were for want of room.
	fullSince time.Time
	// Since the last block: how often a stalled node was left, and how often one gave up.
	stalls, surrenders int
	// doubt is what was last logged of a node that is waited at, or nil.
	doubt error
	// served says that the call's node has sent a block, or said that the stream is idle.
	served  bool
	hearsay hearsay
	// objectors are the nodes that have refused the position for a reason that only blocks can show. Until the next
	// block, they are told only the index. forgotten says that the position is older than all that a tick recalls.
	objectors []int
	forgotten bool
	// latest is the time of the newest block so far.
	latest stream.Time

	keys      stream.Prefixes
	selection stream.Selection // of keys
	headsOnly bool
	// outlines have come in the call and are verified, but are yet to be returned.
	outlines []*stream.Signed
	// reached is the index after the last block.
	reached uint64
	// from is where the call began.
	from Position
}

// Skip implements Skipper.
func (c *remoteCursor) Skip(allBut stream.Prefixes) { c.keys, c.selection = allBut, allBut.Selection() }

// Expect implements Sparer.
func (c *remoteCursor) Expect(appetite Appetite) { c.headsOnly = appetite == OneHead }

// Recalls implements Recaller. A node serves no call before it has looked for the proof. To look again would not catch
// one that lies, since it could call the block trimmed.
func (c *remoteCursor) Recalls(proof stream.Proof) bool {
	given, _ := c.from.ReadProof() // Open has checked it
	return c.call != nil && given.Proof == proof
}

func (c *remoteCursor) Block(ctx context.Context, at Position) (*stream.Signed, error) {
	if at.Index > c.reached { // the reader has leapt
		c.Close()
	}
	for {
		block, err := c.receive(ctx, at)
		if err == nil && block != nil {
			err = c.checkAge(ctx, block, at)
		}
		if err == nil && block != nil && block.Count == 0 && block.Time <= c.latest {
			return block, nil // A node that is cut off has its last empty block for every new call.
		}
		if err == nil {
			c.failures, c.refusals, c.silences, c.waited = 0, 0, 0, false
			c.served = c.served || block != nil || c.doubt == nil && len(c.call.Msg().GetRevocations()) == 0
			if c.served && c.serving.Load() == nil {
				c.serving.Store(&servingCall{c, c.node})
			}
			if block != nil {
				c.patience, c.stalls, c.surrenders, c.hearsay = c.leastPatience(), 0, 0, hearsay{}
				c.latest, c.objectors, c.forgotten = max(c.latest, block.Time), nil, false
				return block, nil
			}
			continue
		}
		c.Close()
		if err := c.moveOn(ctx, at, err); err != nil {
			return nil, err
		}
	}
}

// receive returns the next block, or nil for a keepalive.
func (c *remoteCursor) receive(ctx context.Context, at Position) (*stream.Signed, error) {
	if len(c.outlines) > 0 {
		return c.takeOutline(at)
	}
	if c.call == nil {
		c.ctx, c.hangUp = context.WithCancelCause(c.Life)
		c.ctx, c.watch = newWatch(c.ctx, c.Credentials)
		c.served = false
	}
	hangUp := c.hangUp
	defer context.AfterFunc(ctx, func() { hangUp(ctx.Err()) })()
	defer c.watch.await(c.leastPatience(), c.patience, hangUp)()

	if c.call == nil {
		client := tidewaterv1connect.NewSubscribeServiceClient(c.HTTP, c.nodes()[c.node],
			connect.WithReadMaxBytes(transport.MaxFrameBytes), connect.WithAcceptCompression("gzip", nil, nil))
		from := at
		if slices.Contains(c.objectors, c.node) {
			from = Position{Index: at.Index}
		}
		call, err := client.Subscribe(c.ctx, connect.NewRequest(&v1.SubscribeRequest{FromIndex: from.Index, Epoch: from.Epoch, Proof: from.Proof,
			SignedBlocks: true, HeadsOnly: c.headsOnly, Keys: c.keys, Subscriber: c.reporter.moveTo(c.node)}))
		if err != nil {
			return nil, c.cause(err)
		}
		c.call, c.from = call, from
	}
	if !c.call.Receive() {
		return nil, cmp.Or(c.watch.checkRevoked(), c.cause(c.call.Err())) // a revoked node's last word counts for nothing
	}
	res := c.call.Msg()
	if _, err := c.Credentials.AddRevocations(res.GetRevocations()); err != nil {
		return nil, err
	}
	if err := c.watch.checkRevoked(); err != nil {
		return nil, err
	}
	if cores := res.GetCores(); len(cores) > 0 && c.watch.atCore() {
		c.learnCores(cores, c.node)
	}
	if named := res.GetReferences(); len(named) > 0 {
		c.references.learn(named, c.watch.peer().Name)
	}
	if warrant := res.GetWarrant(); len(warrant) > 0 && c.Credentials.AddWarrant(warrant) != nil {
		return nil, errForged
	}
	outlines, err := readOutlines(res.GetOutlines(), c.selection, c.verify)
	if err != nil {
		return nil, err
	}
	c.outlines = outlines
	if len(c.outlines) > 0 {
		return c.takeOutline(at)
	}
	wire, read := res.GetSignedBlock(), stream.ReadSigned
	if c.headsOnly && len(wire) == 0 {
		wire, read = res.GetHead(), stream.ReadBareOutline
	}
	if len(wire) == 0 {
		return nil, c.heed(res, at)
	}
	r := codec.NewReader(wire)
	block := read(r)
	if r.Close() != nil {
		return nil, errForged
	}
	return block, cmp.Or(c.advance(block, at), c.verify(block))
}

func (c *remoteCursor) takeOutline(at Position) (*stream.Signed, error) {
	outline := c.outlines[0]
	c.outlines = c.outlines[1:]
	return outline, c.advance(outline, at)
}

func (r *Remote) verify(block *stream.Signed) error {
	return r.Credentials.CheckSigned(block.Signer, block.Verify)
}

// advance returns an error unless a block is the next one.
func (c *remoteCursor) advance(block *stream.Signed, at Position) error {
	if !Continues(block.Header, at.Index) {
		return errForged
	}
	c.reached = block.NextIndex()
	return nil
}

// heed takes a keepalive, and returns why to leave the node, if so. Once each node has been
// left for a stall, the cause may be thin lines, on which leaving only starts a block over.
func (c *remoteCursor) heed(res *v1.SubscribeResponse, at Position) error {
	var doubt error
	switch {
	case res.GetStalled():
		if doubt = errBehind; len(c.nodes()) > 1 && c.stalls < len(c.nodes()) {
			c.stalls++
			return doubt
		}
	case res.GetStale():
		if doubt = errStale; len(c.nodes()) > 1 {
			return doubt
		}
	}
	if doubt != nil && !errors.Is(doubt, c.doubt) {
		c.warn(at, doubt)
	}
	c.doubt = doubt
	return nil
}

// warn leaves out the words of an error that ends subscriptions, since another node may yet serve this one.
func (c *remoteCursor) warn(at Position, cause error) {
	if FinalError(cause, at) != nil {
		cause = fmt.Errorf("it answers %s, so the other nodes are asked", connect.CodeOf(cause))
	}
	c.Logger.Warn("cannot read from a node; still trying", "node", c.nodes()[c.node], "index", at.Index, "error", cause)
}

// cause says why a call ended.
func (c *remoteCursor) cause(err error) error {
	if cause := context.Cause(c.ctx); cause != nil {
		return cause
	}
	if err == nil {
		return errEnded
	}
	return err
}

// moveOn turns to the next node after a failure, or returns why none will do.
func (c *remoteCursor) moveOn(ctx context.Context, at Position, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if c.Life.Err() != nil {
		return ErrClosed
	}
	replaced := c.reporter.heed(err)
	if replaced {
		return err
	}
	final := FinalError(err, at)
	if final != nil && c.watch.atCore() && !saysKeptElsewhere(err) {
		c.hearsay = hearsay{}
		return final
	}
	if final != nil && !c.watch.atCore() {
		if final = c.borneOut(ctx, at, final, err); final == nil {
			err = errUnproved
		}
	}
	if final = c.hearsay.weigh(at.Index, err, final, c.served, len(c.nodes())); final != nil {
		c.node = (c.node + 1) % len(c.nodes()) // the first that said so, should the caller go on
		return final
	}
	if gaveUp(err) {
		if c.surrenders++; c.surrenders >= len(c.nodes()) {
			return fmt.Errorf("index %d at %s: %w", at.Index, c.nodes()[c.node], ErrStalled)
		}
	}
	if c.refusals++; !AboutCredentials(err) {
		c.refusals = 0
	} else if c.refusals == len(c.nodes()) {
		return fmt.Errorf("subscribe at %s: %w", c.nodes()[c.node], err)
	}
	if c.staysFull(err) {
		return fmt.Errorf("subscribe at %s: %w: %w", c.nodes()[c.node], ErrTooMany, err)
	}
	lasting := lastingCause(err)
	if c.failures < len(c.nodes()) || (lasting != nil && !errors.Is(c.doubt, lasting)) {
		c.warn(at, err)
	}
	if lasting != nil {
		c.doubt = err
	}
	c.adjustPatience(err)
	c.failures++
	if c.node = (c.node + 1) % len(c.nodes()); c.failures%len(c.nodes()) != 0 {
		return nil
	}
	select { // every node has failed
	case <-time.After(min(time.Duration(c.failures)*stream.DeliveryDeadline/100, stream.DeliveryDeadline/4)):
	case <-ctx.Done():
	case <-c.Life.Done():
	}
	return nil
}

// lastingCause returns the kind of a failure that may need an operator, or nil. That is logged even late in an outage.
func lastingCause(failure error) error {
	for _, cause := range []error{identity.ErrExpired, errUnproved} {
		if errors.Is(failure, cause) {
			return cause
		}
	}
	return nil
}

// fullPatience outlasts the 30 s for which a node keeps the place of a reader that has vanished.
const fullPatience = 20 * stream.DeliveryDeadline

// staysFull notes a failure, and reports whether every node has had no room for fullPatience.
func (c *remoteCursor) staysFull(failure error) bool {
	if c.failures == 0 || connect.CodeOf(failure) != connect.CodeResourceExhausted || !connect.IsWireError(failure) {
		c.fullSince = time.Now()
	}
	return time.Since(c.fullSince) >= fullPatience
}

func (c *remoteCursor) adjustPatience(failure error) {
	if errors.Is(failure, errStale) || errors.Is(failure, errBehind) || connect.IsWireError(failure) {
		c.patience, c.silences, c.waited = c.leastPatience(), 0, false
		return
	}
	c.silences, c.waited = c.silences+1, c.waited || errors.Is(failure, errSilent)
	if c.waited && c.silences%len(c.nodes()) == 0 {
		c.patience, c.waited = min(2*c.patience, mostPatience), false
	}
}

// AboutCredentials reports whether one end rejected the other's certificate or
// role, which trying again does not cure.
func AboutCredentials(err error) bool {
	return transport.Distrusted(err) || connect.CodeOf(err) == connect.CodePermissionDenied
}

func (c *remoteCursor) Close() {
	if call := c.serving.Load(); call != nil && call.cursor == c {
		c.serving.CompareAndSwap(call, nil)
	}
	if c.hangUp != nil {
		c.hangUp(ErrClosed)
	}
	if c.call != nil {
		_ = c.call.Close() // it was cancelled, so it can only say that
		c.call, c.outlines = nil, nil
	}
}
