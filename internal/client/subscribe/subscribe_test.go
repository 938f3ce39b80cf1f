package subscribe_test

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/history"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/server/relay/relaytest"
	"tidewater.example/tidewater/internal/server/subscriptions"
	"tidewater.example/tidewater/internal/stream"
)

// fixed is a Source that answers every question with one block.
type fixed struct{ block *stream.Signed }

func (f fixed) Open() (subscribe.Cursor, error) { return f, nil }
func (f fixed) Close()                          {}
func (f fixed) Block(context.Context, subscribe.Position) (*stream.Signed, error) {
	return f.block, nil
}

// fixedNodes has a node for each block, which gives that to every reader.
func fixedNodes(t *testing.T, cluster *identitytest.Cluster, core *identity.Credentials, blocks ...*stream.Signed) *subscribe.Remote {
	app := cluster.Credentials(identity.Client, "app")
	remote := &subscribe.Remote{HTTP: transport.HTTPClient(app, nil, identity.Core), Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: t.Context()}
	for _, block := range blocks {
		n, err := node.New(node.Config{Credentials: core, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(n.Close)
		subscriptions.Handler{Source: fixed{block}, Progress: progress.NewBoard()}.Mount(n)
		n.Serve()
		remote.URLs = append(remote.URLs, "https://"+n.Address())
	}
	return remote
}

func TestRemotePassesOverANodeThatInventsBlocks(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core := cluster.Core(0)
	genuine := stream.Sign(core.StreamSigner(), stream.Epoch{Number: 1}, stream.Block{
		Header: stream.Header{Number: 1, FirstIndex: 1, Count: 1}, Body: stream.AppendEntry(nil, stream.Entry{Data: []byte("open")}),
	})
	invented := *genuine
	invented.Body = stream.AppendEntry(nil, stream.Entry{Data: []byte("shut")})
	remote := fixedNodes(t, cluster, core, &invented, genuine)
	s, err := subscribe.Open(remote, subscribe.Position{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if run, err := s.Next(t.Context()); err != nil || !strings.HasSuffix(string(run.Body), "open") {
		t.Errorf("got %+v, %v", run.Signed, err)
	}
}

func TestAReaderFromAReadIndexPassesOverANodeFromBeforeARollback(t *testing.T) {
	cluster, epoch := identitytest.New(t, 1), stream.Epoch{Number: 20 << 20, FirstIndex: 1}
	core := cluster.Core(0)
	second := func(branch stream.Branch, data string) *stream.Signed {
		return stream.Sign(core.StreamSigner(), epoch, stream.Block{
			Header: stream.Header{Number: 2, FirstIndex: 2, Count: 1, Branch: branch}, Body: stream.AppendEntry(nil, stream.Entry{Data: []byte(data)}),
		})
	}
	rolledBack := history.Lineage{Epoch: epoch, Branch: stream.Branch{Number: 30 << 20, FirstIndex: 2, FirstBlock: 2}}
	present := rolledBack.Present(2, stream.Format7)
	remote := fixedNodes(t, cluster, core, second(stream.Branch{}, "undone"), second(rolledBack.Branch, "new"))
	remote.ReadPresent = func(context.Context) (history.Present, error) { return present, nil }
	s, err := subscribe.Open(remote, present.Position)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if run, err := s.Next(t.Context()); err != nil || !strings.HasSuffix(string(run.Body), "new") {
		t.Errorf("got %+v, %v", run.Signed, err)
	}
}

func TestAMalformedBlockIsAnError(t *testing.T) {
	body := stream.AppendEntry(nil, stream.Entry{Data: []byte("the only one")})
	s, err := subscribe.Open(fixed{&stream.Signed{Block: stream.Block{Header: stream.Header{Number: 1, FirstIndex: 1, Count: 2}, Body: body}}}, subscribe.Position{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if _, err := s.Next(t.Context()); err == nil {
		t.Error("it was handed on")
	}
}

func TestSubscriptionRejectsAGapOrARepeat(t *testing.T) {
	body := stream.AppendEntry(stream.AppendEntry(nil, stream.Entry{}), stream.Entry{})
	source := fixed{&stream.Signed{Block: stream.Block{Header: stream.Header{Number: 2, FirstIndex: 5, Count: 2}, Body: body}}}
	for from, ok := range map[uint64]bool{4: false, 5: true, 6: true, 7: false} {
		s, _ := subscribe.Open(source, subscribe.Position{Index: from})
		if _, err := s.Next(t.Context()); (err == nil) != ok {
			t.Errorf("from %d: %v", from, err)
		}
	}
}

func TestNetworkAPI(t *testing.T) {
	cores := relaytest.Start(t, 1)
	cores.Commit([]byte("gone"))
	cores.Commit([]byte("a"), nil)
	last := cores.Commit(make([][]byte, 3000)...)
	cores.Trim(1)
	client := transport.HTTPClient(cores.Credentials(identity.Client, "app"), nil, identity.Core)
	defer client.CloseIdleConnections()
	url := "https://" + cores.Addresses[0]

	call, err := tidewaterv1connect.NewSubscribeServiceClient(client, url, connect.WithGRPC()).
		Subscribe(t.Context(), connect.NewRequest(&v1.SubscribeRequest{FromIndex: 3}))
	if err != nil {
		t.Fatal(err)
	}
	next := uint64(3)
	for call.Receive() && (next <= last || len(call.Msg().GetCommands()) > 0) { // up to a keepalive
		for _, c := range call.Msg().GetCommands() {
			if c.GetIndex() != next || c.GetSeq() != next || call.Msg().GetEpoch() != 1 {
				t.Fatalf("wanted index %d, got %v", next, c)
			}
			next++
		}
	}
	if next != last+1 || call.Err() != nil {
		t.Errorf("gRPC got up to %d of %d: %v", next-1, last, call.Err())
	}

	for request, want := range map[string]string{
		`{"fromIndex":2,"limit":3}`: `{"commands":[{"client":"1","data":"YQ==","index":"2","seq":"2"},` +
			`{"client":"1","index":"3","seq":"3"},{"client":"1","index":"4","seq":"4"}],"epoch":"1"}`,
		`{"fromIndex":1}`:    "the oldest index left is 2",
		`{"fromIndex":9999}`: "{}",
		// A caller passes on the epoch of each page, also of an empty one.
		`{"fromIndex":9999,"epoch":1}`: `{"epoch":"1"}`,
	} {
		res, err := client.Post(url+tidewaterv1connect.SubscribeServiceReadProcedure, "application/json", strings.NewReader(request))
		if err != nil {
			t.Fatal(err)
		}
		var answer map[string]any
		if err := errors.Join(json.NewDecoder(res.Body).Decode(&answer), res.Body.Close()); err != nil {
			t.Fatal(err)
		}
		if got, _ := json.Marshal(answer); !strings.Contains(string(got), want) {
			t.Errorf("%s: got %s, want %s", request, got, want)
		}
	}
}
