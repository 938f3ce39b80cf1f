// Package node is the shell that cores and receivers share: one TLS port, split
// by ALPN between the framed protocols and the HTTP API, with the checks of
// roles and limits, the spreading of revocations, and all that an operator reads.
//
// A server calls New, registers what it serves with Handle, Mount and Describe,
// and then calls Serve.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/transport"
)

// Config is what any node needs.
type Config struct {
	// Credentials give the node its name and role.
	Credentials *identity.Credentials
	// Listen is a host:port. Empty is any free port on all interfaces.
	Listen string
	// Advertise is the host:port at which others reach the node. It defaults to
	// the listening address. In place of "all interfaces" that has the machine's
	// address on its way to Seeds.
	Advertise string
	Seeds     []string
	// DataDir keeps revocations across restarts. Without one, a restarted node
	// learns them again from the first node that it meets.
	DataDir string
	// Network defaults to TCP.
	Network transport.Network
	// Logger defaults to none.
	Logger *slog.Logger
}

// Node is safe for concurrent use.
type Node struct {
	endpoint *transport.Endpoint
	listener net.Listener
	address  string
	dataDir  string
	log      *slog.Logger
	started  time.Time
	mux      *http.ServeMux
	api      apiServers
	sessions *registry
	refusals atomic.Uint64
	// refusalLogged is when a refusal was last logged, in Unix seconds.
	refusalLogged atomic.Int64
	// distrustLogged is the same for a dial that failed over credentials.
	distrustLogged atomic.Int64

	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	onRevocation atomic.Pointer[func()]
	saving       sync.Mutex // orders writes of the revocations file

	mu         sync.Mutex // guards the fields below
	handlers   map[Protocol]func(*transport.Conn)
	mounted    []string // the names of gRPC services
	describers []func(*v1.NodeStatus)
	trim       TrimFunc
	decisions  []*v1.Decision
	saveErr    error // of the last write of the revocations file
}

// New binds the node's port. Connections wait there until Serve.
func New(cfg Config) (*Node, error) {
	if cfg.Credentials == nil {
		return nil, errors.New("a node needs credentials")
	}
	self := cfg.Credentials.Self()
	if !self.Role.IsNode() {
		return nil, fmt.Errorf("the credentials are those of %s; a node needs a core's or a receiver's", self)
	}
	files, err := fileLimit()
	if err != nil {
		return nil, fmt.Errorf("read the limit on open files: %w", err)
	}
	n := &Node{
		endpoint: transport.NewEndpoint(cfg.Credentials, cfg.Network),
		dataDir:  cfg.DataDir,
		log:      cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)).With("node", self.Name),
		started:  time.Now(),
		mux:      http.NewServeMux(),
		sessions: newRegistry(limitsWithin(files)),
		handlers: map[Protocol]func(*transport.Conn){},
	}
	if err := n.loadRevocations(); err != nil {
		return nil, err
	}
	if n.listener, err = n.endpoint.Network.Listen(cmp.Or(cfg.Listen, ":0")); err != nil {
		return nil, err
	}
	if n.address, err = advertised(cmp.Or(cfg.Advertise, n.listener.Addr().String()), cfg.Seeds, sourceToward); err != nil {
		return nil, errors.Join(err, n.listener.Close())
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.api = newAPIServers(n)
	n.mountOperations()
	return n, nil
}

// Serve starts to accept connections, and returns at once.
func (n *Node) Serve() {
	for _, a := range n.api {
		n.tasks.Go(a.serve)
	}
	n.tasks.Go(n.acceptLoop)
}

// Close drops the port and every connection, and waits for the protocols' handlers.
func (n *Node) Close() {
	n.cancel()
	_ = n.listener.Close() // fails only if closed already
	n.sessions.close()
	for _, a := range n.api {
		a.close()
	}
	n.tasks.Wait()
}

// Credentials returns the node's credentials.
func (n *Node) Credentials() *identity.Credentials { return n.endpoint.Credentials }

// Network returns what the node dials and listens on.
func (n *Node) Network() transport.Network { return n.endpoint.Network }

// Name returns the node's certified name.
func (n *Node) Name() string { return n.Credentials().Self().Name }

// Address returns the host:port at which others reach the node.
func (n *Node) Address() string { return n.address }

// Logger returns a logger that names the node.
func (n *Node) Logger() *slog.Logger { return n.log }

// refused counts a refusal, and logs one every few seconds at most, so that a
// stranger cannot fill the log.
func (n *Node) refused(from string, cause error) {
	if total := n.refusals.Add(1); due(&n.refusalLogged, 5*time.Second) {
		n.log.Warn("refused a peer", "from", from, "cause", cause, "refusals", total)
	}
}

// due reports whether a period has passed since last, in Unix seconds, and if so moves that on.
func due(last *atomic.Int64, period time.Duration) bool {
	now, was := time.Now().Unix(), last.Load()
	return now-was >= int64(period.Seconds()) && last.CompareAndSwap(was, now)
}
