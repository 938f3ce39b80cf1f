package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"os"
	"time"
)

// jsonAPI calls nodes as docs/api.md tells other languages to, with none of the
// product's code.
type jsonAPI struct {
	client *http.Client
	target target
}

// tlsConfig presents a credentials file, and trusts its authority.
func tlsConfig(credentials string) (*tls.Config, error) {
	file, err := os.ReadFile(credentials)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(file, file)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool(), ServerName: "node.tidewater.internal"}
	config.RootCAs.AppendCertsFromPEM(file)
	return config, nil
}

func newJSONAPI(t target, credentials string) (*jsonAPI, error) {
	config, err := tlsConfig(credentials)
	if err != nil {
		return nil, err
	}
	return &jsonAPI{&http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}}, t}, nil
}

func (a *jsonAPI) url(node string) string { return "https://" + a.target.address(outside, node) }

// jsonCommand is a request to submit, its answer, or a delivered command.
type jsonCommand struct {
	Index       uint64    `json:"index,string,omitempty"`
	Client      uint64    `json:"client,string,omitempty"`
	Seq         uint64    `json:"seq,string,omitempty"`
	Sender      string    `json:"sender,omitempty"`
	Key         string    `json:"key,omitempty"`
	Data        []byte    `json:"data,omitempty"`
	Time        time.Time `json:"time,omitzero"`
	GroupEnd    uint64    `json:"groupEnd,string,omitempty"`
	LeaseTimeUs int64     `json:"leaseTimeUs,string,omitempty"`
}

type nodeStatus struct {
	WaitingFor    string
	LastIndex     uint64 `json:",string"`
	Epoch         uint64 `json:",string"`
	SnapshotLines []struct {
		Application string
		Snapshots   []struct {
			Index uint64 `json:",string"`
		}
	}
	Agreement struct{ Leading, Voting bool }
	Neighbors []struct{ LanesOut []int }
}

// newestSnapshot returns the index of an application's, or 0.
func (s nodeStatus) newestSnapshot(application string) uint64 {
	for _, line := range s.SnapshotLines {
		if line.Application == application && len(line.Snapshots) > 0 {
			return line.Snapshots[0].Index
		}
	}
	return 0
}

// noAnswer is the code of a call that got none.
const noAnswer = "no answer"

// call returns the code of the error, which is empty if there was none.
func (a *jsonAPI) call(ctx context.Context, timeout time.Duration, node, method string, request, response any) (code string) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(request)
	if err != nil {
		panic(err) // the requests are this program's own
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, a.url(node)+"/tidewater.v1."+method, bytes.NewReader(body))
	if err != nil {
		return noAnswer
	}
	post.Header.Set("Content-Type", "application/json")
	answer, err := a.client.Do(post)
	if err != nil {
		return noAnswer
	}
	defer func() { _ = answer.Body.Close() }()
	var failure struct{ Code string }
	if answer.StatusCode != http.StatusOK {
		failure.Code, response = noAnswer, &failure
	}
	if json.NewDecoder(answer.Body).Decode(response) != nil {
		return noAnswer
	}
	return failure.Code
}

func (a *jsonAPI) status(ctx context.Context, node string) nodeStatus {
	var response struct{ Status nodeStatus }
	if code := a.call(ctx, 2*time.Second, node, "StatusService/Status", struct{}{}, &response); code != "" {
		return nodeStatus{WaitingFor: code}
	}
	return response.Status
}
