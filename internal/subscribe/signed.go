package subscribe

import (
	"slices"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/stream"
)

// signedSender serves a caller that checks the stream for itself. That takes
// the blocks, their signers' warrants, and word of who is revoked.
type signedSender struct {
	out         *connect.ServerStream[v1.SubscribeResponse]
	credentials *identity.Credentials
	cores       func() []string // may be nil

	revocations int               // how many were sent
	introduced  []stream.SignerID // whose warrants were sent
	sentCores   []string
	wire        []byte
}

func (s *signedSender) sendRevocations() error {
	var news []byte
	if news, s.revocations = s.credentials.RevocationsSince(s.revocations); len(news) == 0 {
		return nil
	}
	return s.out.Send(&v1.SubscribeResponse{Revocations: news})
}

// newCores returns the cores' addresses for the next response, unless the caller has them.
func (s *signedSender) newCores() []string {
	if s.cores == nil {
		return nil
	}
	cores := s.cores()
	if slices.Equal(cores, s.sentCores) {
		return nil
	}
	s.sentCores = cores
	return cores
}

func (s *signedSender) sendBlock(block *stream.Signed) error {
	warrant, err := s.credentials.Warrant(block.Signer)
	if err != nil {
		return ToConnect(err)
	}
	s.wire = append(block.AppendHead(s.wire[:0]), block.Body...)
	response := &v1.SubscribeResponse{Epoch: block.EpochNumber(), SignedBlock: s.wire, Cores: s.newCores()}
	if !slices.Contains(s.introduced, block.Signer) {
		s.introduced, response.Warrant = append(s.introduced, block.Signer), warrant
	}
	return s.out.Send(response)
}
