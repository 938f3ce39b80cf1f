package core_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/stream"
)

const (
	laterKind   = 99
	laterFields = "\x07\x05later"
)

// laterVersion makes every node seem of a later version to the others. It opens their TLS, adds
// to each frame all that docs/formats.md allows, and sends frames of unknown kinds before it.
type laterVersion struct {
	transport.Network
	t *testing.T

	mu      sync.Mutex
	nodes   map[string]*identity.Credentials // by name and by address
	signers map[stream.SignerID]*stream.Signer
}

func (l *laterVersion) add(address string, c *identity.Credentials) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.nodes[address], l.nodes[c.Self().Name] = c, c; c.StreamSigner() != nil {
		l.signers[c.StreamSigner().ID] = c.StreamSigner()
	}
}

func (l *laterVersion) credentials(key string) *identity.Credentials {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.nodes[key]
}

func (l *laterVersion) signer(id stream.SignerID) *stream.Signer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.signers[id]
}

func (l *laterVersion) Dial(ctx context.Context, address string) (net.Conn, error) {
	callee := l.credentials(address)
	if callee == nil {
		return nil, errors.New("not yet")
	}
	listener, err := l.Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer func() { _ = listener.Close() }()
	near, err := l.Network.Dial(ctx, listener.Addr().String())
	if err != nil {
		return nil, err
	}
	far, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	go func() {
		defer func() { _ = far.Close() }()
		protocols := []string{string(node.Control), string(node.Payload), string(node.Gossip), string(node.Fleet)}
		from, err := transport.NewEndpoint(callee, nil).Accept(l.t.Context(), far, protocols)
		if err != nil || l.credentials(from.Peer.Name) == nil {
			return
		}
		to, err := transport.NewEndpoint(l.credentials(from.Peer.Name), l.Network).Dial(l.t.Context(), address, from.Protocol, identity.Roles())
		if err != nil {
			return
		}
		go l.pass(to, from)
		l.pass(from, to)
	}()
	return near, nil
}

func (l *laterVersion) pass(from, to *transport.Session) {
	defer to.Close()
	frame := func(b []byte, kind byte, body []byte) []byte {
		return append(binary.LittleEndian.AppendUint32(b, uint32(kind)<<24|uint32(len(body))), body...)
	}
	send := func(kind byte, bodies ...[]byte) error {
		out := frame(nil, laterKind, []byte(laterFields))
		for _, body := range bodies {
			out = frame(out, kind, body)
		}
		_, err := to.TLS.Write(out)
		return err
	}
	in := transport.NewConn(from, func(notice []byte) error { return send(1, notice) })
	defer in.Close()
	for {
		body, err := in.Receive(nil)
		if err == nil {
			err = send(0, l.extend(node.Protocol(from.Protocol), body)...)
		}
		if err != nil {
			return
		}
	}
}

// withFields adds to the run of fields that starts at an offset.
func withFields(body []byte, at int) []byte {
	r := codec.NewReader(body[at:])
	return append(codec.AppendBytes(slices.Clone(body[:at]), string(r.Bytes())+laterFields), r.Rest()...)
}

func (l *laterVersion) extend(protocol node.Protocol, body []byte) [][]byte {
	unknown := append(codec.AppendBytes([]byte{laterKind}, laterFields), "payload"...)
	switch protocol {
	case node.Fleet:
		return [][]byte{protowire.AppendString(protowire.AppendTag(body, laterKind, protowire.BytesType), laterFields)}
	case node.Gossip:
		return [][]byte{unknown, append([]byte{0}, unknown...), l.extendGossip(body)}
	default:
		return [][]byte{unknown, withFields(body, 1)}
	}
}

// extendGossip signs again what has no additions yet. The rest has come by way of a receiver,
// and must be good as it is.
func (l *laterVersion) extendGossip(body []byte) []byte {
	r := codec.NewReader(body[1:])
	switch body[0] {
	case 0:
		return withFields(body, 2)
	case 1:
		envelope, piece := r.Bytes(), stream.ReadPiece(r)
		if piece.Additions == "" {
			piece.Additions = laterFields
			head, hash := piece.Signed.AppendHead(nil), stream.HashBody(piece.Body)
			statement := slices.Concat([]byte("tidewater block 2\x00"), head[:len(head)-4-ed25519.SignatureSize], hash[:])
			piece.Signature = stream.Signature(ed25519.Sign(l.signer(piece.Signer).Key, statement))
		}
		return withFields(append(piece.AppendHead(codec.AppendBytes([]byte{1}, envelope)), piece.Body...), 1)
	case 2:
		if tick := stream.ReadTick(r); tick.Additions == "" {
			tick.Additions = laterFields
			return stream.SignTick(l.signer(tick.Signer), tick).Append([]byte{2})
		}
	}
	return body
}

func TestNodesSkipTheFieldsAndKindsOfALaterVersion(t *testing.T) {
	virtual.Test(t, testNodesSkipTheFieldsAndKindsOfALaterVersion)
}

func testNodesSkipTheFieldsAndKindsOfALaterVersion(t *testing.T) {
	later := &laterVersion{Network: virtual.Network(t), t: t, nodes: map[string]*identity.Credentials{}, signers: map[stream.SignerID]*stream.Signer{}}
	c := newCluster(t, 3)
	for i, address := range c.addresses { // a rolling upgrade
		config := c.config(i)
		config.Node.Network = later
		c.must(c.cores[i].Close()) // first, since it signs with another key
		later.add(address, config.Node.Credentials)
		var err error
		c.cores[i], err = core.Start(c.ctx, config)
		c.must(err)
	}
	c.submit(c.dial(), 100, 100)

	var receivers []*tidewater.Receiver
	for _, name := range []string{"a", "b", "c"} {
		config := tidewater.ReceiverConfig{Credentials: c.authority.File(identity.Receiver, name), Seeds: c.addresses, Listen: "127.0.0.1:0"}
		r, err := tidewater.StartReceiver(c.ctx, config, func(config *receiver.Config) { config.Node.Network = later })
		c.must(err)
		t.Cleanup(func() { c.must(r.Close()) })
		credentials, err := identity.Load(config.Credentials)
		c.must(err)
		later.add(r.Addr(), credentials)
		receivers = append(receivers, r)
	}
	c.submit(c.dial(), 100, 100)

	// A Subscriber checks the signatures of what the receiver has passed on.
	for _, r := range receivers {
		c.checkNode(r.Addr(), 1)
	}
	c.await(0, "all receivers report", func(*v1.NodeStatus) bool {
		var reporting uint32
		for _, running := range c.cores {
			reporting += running.Status().GetFleet().GetReporting()
		}
		return int(reporting) == len(receivers) && !slices.ContainsFunc(receivers, func(r *tidewater.Receiver) bool { return r.Status().GetWaitingFor() != "" })
	})
	for _, r := range receivers {
		if refusals := r.Status().GetCounters().GetRefusals(); refusals > 0 {
			t.Errorf("%s has refused its neighbors %d times", r.Addr(), refusals)
		}
	}
}

type metaChangeOfALaterKind struct{ metadata.Trim }

func (metaChangeOfALaterKind) Kind() string { return "shred" }

type metaChangeWithALaterField struct {
	metadata.Trim
	Spare uint64 `json:"spare"`
}

func TestACoreStopsAtADecidedMetaChangeThatItDoesNotKnow(t *testing.T) {
	virtual.Test(t, testACoreStopsAtADecidedMetaChangeThatItDoesNotKnow)
}

func testACoreStopsAtADecidedMetaChangeThatItDoesNotKnow(t *testing.T) {
	for name, metaChange := range map[string]metadata.Change{`"shred"`: metaChangeOfALaterKind{}, `"spare"`: metaChangeWithALaterField{}} {
		c := newCluster(t, 1)
		c.submit(c.dial(), 3, 10)
		if err := c.cores[0].Decide(c.ctx, metaChange); !errors.Is(err, metadata.ErrLaterVersion) {
			t.Fatalf("%s was judged: %v", name, err)
		}
		stopped := c.cores[0].Wait()
		// Nothing that it has stored lets it pass the metadata change at its next start.
		restarted, err := core.Start(c.ctx, c.config(0))
		if err == nil {
			defer context.AfterFunc(c.ctx, func() { _ = restarted.Close() })()
			err = restarted.Wait()
		}
		for _, err := range []error{stopped, err} {
			if !errors.Is(err, metadata.ErrLaterVersion) || !strings.Contains(err.Error(), name) {
				t.Errorf("the core ended with %v", err)
			}
		}
	}
}
