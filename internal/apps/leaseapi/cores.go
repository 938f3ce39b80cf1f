package leaseapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

// SetCores replaces the addresses from which the Server finds the cores when it next starts anew.
func (s *Server) SetCores(addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cores = addresses
}

func (s *Server) knownCores() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.cores, s.found))))
}

// findCores returns the addresses to submit at. A receiver may be given a single core, and a client learns of the
// others only once an operator has changed them. So it asks a core, and waits until one has answered.
func (s *Server) findCores(ctx context.Context, credentials *identity.Credentials) ([]string, error) {
	for {
		found, err := s.askForCores(ctx, credentials, s.knownCores())
		if subscribe.AboutCredentials(err) {
			return nil, fmt.Errorf("%w: %w", tidewater.ErrDenied, err)
		}
		if err == nil {
			s.mu.Lock()
			s.found = found
			s.mu.Unlock()
			s.begin(nil, errStarting)
			return s.knownCores(), nil
		}
		s.begin(nil, fmt.Errorf("no core answers: %w", err))
		if err := wake.After(ctx, stream.DeliveryDeadline/8); err != nil {
			return nil, err
		}
	}
}

// askForCores returns the cores' addresses as the first to answer has them.
func (s *Server) askForCores(ctx context.Context, credentials *identity.Credentials, known []string) (found []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*stream.DeliveryDeadline)
	defer cancel()
	client := transport.HTTPClientUntil(ctx, credentials, s.config.Network, identity.Core)
	type answer struct {
		response *connect.Response[v1.StatusResponse]
		err      error
	}
	results := make(chan answer, len(known))
	for _, address := range known {
		go func() {
			core := tidewaterv1connect.NewStatusServiceClient(client, "https://"+address, connect.WithReadMaxBytes(transport.MaxFrameBytes))
			response, err := core.Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
			results <- answer{response, err}
		}()
	}
	for range known {
		a := <-results
		if err = a.err; err != nil {
			continue
		}
		for _, core := range a.response.Msg.GetStatus().GetAgreement().GetCores() {
			if transport.CheckAddresses([]string{core.GetAddress()}) == nil {
				found = append(found, core.GetAddress())
			}
		}
		break
	}
	return found, err
}

// watchCores notes, until ctx ends, whether any core can be reached. A receiver that cannot reach one is
// still fed by its neighbors, so its table is current, but none of its requests would be committed.
func (s *Server) watchCores(ctx context.Context, credentials *identity.Credentials) {
	defer s.cutOff.Store(false)
	client := transport.HTTPClientUntil(ctx, credentials, s.config.Network, identity.Core)
	for place, failures := 0, 0; ; {
		cores, pause := s.knownCores(), stream.DeliveryDeadline
		if answers(ctx, client, cores[place%len(cores)]) {
			failures = 0
		} else {
			place, failures, pause = place+1, failures+1, stream.DeliveryDeadline/8
		}
		s.cutOff.Store(failures >= len(cores))
		if wake.After(ctx, pause) != nil {
			return
		}
	}
}

func answers(ctx context.Context, client *http.Client, core string) bool {
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+core+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close() // it is empty
	return response.StatusCode == http.StatusOK
}
