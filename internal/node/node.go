// Package node is the port that a core or a receiver listens on. It admits TLS
// sessions, and splits them by ALPN between the framed protocols and the HTTP API.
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
	"tidewater.example/tidewater/internal/base/logqueue"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/renewal"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node/operations"
)

// MaxZoneBytes bounds the name of a zone.
const MaxZoneBytes = identity.MaxZoneBytes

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
	// Zone names the place where the node is. It defaults to the one in its credentials.
	Zone string
	// DataDir keeps revocations and renewals across restarts. Without one, a restarted node
	// learns them again from the first node that it meets.
	DataDir string
	// Network defaults to TCP.
	Network transport.Network
	// Logger defaults to none. The node never waits for it, and drops what it does not take.
	Logger *slog.Logger
}

// Node is safe for concurrent use.
type Node struct {
	endpoint    *transport.Endpoint
	listener    net.Listener
	address     string
	zone        string
	log         *slog.Logger
	logQueue    logqueue.Handler
	started     time.Time
	api         *rpc.Server
	sessions    *quota.Connections
	revocations *revocation.Keeper
	renewals    *renewal.Keeper
	operations  *operations.Service
	wanted      Wanted
	carry       CarryFunc // nil at a core
	refusals    atomic.Uint64
	// refusalLogged is when a refusal was last logged, in Unix seconds.
	refusalLogged atomic.Int64
	// distrustLogged is the same for a dial that failed over credentials or versions.
	distrustLogged atomic.Int64

	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu         sync.Mutex // guards the fields below
	handlers   map[Protocol]func(*transport.Conn)
	describers []func(*v1.NodeStatus)
	decisions  []*v1.Decision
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
	if err := identity.CheckZone(cfg.Zone); err != nil {
		return nil, err
	}
	limits, err := quota.ProcessLimits()
	if err != nil {
		return nil, err
	}
	logQueue := logqueue.New(cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)).Handler())
	n := &Node{
		endpoint: transport.NewEndpoint(cfg.Credentials, cfg.Network),
		log:      slog.New(logQueue).With("node", self.Name),
		logQueue: logQueue,
		zone:     cmp.Or(cfg.Zone, self.Zone),
		started:  time.Now(),
		sessions: quota.NewConnections(limits, self.Role),
		handlers: map[Protocol]func(*transport.Conn){},
	}
	n.revocations = revocation.Open(cfg.Credentials, n.sessions, cfg.DataDir, n.log)
	n.renewals = renewal.Open(n.endpoint, n.sessions, cfg.DataDir, n.log)
	if n.listener, err = n.endpoint.Network.Listen(cmp.Or(cfg.Listen, ":0")); err != nil {
		return nil, err
	}
	if n.address, err = advertised(cmp.Or(cfg.Advertise, n.listener.Addr().String()), cfg.Seeds, sourceToward); err != nil {
		return nil, errors.Join(err, n.listener.Close())
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.api = rpc.NewServer(n.listener.Addr(), n.sessions, n.log, n.refused)
	n.operations = operations.Mount(n.api, n.Status, n.revocations, n.log)
	return n, nil
}

// Zone returns the name that the operator gave the node's zone, or "".
func (n *Node) Zone() string { return n.zone }

// Serve starts to accept connections, and returns at once.
func (n *Node) Serve() {
	n.tasks.Go(n.api.Serve)
	n.tasks.Go(n.acceptLoop)
	n.tasks.Go(func() { n.revocations.Run(n.ctx) })
	n.tasks.Go(func() { n.renewals.Run(n.ctx) })
}

// Close drops the port and every connection, and waits for the protocols' handlers.
func (n *Node) Close() {
	n.cancel()
	_ = n.listener.Close() // fails only if closed already
	n.sessions.Close()
	n.api.Close()
	n.tasks.Wait()
	n.FlushLog()
}

// FlushLog waits for the lines that have been logged, unless the log has stalled.
func (n *Node) FlushLog() { n.logQueue.Flush() }

// Mount serves a part of the API, as rpc.Server.Mount does.
func (n *Node) Mount(pattern string, handler http.Handler, access rpc.Access) {
	n.api.Mount(pattern, handler, access)
}

// HandleTrim serves operators' calls to trim the node's log.
func (n *Node) HandleTrim(trim operations.TrimFunc) { n.operations.HandleTrim(trim) }

// HandleFinalize serves operators' calls to put a format in force.
func (n *Node) HandleFinalize(finalize operations.FinalizeFunc) {
	n.operations.HandleFinalize(finalize)
}

// LearnRevocations puts revocations in force, passes them on and saves them.
func (n *Node) LearnRevocations(pem []byte) error { return n.revocations.Learn(pem) }

// OnRevocation has react called whenever new revocations have come into force.
func (n *Node) OnRevocation(react func()) { n.revocations.OnNews(react) }

// LearnHistory takes a history in PEM if it is the highest so far, and passes it on.
func (n *Node) LearnHistory(pem []byte) error { return n.revocations.Learn(pem) }

// OnHistory has react called whenever the credentials have taken another history.
func (n *Node) OnHistory(react func()) { n.revocations.OnHistory(react) }

// Renewals returns what keeps the node's renewed certificates, and knows whose are ending.
func (n *Node) Renewals() *renewal.Keeper { return n.renewals }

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
