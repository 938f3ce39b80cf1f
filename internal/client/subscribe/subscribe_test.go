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
	"tidewater.example/tidewater/internal/dissemination/relay/relaytest"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/operator/progress"
	"tidewater.example/tidewater/internal/server/node"
	"tidewater.example/tidewater/internal/stream"
)

func TestAdmitsAcrossBlackouts(t *testing.T) {
	// Epoch 20 had blackouts before index 10 and before index 30, and is restored as 70 from a backup that ends at 39.
	founded, restored := stream.Epoch{Number: 20, FirstIndex: 1}, stream.Epoch{Number: 70, Parent: 20, FirstIndex: 40}
	first := stream.Branch{Number: 30, FirstIndex: 10, FirstBlock: 5}
	second := stream.Branch{Number: 50, Parent: 30, FirstIndex: 30, FirstBlock: 9}
	for _, c := range []struct {
		why          string
		index, epoch uint64
		history      stream.Epoch
		branch       stream.Branch
		admit        bool
		parts        uint64 // the error's FirstIndex
	}{
		{"up to a blackout", 10, 20, founded, first, true, 0},
		{"past a copy that was put back", 11, 20, founded, first, false, 10},
		{"after a blackout", 11, 30, founded, first, true, 0},
		{"ahead of the node", 31, 50, founded, first, false, 0},
		{"two blackouts ago, for the block to tell", 11, 20, founded, second, true, 0},
		{"in another copy's branch, before the second", 11, 40, founded, second, false, 1},
		{"up to the second", 30, 30, founded, second, true, 0},
		{"past the second", 31, 30, founded, second, false, 30},
		{"in another copy's branch", 31, 40, founded, second, false, 1},
		{"in a branch that began earlier elsewhere", 30, 50, founded, second, false, 1},
		{"in another history", 5, 19, founded, second, false, 1},
		{"in the first release's epoch", 11, 1, stream.Epoch{Number: 1, FirstIndex: 1}, first, false, 10},
		{"in a backup's first stretch", 5, 20, restored, stream.Branch{}, true, 0},
		{"in a backup's first branch", 11, 30, restored, first, true, 0},
		{"undone before the backup", 11, 20, restored, first, false, 10},
		{"at a backup's end", 40, 50, restored, second, true, 0},
		{"past a backup's end", 41, 50, restored, second, false, 40},
		{"after a restore", 35, 70, restored, second, true, 0},
	} {
		admit, err := subscribe.Position{Index: c.index, Epoch: c.epoch}.Admits(c.history, c.branch)
		var parts uint64
		if e, ok := errors.AsType[*subscribe.EpochError](err); ok {
			parts = e.FirstIndex
		}
		if admit != c.admit || parts != c.parts {
			t.Errorf("%s: got %v, %v", c.why, admit, err)
		}
	}
}

func TestAdmits(t *testing.T) {
	restored := stream.Epoch{Number: 3, Parent: 2, FirstIndex: 10}
	for _, c := range []struct {
		at    subscribe.Position
		admit bool
		parts uint64 // the error's FirstIndex
	}{
		{subscribe.Position{Index: 99}, true, 0},
		{subscribe.Position{Index: 99, Epoch: 3}, true, 0},
		{subscribe.Position{Index: 99, Epoch: 4}, false, 0},
		{subscribe.Position{Index: 10, Epoch: 2}, true, 0},
		{subscribe.Position{Index: 11, Epoch: 2}, false, 10},
		{subscribe.Position{Index: 2, Epoch: 1}, false, 1},
		{subscribe.Position{Index: 1, Epoch: 1}, true, 0},
	} {
		admit, err := c.at.Admits(restored, stream.Branch{})
		var parts uint64
		if e, ok := errors.AsType[*subscribe.EpochError](err); ok {
			parts = e.FirstIndex
		}
		if admit != c.admit || parts != c.parts {
			t.Errorf("%+v: got %v, %v", c.at, admit, err)
		}
	}
}

// fixed is a Source that answers every question with one block.
type fixed struct{ block *stream.Signed }

func (f fixed) Open() (subscribe.Cursor, error) { return f, nil }
func (f fixed) Close()                          {}
func (f fixed) Block(context.Context, subscribe.Position) (*stream.Signed, error) {
	return f.block, nil
}

func TestRemotePassesOverANodeThatInventsBlocks(t *testing.T) {
	cluster := identitytest.New(t, 1)
	core := cluster.Core(0)
	genuine := stream.Sign(core.StreamSigner(), stream.Epoch{Number: 1}, stream.Block{
		Header: stream.Header{Number: 1, FirstIndex: 1, Count: 1}, Body: stream.AppendEntry(nil, stream.Entry{Data: []byte("open")}),
	})
	invented := *genuine
	invented.Body = stream.AppendEntry(nil, stream.Entry{Data: []byte("shut")})
	app := cluster.Credentials(identity.Client, "app")
	remote := &subscribe.Remote{HTTP: transport.HTTPClient(app, nil, identity.Core), Credentials: app, Logger: slog.New(slog.DiscardHandler), Life: t.Context()}
	for _, block := range []*stream.Signed{&invented, genuine} {
		n, err := node.New(node.Config{Credentials: core, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		subscribe.Handler{Source: fixed{block}, Progress: progress.NewBoard()}.Mount(n)
		n.Serve()
		remote.URLs = append(remote.URLs, "https://"+n.Address())
	}
	s, err := subscribe.Open(remote, subscribe.Position{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if run, err := s.Next(t.Context()); err != nil || !strings.HasSuffix(string(run.Body), "open") {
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
