package transport

// How a holder comes by the renewal of its certificate. Every dial passes here, so no program has to arrange it,
// and none needs a file that it can write.

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxRenewalsBytes holds the certificates of 100,000 holders, in any encoding.
	MaxRenewalsBytes = 128 << 20
	// RenewalCallTimeout lets those of a large fleet cross a thin link.
	RenewalCallTimeout = 2 * time.Minute
)

// RenewalCall is what the caller says under identity.RenewalProtocol, in JSON. It sets one field.
type RenewalCall struct {
	// Find asks for the renewal of one holder's credentials.
	Find *RenewalQuery `json:"find,omitempty"`
	// Keep is an operator's, and has a core store certificates, in DER.
	Keep [][]byte `json:"keep,omitempty"`
	// ListUnless is a core's, and asks another for all that it has, unless they have this digest.
	ListUnless []byte `json:"listUnless,omitempty"`
}

// RenewalQuery names credentials.
type RenewalQuery struct {
	Name   string    `json:"name"`
	Issued time.Time `json:"issued"`
	// Hops counts the receivers that have passed the question on.
	Hops uint `json:"hops,omitempty"`
}

// RenewalAnswer is what the node says then.
type RenewalAnswer struct {
	Certificates [][]byte `json:"certificates,omitempty"`
	Error        string   `json:"error,omitempty"`
	// Refused says that the error is about credentials, so that to ask again does not help.
	Refused bool `json:"refused,omitempty"`
}

// ReadRenewalMessage reads a call or an answer. Only cores and operators may send long ones.
func (s *Session) ReadRenewalMessage(message any) error {
	limit := int64(128 << 10)
	if s.Peer.Role == identity.Core || s.Peer.Role == identity.Operator {
		limit = MaxRenewalsBytes
	}
	return json.NewDecoder(io.LimitReader(s.TLS, limit)).Decode(message)
}

// CallRenewals makes one call to a node, and returns the certificates of its answer, which it has checked.
func (e *Endpoint) CallRenewals(ctx context.Context, addr string, call RenewalCall) ([]identity.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, RenewalCallTimeout)
	defer cancel()
	s, err := e.connect(ctx, addr, identity.RenewalProtocol, identity.Roles())
	if err != nil {
		return nil, err
	}
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	var answer RenewalAnswer
	err = json.NewEncoder(s.TLS).Encode(call)
	if err == nil {
		err = s.ReadRenewalMessage(&answer)
	}
	if err != nil {
		return nil, fmt.Errorf("renewals at %s: %w", addr, err)
	}
	if answer.Refused {
		return nil, fmt.Errorf("renewals at %s: %w: %.300q", addr, ErrRefused, answer.Error)
	}
	if answer.Error != "" {
		return nil, fmt.Errorf("renewals at %s: %.300q", addr, answer.Error)
	}
	certificates := make([]identity.Certificate, len(answer.Certificates))
	for i, der := range answer.Certificates {
		certificates[i], err = e.Credentials.CheckCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("renewals at %s: %w", addr, err)
		}
	}
	return certificates, nil
}

// FetchRenewal asks a node for the renewal of a certificate that the holder has shown, and puts it in force.
// That the node has none is no error.
func (e *Endpoint) FetchRenewal(ctx context.Context, addr string, shown identity.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	found, err := e.CallRenewals(ctx, addr, RenewalCall{Find: &RenewalQuery{Name: shown.Name, Issued: shown.Issued}})
	if err != nil || len(found) == 0 {
		return err
	}
	return e.Credentials.TakeRenewal(found[0])
}

// RenewIfExpired comes before a handshake, in which the node could only say "bad certificate".
func (e *Endpoint) RenewIfExpired(ctx context.Context, addr string) error {
	if !e.Credentials.Self().Expired() {
		return nil
	}
	_ = e.Credentials.Reload() // status reports a bad file
	err := e.FetchRenewal(ctx, addr, e.Credentials.Self())
	self := e.Credentials.Self()
	if !self.Expired() {
		return nil
	}
	if err == nil {
		err = fmt.Errorf("%w, since it is not renewed; at the authority, run tidewater renew %s", ErrRefused, self.Name)
	}
	return fmt.Errorf("the certificate of %s expired at %s: %w", self, self.Expiry.Format(time.RFC3339), err)
}

// RenewIfDue comes before the dial of a holder without a node. A short job would otherwise show the
// certificate in its file and end, and the node would warn of that for a day.
func (e *Endpoint) RenewIfDue(ctx context.Context, addr string) {
	if self := e.Credentials.Self(); self.RenewalDue(time.Now()) && !self.Expired() && ctx.Value(hasteKey{}) == nil {
		ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline/2)
		defer cancel()
		_ = e.FetchRenewal(ctx, addr, self) // the certificate still works
	}
}

type hasteKey struct{}

// InHaste returns the context of a call that has no time for RenewIfDue.
func InHaste(ctx context.Context) context.Context { return context.WithValue(ctx, hasteKey{}, true) }

// AskEvery returns how often a holder asks for a renewal that is due. That is ten times at least.
func AskEvery(holder identity.Peer) time.Duration {
	return min(max(holder.Life()/100, time.Second), 10*time.Minute)
}

// TendCertificates looks after both certificates of a session that a holder without a node has dialed, until the
// session ends. It cuts the session once the node's has expired or is revoked, which a thief would not do.
func (e *Endpoint) TendCertificates(s *Session, addr string) {
	ctx, cancel := context.WithDeadline(context.Background(), s.Peer.CutTime())
	s.wire.closed = cancel
	stop := e.Credentials.OnRevoked(s.Peer, s.Close)
	go func() {
		defer stop()
		defer s.Close()
		// The question also tells the node that the certificate which it was shown needs no warning.
		for wait := time.Until(s.shown.RenewalTime()); wake.After(ctx, wait) == nil; wait = AskEvery(s.shown) {
			err := e.FetchRenewal(ctx, addr, s.shown)
			if err == nil && !e.Credentials.Self().RenewalDue(time.Now()) {
				break
			}
		}
		<-ctx.Done()
	}()
}
