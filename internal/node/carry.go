package node

import (
	"context"
	"errors"
	"net"
	"strings"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
)

var errNodeAsksForCore = errors.New("a node's protocols are not carried to a core; a receiver asks for a tunnel")

// CarryFunc serves a caller that has asked for a core, and has sent first. It returns why it would not, or else
// when the connection or the context has ended.
type CarryFunc func(ctx context.Context, caller net.Conn, first []byte) error

// Carry hands over the connections that ask for identity.CoreServerName, without a handshake. It comes before Serve.
func (n *Node) Carry(carry CarryFunc) { n.carry = carry }

// divert returns a connection that is for this node, or else nil once it has ended.
func (n *Node) divert(handshake *quota.Handshake) (transport.Paced, error) {
	if n.carry == nil {
		return handshake, nil
	}
	peeked, err := transport.Peek(n.ctx, handshake)
	if err != nil {
		return nil, err
	}
	if !strings.EqualFold(peeked.ServerName, identity.CoreServerName) {
		return peeked, nil
	}
	defer func() { _ = handshake.Close() }() // it may be closed already
	// A stranger would otherwise take turns from the nodes' handshakes at the core.
	if kind := kindOf(peeked.Protocols); kind == quota.KindCore || kind == quota.KindReceiver {
		return nil, errNodeAsksForCore
	}
	handshake.Done()
	return nil, n.carry(n.ctx, handshake.Finished(), peeked.First.Bytes())
}
