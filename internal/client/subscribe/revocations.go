package subscribe

import (
	"context"
	"io"
	"net/http"
	"time"

	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/stream"
)

const pollEvery = 5 * stream.Promise

// pollRevocations asks the nodes in turn, until Life ends. The one that is being
// read sends revocations as they come, but it would never send its own.
func (r *Remote) pollRevocations() {
	versions := map[string]string{} // by URL
	for turn := 1; len(r.URLs) > 1; turn++ {
		urls := r.nodes()
		url := urls[turn%len(urls)]
		versions[url] = r.fetchRevocations(url, versions[url])
		select {
		case <-time.After(pollEvery):
		case <-r.Life.Done():
			return
		}
	}
}

// fetchRevocations takes in a node's revocations, unless they are still of a
// version, and returns the version that it has. A node that fails is asked in its next turn.
func (r *Remote) fetchRevocations(url, version string) string {
	ctx, cancel := context.WithTimeout(r.Life, time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+revocation.Path, nil)
	if err != nil {
		return version
	}
	request.Header.Set("If-None-Match", version)
	response, err := r.HTTP.Do(request)
	if err != nil {
		return version
	}
	defer func() { _ = response.Body.Close() }()
	pem, err := io.ReadAll(io.LimitReader(response.Body, transport.MaxFrameBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return version
	}
	if _, err := r.Credentials.AddRevocations(pem); err != nil {
		return version
	}
	return response.Header.Get("ETag")
}
