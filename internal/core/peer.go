package core

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/transport"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// A new dial starts this often, or as often as dials finish, while earlier ones
	// go on. A lost first packet then does not set how soon a healed link is used.
	dialEvery   = stream.Promise / 10
	dialTimeout = 2 * stream.Promise
	// After a cut TCP may wait as long again before it retries. So a connection
	// that gets nothing through for this long, or for this many times what its
	// dial took, is replaced.
	minStuckFor, stuckDials = stream.Promise / 2, 4
)

var errStuck = errors.New("nothing gets through")

// peer keeps the connections to one other core open.
type peer struct {
	node    *node.Node
	place   record.Core
	address string
	control *lane
	payload []*lane
	// dialTime is how long the last connection took to open.
	dialTime atomic.Int64

	mu      sync.Mutex // guards inbound and problem
	inbound []*transport.Conn
	problem error // why the control connection last failed
}

type lane struct {
	protocol   node.Protocol
	queueBytes int
	conn       atomic.Pointer[transport.Conn]
	retry      wake.Signal

	// These belong to watch: the connection and its count of bytes sent, when it
	// was last seen to work.
	watched  *transport.Conn
	sent     uint64
	workedAt time.Duration
}

func newPeer(n *node.Node, place record.Core, address string, lanes int) *peer {
	newLane := func(protocol node.Protocol, queueBytes int) *lane {
		return &lane{protocol: protocol, queueBytes: queueBytes, retry: wake.New()}
	}
	p := &peer{node: n, place: place, address: address, control: newLane(node.Control, controlQueueBytes)}
	for range lanes {
		p.payload = append(p.payload, newLane(node.Payload, payloadQueueBytes/lanes))
	}
	return p
}

func (p *peer) lanes() []*lane { return append([]*lane{p.control}, p.payload...) }

// prompt has the peer dialed at once, since it seems to be there.
func (p *peer) prompt() {
	for _, l := range p.lanes() {
		if l.conn.Load() == nil {
			l.retry.Raise()
		}
	}
}

func (p *peer) run(ctx context.Context) {
	var group sync.WaitGroup
	for _, l := range p.lanes() {
		group.Go(func() {
			for ctx.Err() == nil {
				p.connect(ctx, l)
			}
		})
	}
	group.Wait()
}

// connect opens one connection, and returns when that has ended.
func (p *peer) connect(ctx context.Context, l *lane) {
	conn := p.dial(ctx, l)
	if conn == nil {
		return
	}
	defer context.AfterFunc(ctx, conn.Close)()
	conn.SetQueueLimit(l.queueBytes)
	l.conn.Store(conn)
	if l == p.control {
		p.prompt()
	}
	opened := time.After(dialEvery)
	_, err := conn.Receive(nil) // the peer sends nothing but its refusal
	l.conn.Store(nil)
	conn.Close()
	p.noteProblem(l, err)
	select {
	case <-opened:
	case <-ctx.Done():
	}
}

func (p *peer) dial(ctx context.Context, l *lane) *transport.Conn {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan *transport.Conn)
	var pending atomic.Int32
	for prompted := false; ; {
		// The control connection looks for a peer that is away. The others follow,
		// one dial at a time, or a busy machine would drown in handshakes.
		if prompted || l == p.control || p.control.conn.Load() != nil && pending.Load() == 0 {
			pending.Add(1)
			attempts.Go(func() {
				defer pending.Add(-1)
				p.attempt(ctx, l, won)
			})
		}
		select {
		case conn := <-won:
			return conn
		case <-ctx.Done():
			return nil
		case <-time.After(max(dialEvery, time.Duration(p.dialTime.Load()))):
			prompted = false
		case <-l.retry:
			prompted = l == p.control || pending.Load() == 0
		}
	}
}

func (p *peer) attempt(ctx context.Context, l *lane, won chan<- *transport.Conn) {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	began := time.Now()
	conn, err := p.node.Dial(dialCtx, p.address, l.protocol)
	if err == nil && conn.Peer().Core != p.place {
		conn.Close()
		err = fmt.Errorf("%w: %s answers there, so the addresses of the cores are in the wrong order", identity.ErrUntrusted, conn.Peer().Name)
	}
	if err != nil {
		if ctx.Err() == nil {
			p.noteProblem(l, err)
		}
		return
	}
	select {
	case won <- conn:
		p.dialTime.Store(int64(time.Since(began)))
	case <-ctx.Done():
		conn.Close()
	}
}

// noteProblem keeps the error for the status, and logs one that no retry cures.
func (p *peer) noteProblem(l *lane, err error) {
	if l != p.control {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if lasting(err) && !lasting(p.problem) {
		p.node.Logger().Error("cannot connect to a core", "address", p.address, "error", err)
	}
	p.problem = err
}

func lasting(err error) bool {
	return errors.Is(err, identity.ErrUntrusted) || errors.Is(err, transport.ErrRefused)
}

func (p *peer) lastProblem() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.problem
}

// queued reports whether payloads wait on every connection that is open.
func (p *peer) queued() (waiting bool) {
	for _, l := range p.payload {
		if conn := l.conn.Load(); conn != nil {
			if waiting = conn.Queued() > 0; !waiting {
				break
			}
		}
	}
	return waiting
}

// watch replaces connections that are stuck. heard says whether the peer reports
// hearing this core directly; now stands still while this core is stalled.
func (p *peer) watch(now time.Duration, heard bool) {
	for _, l := range p.lanes() {
		conn := l.conn.Load()
		if conn == nil {
			continue
		}
		sent := conn.Sent()
		if conn != l.watched || heard && (conn.Queued() == 0 || sent != l.sent) {
			l.watched, l.sent, l.workedAt = conn, sent, now
		} else if now-l.workedAt > max(minStuckFor, stuckDials*time.Duration(p.dialTime.Load())) {
			conn.Abort(errStuck)
		}
	}
}
