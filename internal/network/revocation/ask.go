package revocation

// A revoked node never tells of its own revocation. So whoever runs no node asks all the nodes that it
// knows before it believes any, and again from time to time. Its transport then cuts the revoked ones.

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// AskEvery is how often a caller asks.
	AskEvery = 5 * stream.DeliveryDeadline
	// Patience is how long it waits for a second node's word, since only one may be in reach.
	Patience = stream.DeliveryDeadline / 2
)

// Asker keeps the revocations of credentials up to date. It is safe for concurrent use.
type Asker struct {
	// HTTP is a transport.HTTPClient.
	HTTP        connect.HTTPClient
	Credentials *identity.Credentials

	// By URL: the version that was last taken, and whether AskAll has a question under way.
	versions, asking sync.Map
}

// Follow asks the nodes at some addresses as AskAll does, and goes on in the background until life ends.
func Follow(life context.Context, credentials *identity.Credentials, network transport.Network, addresses []string) {
	a := &Asker{
		HTTP:        transport.HTTPClientUntil(life, credentials, network, identity.Core, identity.Receiver),
		Credentials: credentials,
	}
	urls := make([]string, len(addresses))
	for i, address := range addresses {
		urls[i] = "https://" + address
	}
	a.AskAll(life, urls)
	go func() {
		for wake.After(life, AskEvery) == nil {
			a.AskAll(life, urls)
		}
	}()
}

// AskAll asks nodes at once. It returns true when two have answered, and false when all have ended or
// Patience has. The other questions go on.
func (a *Asker) AskAll(life context.Context, urls []string) (confirmed bool) {
	answers := make(chan string, len(urls)) // the name of each node that has answered, or ""
	for _, url := range urls {
		if _, busy := a.asking.LoadOrStore(url, true); busy {
			answers <- ""
			continue
		}
		go func() {
			by, _ := a.Ask(life, url)
			a.asking.Delete(url)
			answers <- by.Name
		}()
	}
	impatient, first := time.After(Patience), ""
	for range urls {
		select {
		case name := <-answers:
			if first == "" {
				first = name
			} else if name != "" && name != first {
				return true
			}
		case <-impatient:
			return false
		}
	}
	return false
}

// Ask takes in one node's revocations, and returns who has answered. A revoked node counts as nobody.
func (a *Asker) Ask(ctx context.Context, url string) (by identity.Peer, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+Path, nil)
	if err != nil {
		return by, false
	}
	if version, known := a.versions.Load(url); known {
		request.Header.Set("If-None-Match", version.(string))
	}
	response, err := a.HTTP.Do(request)
	if err != nil {
		return by, false
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusNotModified && !a.take(url, response) {
		return by, false
	}
	peer, err := a.Credentials.PeerOf(response.TLS.PeerCertificates[0])
	if err != nil || a.Credentials.CheckRevoked(peer) != nil {
		return by, false
	}
	return peer, true
}

func (a *Asker) take(url string, response *http.Response) (taken bool) {
	pem, err := io.ReadAll(io.LimitReader(response.Body, transport.MaxFrameBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return false
	}
	if _, err := a.Credentials.AddRevocations(pem); err != nil {
		return false
	}
	a.versions.Store(url, response.Header.Get("ETag"))
	return true
}
