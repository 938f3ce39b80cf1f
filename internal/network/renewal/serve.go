package renewal

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
)

// Serve answers the one call of a session of identity.RenewalProtocol, and closes it.
// The caller's certificate may have expired, or be revoked.
func (k *Keeper) Serve(ctx context.Context, s *transport.Session) {
	ctx, cancel := context.WithTimeout(ctx, transport.RenewalCallTimeout)
	defer cancel()
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	var answer transport.RenewalAnswer
	certificates, err := k.answer(ctx, s)
	if err != nil {
		answer.Error, answer.Refused = err.Error(), k.credentials.CheckRevoked(s.Peer) != nil
	}
	for _, c := range certificates {
		answer.Certificates = append(answer.Certificates, c.DER)
	}
	_ = json.NewEncoder(s.TLS).Encode(answer) // the caller reports a failure
	_, _ = io.Copy(io.Discard, io.LimitReader(s.TLS, unreadBytes))
}

// unreadBytes of a refused call are waited for, since to close on unread bytes could cost the caller the answer.
const unreadBytes = 4 << 10

func (k *Keeper) answer(ctx context.Context, s *transport.Session) ([]identity.Certificate, error) {
	var call transport.RenewalCall
	err := k.credentials.CheckRevoked(s.Peer)
	if err == nil {
		err = s.ReadRenewalMessage(&call)
	}
	if err != nil {
		return nil, err
	}
	select {
	case <-k.loaded:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	switch caller := s.Peer; {
	case call.Find != nil && call.Find.Name == caller.Name:
		return k.findOwn(ctx, caller, *call.Find)
	case call.Find != nil && caller.Role == identity.Receiver && !caller.Expired():
		return k.find(ctx, *call.Find)
	case call.ListUnless != nil && k.onCore && caller.Role == identity.Core && !caller.Expired():
		if own := k.currentDigest(); bytes.Equal(call.ListUnless, own[:]) {
			return nil, nil
		}
		return k.all(), nil
	case call.Keep != nil && k.onCore && caller.Role == identity.Operator && !caller.Expired():
		return nil, k.store(call.Keep)
	default:
		return nil, fmt.Errorf("%s may ask %s only for its own renewal", caller, k.credentials.Self())
	}
}

// findOwn also notes whether the holder still needs a warning.
func (k *Keeper) findOwn(
	ctx context.Context, holder identity.Peer, q transport.RenewalQuery,
) ([]identity.Certificate, error) {
	found, err := k.find(ctx, q)
	if len(found) > 0 && found[0].Renews(holder) {
		holder = found[0].Peer
	}
	if holder.Expired() && err == nil {
		k.NoteShown(holder)
	} else if !holder.RenewalDue(time.Now()) {
		k.shown.forget(keyID{q.Name, q.Issued.UnixNano()})
	}
	return found, err
}

// store takes all of the certificates or none, and returns once they are on the disk.
func (k *Keeper) store(ders [][]byte) (err error) {
	certificates := make([]identity.Certificate, len(ders))
	for i, der := range ders {
		certificates[i], err = k.credentials.CheckCertificate(der)
		if err != nil {
			return err
		}
	}
	k.add(certificates)
	k.stocked.Store(true)
	err = k.save()
	if err != nil {
		k.unsaved.Raise()
	}
	return err
}
