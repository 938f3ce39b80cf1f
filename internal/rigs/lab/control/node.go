package control

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// The protocols of a connection: from a parent, and from a client.
const (
	blocksProtocol   = "lab-control-blocks"
	commandsProtocol = "lab-control-commands"
)

const (
	// queuedBlocks is how many blocks of a lane may wait for a child, or for the
	// other lanes, before that taker is given up. At peak it is 15 s.
	queuedBlocks = 1000
	redialAfter  = 100 * time.Millisecond
)

// Role is a node's part in a Plan.
type Role struct {
	Sequences bool
	// Parents are names, and Children addresses.
	Parents  [Lanes]string
	Children [Lanes][]string
}

// Application takes the stream.
type Application interface {
	Deliver(index uint64, data []byte)
	// Delivered ends a block.
	Delivered(now time.Time)
}

// Node is a core or a receiver of a control run.
type Node struct {
	// BytesIn and BytesDelivered count whole blocks, as they travel. Reached is the last
	// index that was delivered, and Undialed the children that have yet to answer.
	BytesIn, BytesDelivered, Reached atomic.Uint64
	Undialed                         atomic.Int64

	endpoint *transport.Endpoint
	// queues has one for each child of a lane, after the application's. Only the
	// lane's one feeder touches it, and leaves nil for a taker that it has given up.
	queues  [Lanes][]chan *block
	batches chan batch
	failed  chan error
}

// Start runs a node until its process exits. The application may be nil.
func Start(ctx context.Context, endpoint *transport.Endpoint, listen string, role Role, application Application) (*Node, error) {
	listener, err := endpoint.Network.Listen(listen)
	if err != nil {
		return nil, err
	}
	n := &Node{endpoint: endpoint, batches: make(chan batch, queuedBatches), failed: make(chan error)}
	var own [Lanes]chan *block
	for lane, children := range role.Children {
		own[lane] = make(chan *block, queuedBlocks)
		n.queues[lane] = append(n.queues[lane], own[lane])
		for _, address := range children {
			queue := make(chan *block, queuedBlocks)
			n.queues[lane] = append(n.queues[lane], queue)
			n.Undialed.Add(1)
			go n.feed(ctx, address, queue)
		}
	}
	go n.deliver(own, application)
	if role.Sequences {
		go n.sequence()
	}
	go func() { n.failed <- n.accept(ctx, listener) }()
	return n, nil
}

// Wait returns when the node has failed.
func (n *Node) Wait() error { return <-n.failed }

func (n *Node) accept(ctx context.Context, listener net.Listener) error {
	for {
		plain, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			session, err := n.endpoint.Accept(ctx, plain, []string{blocksProtocol, commandsProtocol})
			switch {
			case err != nil: // The other end dials again.
			case session.Protocol == blocksProtocol:
				n.takeBlocks(newConn(session))
			default:
				n.takeCommands(newConn(session))
			}
		}()
	}
}

func newConn(s *transport.Session) *transport.Conn {
	return transport.NewConn(s, func([]byte) error { return nil })
}

// dial tries until the node at the address has started.
func dial(ctx context.Context, endpoint *transport.Endpoint, address, protocol string) (*transport.Conn, error) {
	for {
		if session, err := endpoint.Dial(ctx, address, protocol, []identity.Role{identity.Core, identity.Receiver}); err == nil {
			return newConn(session), nil
		}
		if err := wake.After(ctx, redialAfter); err != nil {
			return nil, err
		}
	}
}

// takeBlocks reads from a parent. A connection that breaks, here or in feed, is no
// failure, as all do when a run ends. Before that, the records show what is missing.
func (n *Node) takeBlocks(parent *transport.Conn) {
	for {
		b := newBlock()
		if _, err := parent.Receive(b.resize); err != nil {
			return
		}
		if err := b.check(); err != nil {
			n.failed <- fmt.Errorf("from %s: %w", parent.Peer(), err)
			return
		}
		n.BytesIn.Add(uint64(len(b.bytes)))
		n.pass(b)
	}
}

// pass hands a block to the application and to the children of its lane. It waits
// for none of them.
func (n *Node) pass(b *block) {
	queues := n.queues[b.lane()]
	b.holders.Store(int32(len(queues)))
	for i, queue := range queues {
		select {
		case queue <- b:
		default:
			queues[i] = nil
			b.release()
		}
	}
}

func (n *Node) feed(ctx context.Context, address string, queue <-chan *block) {
	child, err := dial(ctx, n.endpoint, address, blocksProtocol)
	if err != nil {
		return
	}
	n.Undialed.Add(-1)
	go func() { _, _ = child.Receive(nil) }() // It answers the renewal of TLS's keys.
	for b := range queue {
		_ = child.Write(b.bytes)
		b.release()
	}
}

func (n *Node) deliver(own [Lanes]chan *block, application Application) {
	var room []byte
	for lane := 0; ; lane = (lane + 1) % Lanes {
		b := <-own[lane]
		commands, err := b.commands(&room)
		if err != nil {
			n.failed <- fmt.Errorf("the block from index %d: %w", b.first(), err)
			return
		}
		index := b.first()
		for data := range eachCommand(commands) {
			if application != nil {
				application.Deliver(index, data)
			}
			index++
		}
		if application != nil {
			application.Delivered(time.Now())
		}
		n.BytesDelivered.Add(uint64(len(b.bytes)))
		n.Reached.Store(index - 1)
		b.release()
	}
}
