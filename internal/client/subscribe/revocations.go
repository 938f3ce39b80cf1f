package subscribe

import (
	"context"
	"io"
	"net/http"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const pollEvery = 5 * stream.Promise

// pollRevocations asks the nodes in turn, until Life ends. The one that is being
// read sends revocations as they come, but it would never send its own. If there is no other, its references are asked.
func (r *Remote) pollRevocations() {
	versions := map[string]string{} // by URL
	ask := func(url string) (identity.Peer, bool) {
		ctx, watch := newWatch(r.Life, r.Credentials)
		version, answered := r.fetchRevocations(ctx, url, versions[url])
		if answered {
			versions[url] = version
		}
		return watch.peer(), answered && watch.checkRevoked() == nil
	}
	for turn := 1; ; turn++ {
		if urls := r.nodes(); len(urls) > 1 {
			ask(urls[turn%len(urls)])
		} else {
			r.references.consult(ask)
		}
		select {
		case <-time.After(pollEvery):
		case <-r.Life.Done():
			return
		}
	}
}

// fetchRevocations takes in a node's revocations, unless they are still of a
// version, and returns the version that it has. A node that fails is asked in its next turn.
func (r *Remote) fetchRevocations(ctx context.Context, url, version string) (_ string, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+revocation.Path, nil)
	if err != nil {
		return "", false
	}
	request.Header.Set("If-None-Match", version)
	response, err := r.HTTP.Do(request)
	if err != nil {
		return "", false
	}
	defer func() { _ = response.Body.Close() }()
	pem, err := io.ReadAll(io.LimitReader(response.Body, transport.MaxFrameBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return version, response.StatusCode == http.StatusNotModified
	}
	if _, err := r.Credentials.AddRevocations(pem); err != nil {
		return "", false
	}
	return response.Header.Get("ETag"), true
}
