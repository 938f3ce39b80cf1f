package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
)

// Protocol is the ALPN name of a framed protocol, with its version.
type Protocol string

// The framed protocols. Those of agreement carry messages only from the core that dialed. Each frame of Fleet and
// Submit is one Protobuf message.
const (
	Control Protocol = "tidewater-control/5" // agreement's small messages
	Payload Protocol = "tidewater-payload/5" // agreement's bulk
	Gossip  Protocol = "tidewater-gossip/5"
	Fleet   Protocol = "tidewater-fleet/5"  // receivers' reports
	Submit  Protocol = "tidewater-submit/1" // the Go client's
	Tunnel  Protocol = "tidewater-tunnel/1" // a caller's bytes, on their way to a core
)

// callers returns who may dial.
func (p Protocol) callers() []identity.Role {
	if p == Submit {
		return []identity.Role{identity.Client, identity.Operator}
	}
	if p == Tunnel {
		return identity.Roles()
	}
	return p.servers()
}

// servers returns who may answer.
func (p Protocol) servers() []identity.Role {
	if p == Gossip || p == Fleet {
		return []identity.Role{identity.Core, identity.Receiver}
	}
	if p == Tunnel {
		return []identity.Role{identity.Receiver}
	}
	return []identity.Role{identity.Core}
}

// refusalGrace is how long a refused peer has to read the reason.
const refusalGrace = time.Second

// acceptsAtOnce is how many connections a node takes before it lets other work run. To read their first
// messages takes about a millisecond.
const acceptsAtOnce = 16

// Handle serves a protocol to the roles that may speak it. Each connection's
// handler has its own goroutine, and the connection is closed when it returns.
func (n *Node) Handle(p Protocol, handler func(*transport.Conn)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handlers[p] = handler
}

// Dial connects to a node whose role may speak the protocol. The context covers
// the dial alone. If that node refuses this one, Receive says why.
func (n *Node) Dial(ctx context.Context, addr string, p Protocol) (*transport.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	s, err := n.endpoint.Dial(ctx, addr, string(p), p.servers())
	if err != nil {
		if p != Tunnel { // A receiver of v0.5.0 has none, which is no fault.
			n.dialEnded(addr, err)
		}
		return nil, err
	}
	n.renewals.KeepOwn()
	conn := n.frame(s)
	if err := n.enroll(s, conn); err != nil {
		conn.Close()
		return nil, err
	}
	go func() {
		<-conn.Done()
		n.sessions.Remove(s.TLS)
		if err := conn.Err(); !errors.Is(err, identity.ErrUntrusted) { // or else this node cut off a revoked one
			n.dialEnded(addr, err)
		}
	}()
	return conn, nil
}

// frame starts framing on a session, and takes the notices that come on it.
func (n *Node) frame(s *transport.Session) *transport.Conn {
	return revocation.NewConn(s, n.Credentials(), func(notice []byte) error {
		n.renewals.Learn(s.Peer, notice)
		return n.revocations.Hear(notice)
	})
}

// dialEnded logs a cause that only an operator can cure, once a minute at most.
func (n *Node) dialEnded(addr string, cause error) {
	aboutCredentials := transport.Distrusted(cause) || n.Credentials().Self().Expired()
	switch {
	case errors.Is(cause, transport.ErrOtherVersion) && due(&n.distrustLogged, time.Minute):
		n.log.Error("cannot join a node", "address", addr, "cause", cause)
	case aboutCredentials && due(&n.distrustLogged, time.Minute):
		n.log.Error("cannot join a node: check its address and this node's credentials", "address", addr, "cause", cause)
	}
}

// Dial is Node.Dial for a holder that runs no node. A nil network is TCP.
func Dial(ctx context.Context, credentials *identity.Credentials, network transport.Network, addr string, p Protocol) (*transport.Conn, error) {
	conn, _, err := DialLearning(ctx, credentials, network, addr, p)
	return conn, err
}

// DialLearning is Dial, with the function that revocation.NewLearningConn returns.
func DialLearning(
	ctx context.Context, credentials *identity.Credentials, network transport.Network, addr string, p Protocol,
) (_ *transport.Conn, learning func() bool, _ error) {
	endpoint := transport.NewEndpoint(credentials, network)
	endpoint.RenewIfDue(ctx, addr)
	s, err := endpoint.Dial(ctx, addr, string(p), p.servers())
	if err != nil {
		return nil, nil, err
	}
	endpoint.TendCertificates(s, addr)
	conn, learning := revocation.NewLearningConn(s, credentials, func(pem []byte) error {
		_, badRevocation := credentials.AddRevocations(pem)
		_, badHistory := credentials.AddHistory(pem)
		return errors.Join(badRevocation, badHistory, credentials.CheckRevoked(s.Peer))
	})
	revocation.TellHistory(conn, credentials)
	return conn, learning, nil
}

// enroll admits a session, with its Conn if it is framed. It checks revocations
// and offers them after the session is on record, so that none can slip between.
func (n *Node) enroll(s *transport.Session, conn *transport.Conn) error {
	if err := n.sessions.Add(s, conn); err != nil {
		return err
	}
	if err := n.Credentials().CheckRevoked(s.Peer); err != nil {
		n.sessions.Remove(s.TLS)
		return err
	}
	if conn != nil {
		n.revocations.Greet(conn)
		n.renewals.Greet(conn)
	}
	if conn == nil || !s.Peer.Role.IsNode() {
		n.renewals.NoteShown(s.Peer)
	}
	return nil
}

func (n *Node) acceptLoop() {
	for accepted := 1; ; accepted++ {
		plain, err := n.listener.Accept()
		if n.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			if err == nil {
				_ = plain.Close()
			}
			return
		}
		if err != nil { // out of file descriptors, most likely
			n.refused("", err)
			time.Sleep(50 * time.Millisecond)
			continue
		}
		handshake := n.sessions.Greet(plain, kindOf)
		n.tasks.Go(func() { n.admit(handshake) })
		if accepted%acceptsAtOnce == 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

func (n *Node) admit(handshake *quota.Handshake) {
	own, err := n.divert(handshake)
	if own != nil {
		var s *transport.Session
		if s, err = n.endpoint.AcceptPaced(n.ctx, own, n.protocols()); err == nil {
			n.route(s, handshake.Done)
		}
	}
	if err != nil && !hungUp(err) {
		n.refused(handshake.RemoteAddr().String(), err)
	}
}

// kindOf sorts a caller by the protocols that it offers.
func kindOf(protocols []string) quota.Kind {
	offers := func(p Protocol) bool { return slices.Contains(protocols, string(p)) }
	switch {
	case offers(Control) || offers(Payload):
		return quota.KindCore
	case offers(Gossip) || offers(Fleet):
		return quota.KindReceiver
	case offers(Submit):
		return quota.KindGoClient
	case offers(identity.OperatorHint):
		return quota.KindOperator
	default:
		return quota.KindOther
	}
}

// hungUp tells an abandoned dial or a port check, which is no news, from a refusal.
func hungUp(err error) bool {
	return slices.ContainsFunc([]error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE, context.Canceled},
		func(target error) bool { return errors.Is(err, target) })
}

func (n *Node) protocols() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	names := []string{"h2", "http/1.1", identity.RenewalProtocol}
	for p := range n.handlers {
		names = append(names, string(p))
	}
	if n.Credentials().Self().Role != identity.Core {
		// A client that takes this node for a core then gets to see its certificate, and says so.
		names = append(names, string(Submit))
	}
	return names
}

// route serves a session. It calls greeted once that counts among the admitted, or is closed.
func (n *Node) route(s *transport.Session, greeted func()) {
	if s.Protocol == identity.RenewalProtocol { // Its caller may have expired, so it is never admitted.
		defer greeted()
		n.renewals.Serve(n.ctx, s)
		return
	}
	p := Protocol(s.Protocol)
	n.mu.Lock()
	handler := n.handlers[p]
	n.mu.Unlock()
	if handler == nil {
		refusal := n.enroll(s, nil)
		if refusal == nil {
			greeted()
		} else {
			time.AfterFunc(refusalGrace, func() { s.Close(); greeted() })
		}
		n.api.Take(s, refusal)
		return
	}

	conn := n.frame(s)
	defer conn.Close()
	err := fmt.Errorf("%s may not speak %s", s.Peer, p)
	if slices.Contains(p.callers(), s.Peer.Role) {
		err = n.enroll(s, conn)
	}
	if err != nil {
		n.refused(conn.RemoteAddr().String(), err)
		n.revocations.Dismiss(conn)
		ctx, cancel := context.WithTimeout(n.ctx, refusalGrace)
		defer cancel()
		defer greeted()
		conn.Refuse(ctx, err, errors.Is(err, quota.ErrFull) || errors.Is(err, net.ErrClosed))
		return
	}
	greeted()
	defer n.sessions.Remove(s.TLS)
	handler(conn)
	if err := conn.Err(); errors.Is(err, transport.ErrMalformedFrame) {
		n.refused(conn.RemoteAddr().String(), err)
	}
}
