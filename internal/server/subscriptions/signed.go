package subscriptions

import (
	"slices"
	"sync"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/loan"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// signedSender serves a caller that checks the stream for itself. That takes
// the blocks, their signers' warrants, and word of who is revoked.
type signedSender struct {
	out               *connect.ServerStream[v1.SubscribeResponse]
	credentials       *identity.Credentials
	cores, references addresses

	revocations int               // how many were sent
	introduced  []stream.SignerID // whose warrants were sent
}

// sendRevocations sends those that the caller lacks. s may be nil, as for withAddresses.
func (s *signedSender) sendRevocations() error {
	if s == nil {
		return nil
	}
	var news []byte
	if news, s.revocations = s.credentials.RevocationsSince(s.revocations); len(news) == 0 {
		return nil
	}
	return s.out.Send(&v1.SubscribeResponse{Revocations: news})
}

// withAddresses adds to a response those that the caller lacks.
func (s *signedSender) withAddresses(res *v1.SubscribeResponse) *v1.SubscribeResponse {
	if s != nil {
		res.Cores, res.References = s.cores.news(), s.references.news()
	}
	return res
}

// addresses is a list that is sent whenever it has changed.
type addresses struct {
	get  func() []string // may be nil
	sent []string
}

func (a *addresses) news() []string {
	if a.get == nil {
		return nil
	}
	now := a.get()
	if slices.Equal(now, a.sent) {
		return nil
	}
	a.sent = now
	return now
}

// newWarrant returns a signer's for the next response, unless the caller has it.
func (s *signedSender) newWarrant(signer stream.SignerID) ([]byte, error) {
	warrant, err := s.credentials.Warrant(signer)
	if err != nil {
		return nil, subscribe.ToConnect(err)
	}
	if slices.Contains(s.introduced, signer) {
		return nil, nil
	}
	s.introduced = append(s.introduced, signer)
	return warrant, nil
}

// wires is shared, so that a subscriber holds no copy of a block between sends.
var wires = sync.Pool{New: func() any { return new([]byte) }}

func (s *signedSender) sendBlock(block *stream.Signed) error {
	warrant, err := s.newWarrant(block.Signer)
	if err != nil {
		return err
	}
	wire := wires.Get().(*[]byte)
	defer wires.Put(wire)
	*wire = append(block.AppendHead((*wire)[:0]), block.Body...)
	defer loan.End(*wire)
	return s.out.Send(s.withAddresses(&v1.SubscribeResponse{Epoch: block.EpochNumber(), SignedBlock: *wire, Warrant: warrant}))
}

func (s *signedSender) sendHead(block *stream.Signed) error {
	warrant, err := s.newWarrant(block.Signer)
	if err != nil {
		return err
	}
	return s.out.Send(&v1.SubscribeResponse{Head: block.AppendOutline(nil), Warrant: warrant})
}
