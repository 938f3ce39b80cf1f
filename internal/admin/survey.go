package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
)

const (
	// surveyTimeout leaves time to start and to print within the promised 2 s.
	surveyTimeout = 1500 * time.Millisecond
	// fleetTimeout does the same within 5 s, and maxFleetBytes bounds a core's part of the fleet.
	fleetTimeout  = 4 * time.Second
	maxFleetBytes = 256 << 20
)

// Target is a node to ask for its status.
type Target struct {
	// Name is empty if only the node can tell.
	Name    string
	Role    identity.Role
	Address string
}

// deniedError is a node's refusal of the caller's credentials.
type deniedError struct{ error }

// answer is a target's status, or why there is none.
type answer struct {
	Target
	peer   identity.Peer
	status *v1.NodeStatus
	err    error
	// view is a core's part of the fleet, if that was asked for, and viewErr why there is none.
	view    *v1.FleetResponse
	viewErr error
}

// Survey asks the targets for their status, and the cores that they name if some
// are missing, all within 2 s. With fleet it also asks the cores what the
// receivers have reported to them, within 5 s.
func (c Client) Survey(ctx context.Context, targets []Target, fleet bool) Report {
	return newReport(c.Credentials, c.askAround(ctx, targets, fleet), time.Now())
}

func (c Client) askAround(ctx context.Context, targets []Target, fleet bool) []answer {
	timeout := surveyTimeout
	if fleet {
		timeout = fleetTimeout
	}
	ctx, cancel := context.WithTimeout(transport.InHaste(ctx), timeout)
	defer cancel()
	s := &survey{client: c, fleet: fleet, asked: map[string]bool{}}
	cores := map[string]bool{}
	for _, t := range targets {
		if t.Role == identity.Core {
			cores[t.Address] = true
		}
	}
	s.findCores = c.findsCores || len(cores) < c.Credentials.Cores()
	s.ask(ctx, targets)
	s.calls.Wait()
	return s.believed(targets)
}

// believed returns the answers without the word of revoked machines, which may have come before word of that.
func (s *survey) believed(targets []Target) []answer {
	named := map[string]bool{}
	for _, t := range targets {
		named[t.Address] = true
	}
	for i, a := range s.answers {
		if revoked := s.client.Credentials.CheckRevoked(a.peer); revoked != nil {
			s.answers[i] = answer{Target: a.Target, err: revoked}
		}
		for _, core := range s.answers[i].status.GetAgreement().GetCores() {
			named[core.GetAddress()] = true
		}
	}
	return slices.DeleteFunc(s.answers, func(a answer) bool { return !named[a.Address] })
}

type survey struct {
	client           Client
	fleet, findCores bool
	calls            sync.WaitGroup

	mu      sync.Mutex      // guards the fields below
	asked   map[string]bool // by address
	answers []answer        // in the order asked
}

func (s *survey) ask(ctx context.Context, targets []Target) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range targets {
		if t.Address == "" || s.asked[t.Address] {
			continue
		}
		s.asked[t.Address] = true
		slot := len(s.answers)
		s.answers = append(s.answers, answer{})
		s.calls.Go(func() {
			a := s.visit(ctx, t)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.answers[slot] = a
		})
	}
}

func (s *survey) visit(ctx context.Context, t Target) answer {
	client := s.client.httpClient(t.Role)
	defer client.CloseIdleConnections()
	a := answer{Target: t}
	if s.client.AsksForRevocations {
		s.calls.Go(func() {
			asker := revocation.Asker{HTTP: client, Credentials: s.client.Credentials}
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			asker.Ask(ctx, "https://"+t.Address)
			client.CloseIdleConnections()
		})
	}
	if a.status, a.peer, a.err = s.client.status(ctx, client, t); a.err != nil || t.Role != identity.Core {
		return a
	}
	if s.findCores || a.status.GetAgreement().GetListed() {
		for _, core := range a.status.GetAgreement().GetCores() {
			s.ask(ctx, []Target{{core.GetName(), identity.Core, core.GetAddress()}})
		}
	}
	if s.fleet {
		r, err := tidewaterv1connect.NewFleetServiceClient(client, "https://"+t.Address, connect.WithReadMaxBytes(maxFleetBytes)).
			Fleet(ctx, connect.NewRequest(&v1.FleetRequest{}))
		if a.viewErr = cause(err); err == nil {
			a.view = r.Msg
		}
	}
	return a
}

// status believes a node's name and role only as far as its certificate goes.
func (c Client) status(ctx context.Context, client *http.Client, t Target) (_ *v1.NodeStatus, peer identity.Peer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var shown *x509.Certificate
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		shown = got.Conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
	}})
	r, err := tidewaterv1connect.NewStatusServiceClient(client, "https://"+t.Address, connect.WithReadMaxBytes(maxAnswerBytes)).
		Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil, identity.Peer{}, deniedError{cause(err)}
	}
	if shown != nil { // also after a failure, since word of a revocation cuts the call
		peer, _ = c.Credentials.PeerOf(shown) // the handshake has checked it
	}
	if err != nil {
		return nil, peer, cause(err)
	}
	status := r.Msg.GetStatus()
	if status.GetName() != peer.Name {
		return nil, peer, fmt.Errorf("its status is false: it has the credentials of %s, and gives the name %.70q", peer.Name, status.GetName())
	}
	if t.Role != identity.Core {
		status.Agreement = nil
	}
	return status, peer, nil
}
