package core

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/flow"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// A new dial starts this often, or as often as dials finish, while earlier ones
	// go on. A lost first packet then does not set how soon a healed link is used.
	dialEvery   = stream.DeliveryDeadline / 10
	dialTimeout = 2 * stream.DeliveryDeadline
	// While the core lacks a majority, dials start up to urgentDials times as often:
	// so often that waiting for the next adds 1/outageShare to the outage. The extra
	// ones are given up after two of the usual periods. They make up for lost packets, so they
	// stop once a dial has reached the machine: more handshakes would only make that slower.
	urgentDials, outageShare = 8, 512
	// listenFor covers a period of the dials, and then a handshake and a message over a long link.
	listenFor = 5 * dialEvery
)

// target is the core that has a place. The zero target is none.
type target struct {
	name, address string
	ticket        uint64
}

// peer keeps the connections to the core in one other place open.
type peer struct {
	node    *node.Node
	read    func(conn *transport.Conn, dialed bool) error
	place   record.Core
	target  atomic.Pointer[target]
	moved   wake.Signal
	control *socket
	// The first inUse of the payload sockets are kept open.
	payload [mostWidth]*socket
	inUse   atomic.Int32
	// dialTime is how long the last connection took to open.
	dialTime atomic.Int64
	// needed says that nothing can be decided until more cores are reached.
	needed atomic.Bool
	// expendable says that the place is empty, or about to be.
	expendable atomic.Bool

	// These belong to watch. heardAt is when the peer last heard this core, and
	// replacedAt when stuckDoublings last rose.
	width               flow.Width
	stuckDoublings      int
	heardAt, replacedAt time.Duration

	mu      sync.Mutex // guards inbound, problem and held
	inbound []*transport.Conn
	problem error // why the control connection last failed
	held    []heldFrame
}

// heldFrame is a control message that found no connection. The peer's own may
// have opened first, and what is said to it then should not be lost to that race.
type heldFrame struct {
	frame []byte
	at    time.Time
}

// So many messages are held, the latest, and for a period of the dials.
const maxHeldFrames = 32

func (p *peer) hold(frame []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = append(slices.Delete(p.held, 0, max(len(p.held)+1-maxHeldFrames, 0)), heldFrame{frame, time.Now()})
}

func (p *peer) release(conn *transport.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, h := range p.held {
		if time.Since(h.at) < dialEvery {
			conn.Send(h.frame)
		}
	}
	p.held = nil
}

// socket is one connection to the peer, and its successors.
type socket struct {
	protocol node.Protocol
	// number is its place among the payload sockets, and 0 for the control socket.
	number int
	conn   atomic.Pointer[transport.Conn]
	retry  wake.Signal

	// These belong to watch: the connection and its count of bytes sent, when it
	// was last seen to work.
	watched  *transport.Conn
	sent     uint64
	workedAt time.Duration
	outflow  outflow
}

func newPeer(n *node.Node, place record.Core, widths []int, read func(*transport.Conn, bool) error) *peer {
	p := &peer{node: n, read: read, place: place, moved: wake.New(), control: &socket{protocol: node.Control, retry: wake.New()}, width: flow.NewWidth(widths...)}
	for i := range p.payload {
		p.payload[i] = &socket{protocol: node.Payload, number: i, retry: wake.New()}
	}
	p.inUse.Store(int32(widths[0]))
	p.target.Store(&target{})
	return p
}

// sockets yields every socket, in use or not.
func (p *peer) sockets() iter.Seq[*socket] {
	return func(yield func(*socket) bool) {
		if yield(p.control) {
			slices.Values(p.payload[:])(yield)
		}
	}
}

func (p *peer) uses(s *socket) bool { return s.number < int(p.inUse.Load()) }

// prompt has the peer dialed at once, since it seems to be there.
func (p *peer) prompt() {
	for s := range p.sockets() {
		if p.uses(s) && s.conn.Load() == nil {
			s.retry.Raise()
		}
	}
}

func (p *peer) run(ctx context.Context) {
	for ctx.Err() == nil {
		p.follow(ctx, p.target.Load())
	}
}

// follow keeps the connections open for as long as a target stays.
func (p *peer) follow(ctx context.Context, to *target) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for s := range p.sockets() {
		group.Go(func() {
			for to.address != "" && ctx.Err() == nil {
				p.connect(ctx, s)
			}
		})
	}
	for p.target.Load() == to && ctx.Err() == nil {
		select {
		case <-p.moved:
		case <-ctx.Done():
		}
	}
}

// connect opens one connection, and returns when that has ended.
func (p *peer) connect(ctx context.Context, s *socket) {
	conn := p.dial(ctx, s)
	if conn == nil {
		return
	}
	defer context.AfterFunc(ctx, conn.Close)()
	conn.SetQueueLimit(queueBytes)
	s.conn.Store(conn)
	if s == p.control {
		p.release(conn)
		p.prompt()
	}
	opened := time.After(dialEvery)
	err := p.read(conn, true)
	s.conn.Store(nil)
	conn.Close()
	p.noteProblem(s, err)
	select {
	case <-opened:
	case <-ctx.Done():
	}
}

func (p *peer) dial(ctx context.Context, s *socket) *transport.Conn {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan *transport.Conn)
	var pending atomic.Int32
	var reached atomic.Bool
	ctx = transport.OnReached(ctx, func() { reached.Store(true) })
	began := time.Now()
	for round, prompted := 0, false; ; round++ {
		dialTime := time.Duration(p.dialTime.Load())
		every, timeout := max(dialEvery, dialTime), dialTimeout
		// The control connection looks for a peer that is away. The others follow,
		// one dial at a time, or a busy machine would drown in handshakes. But
		// when all waits for it, one of them looks too.
		urgent := s.number == 0 && p.needed.Load()
		if pending.Load() == 0 {
			reached.Store(false)
		}
		if urgent && !reached.Load() {
			if round%urgentDials > 0 {
				timeout = 2 * every
			}
			every = min(max(every/urgentDials, time.Since(began)/outageShare), every)
		}
		var next <-chan time.Time
		if p.uses(s) {
			next = time.After(every)
			follows := pending.Load() == 0 && (prompted || p.control.conn.Load() != nil)
			if s == p.control || urgent || follows {
				pending.Add(1)
				attempts.Go(func() {
					defer pending.Add(-1)
					if err := p.attempt(ctx, s, timeout, won); err != nil && ctx.Err() == nil {
						p.noteProblem(s, err)
					}
				})
			}
		}
		select {
		case conn := <-won:
			return conn
		case <-ctx.Done():
			return nil
		case <-next:
			prompted = false
		case <-s.retry:
			prompted = true
		}
	}
}

func (p *peer) attempt(ctx context.Context, s *socket, timeout time.Duration, won chan<- *transport.Conn) error {
	dialCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := time.Now()
	to := p.target.Load()
	conn, err := p.node.Dial(dialCtx, to.address, s.protocol)
	if err == nil && (conn.Peer().Core != p.place || conn.Peer().Ticket != to.ticket) {
		conn.Close()
		err = fmt.Errorf("%w: %s answers there, so the addresses of the cores are in the wrong order", identity.ErrUntrusted, conn.Peer().Name)
		if strings.EqualFold(conn.Peer().Name, to.name) {
			err = fmt.Errorf("%w: %s has the credentials of another 'cores add' than this list knows; after a restore, run 'tidewater cores add %[2]s %s' again, "+
				"and start it with that file and an empty data folder", identity.ErrUntrusted, to.name, to.address)
		}
	}
	if err != nil {
		return err
	}
	select {
	case won <- conn:
		p.dialTime.Store(int64(time.Since(began)))
	case <-ctx.Done():
		conn.Close()
	}
	return nil
}

// noteProblem keeps the error for the status, and logs one that no retry cures.
func (p *peer) noteProblem(s *socket, err error) {
	if s != p.control {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if lasting(err) && !lasting(p.problem) && !p.expendable.Load() {
		p.node.Logger().Error("cannot connect to a core", "address", p.target.Load().address, "error", err)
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
