package intake

// A call on behalf of an application has an owner of its own: the pair of the caller's name and the application's.
// The owner is in the log, so a receiver keeps nothing, and no name can get at another's ids by claiming to act for it.
// The caller's name stays the sender, and has one share of the queue for all its applications.
//
// The application is named by its certificate. That proves nothing of who calls, but
// nobody can make up owners, each with room for sessions, until the table is full.

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
)

// maxApplications bounds the certificates that are remembered, of about 1 kB each.
const maxApplications = 8192

// applications remembers the names in certificates, since a check costs more than a command.
type applications struct {
	credentials *identity.Credentials

	mu    sync.Mutex // guards names
	names map[string]string
}

type applicationKey struct{}

// onBehalf passes a call on as if it had no submit.BehalfPath, with the application's name in its context.
func onBehalf(credentials *identity.Credentials, handler http.Handler) http.Handler {
	known := &applications{credentials: credentials, names: map[string]string{}}
	stripped := http.StripPrefix(submit.BehalfPath, handler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, submit.BehalfPath+"/") {
			handler.ServeHTTP(w, r)
			return
		}
		name, err := known.name(r.Header.Get(submit.BehalfHeader))
		if err != nil {
			err = rpc.Refusal(connect.CodePermissionDenied, rpc.Brief(fmt.Errorf("the application's certificate: %w", err)))
			_ = connect.NewErrorWriter().Write(w, r, err) // the caller may be gone
			return
		}
		stripped.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), applicationKey{}, name)))
	})
}

func (a *applications) name(header string) (string, error) {
	a.mu.Lock()
	name, known := a.names[header]
	a.mu.Unlock()
	if known {
		return name, nil
	}
	der, err := submit.BehalfEncoding.DecodeString(header)
	if err != nil {
		return "", err
	}
	certificate, err := a.credentials.CheckCertificate(der)
	if err != nil {
		return "", err
	}
	if certificate.Role != identity.Client && certificate.Role != identity.Operator {
		return "", fmt.Errorf("%s may not submit", certificate.Peer)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.names) >= maxApplications {
		clear(a.names)
	}
	a.names[header] = certificate.Name
	return certificate.Name, nil
}

// ownerOf returns whose ids and sessions an HTTP call of some name may use.
func ownerOf(ctx context.Context, name string) sequencer.Holder {
	application, _ := ctx.Value(applicationKey{}).(string)
	if application == "" || identity.FoldName(application) == identity.FoldName(name) {
		return sequencer.HolderOf(name)
	}
	return sequencer.HolderOf(name + "/" + application) // No name has a slash.
}
