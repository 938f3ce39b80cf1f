package tidewater_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

func noError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// allowEast issues the client "east" to a file.
func allowEast(t *testing.T, c *coretest.Cluster, file string, prefixes ...string) {
	pem, err := c.Issue(identity.Request{Name: "east", Role: identity.Client, Allow: prefixes})
	noError(t, err)
	noError(t, vfs.WriteFile(file, pem))
}

func TestAClientGoesOnAfterAKeyIsRefusedAndFollowsARenewal(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, file := coretest.Start(t), filepath.Join(t.TempDir(), "east.pem")
		allowEast(t, c, file, "east/", "all")
		client, err := tidewater.Dial(t.Context(), file, c.Addresses, coretest.ClientOn(c.Network))
		noError(t, err)
		defer client.Close()
		submit := func(key string, want error) {
			t.Helper()
			_, err := client.SubmitKeyed(t.Context(), key, nil)
			if !errors.Is(err, want) || (err != nil && !errors.Is(err, tidewater.ErrRefused)) {
				t.Fatalf("under %.20q: got %v, want %v", key, err, want)
			}
		}
		submit("east/1", nil)
		for _, key := range []string{"", "east", "west/1"} {
			submit(key, tidewater.ErrKeyNotAllowed)
		}
		submit("east/\xff", tidewater.ErrBadKey)
		submit("all"+strings.Repeat("l", tidewater.MaxKeyBytes-2), tidewater.ErrBadKey)
		submit("all", nil)
		allowEast(t, c, file, "west/")
		submit("west/1", nil)
		submit("east/2", tidewater.ErrKeyNotAllowed)

		want := []string{"east/1", "all", "west/1"}
		for got, err := range c.Subscriber().Subscribe(t.Context(), tidewater.From(1)) {
			noError(t, err)
			if got.Sender != "east" || got.Seq != got.Index || string(got.Key) != want[got.Index-1] {
				t.Errorf("got %+v", got)
			}
			if int(got.Index) == len(want) {
				break
			}
		}
	})
}

func TestTheCoresRefuseKeysThatTheCredentialsDoNotAllow(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, file := coretest.Start(t), filepath.Join(t.TempDir(), "east.pem")
		c.Client() // the core now serves
		allowEast(t, c, file, "east/")
		credentials, err := identity.Load(file)
		noError(t, err)
		caller := transport.HTTPClientUntil(t.Context(), credentials, c.Network, identity.Core)
		api := tidewaterv1connect.NewSubmitServiceClient(caller, "https://"+c.Addresses[0], connect.WithProtoJSON())
		registered, err := api.Register(t.Context(), connect.NewRequest(&v1.RegisterRequest{}))
		noError(t, err)
		id := registered.Msg.GetClient()
		for _, s := range []struct {
			request *v1.SubmitRequest
			want    connect.Code
		}{
			{&v1.SubmitRequest{}, connect.CodePermissionDenied},
			{&v1.SubmitRequest{Key: "west/1"}, connect.CodePermissionDenied},
			{&v1.SubmitRequest{Key: "east/" + strings.Repeat("1", 251)}, connect.CodeInvalidArgument},
			{&v1.SubmitRequest{Key: "east/1"}, 0},
			{&v1.SubmitRequest{Client: id, Seq: 1, Key: "west/1"}, connect.CodePermissionDenied},
			{&v1.SubmitRequest{Client: id, Seq: 1, Key: "east/1"}, 0},
			{&v1.SubmitRequest{Client: id, Seq: 1, Key: "east/1"}, 0},
			{&v1.SubmitRequest{Client: id, Seq: 1, Key: "east/2"}, connect.CodeAlreadyExists},
		} {
			_, err := api.Submit(t.Context(), connect.NewRequest(s.request))
			if (err == nil) != (s.want == 0) || (err != nil && connect.CodeOf(err) != s.want) {
				t.Errorf("%v: got %v, want %v", s.request, err, s.want)
			}
		}

		call := api.Pipeline(t.Context())
		defer func() { _ = call.CloseResponse() }()
		noError(t, call.Send(&v1.PipelineRequest{
			Client: id, FirstSeq: 2, Commands: make([][]byte, 3), Keys: []string{"east/2", "west/1", "east/3"},
		}))
		noError(t, call.CloseRequest())
		verdicts := map[v1.Verdict][3]uint64{}
		for response, err := call.Receive(); err == nil; response, err = call.Receive() {
			for _, a := range response.GetAnswers() {
				verdicts[a.GetVerdict()] = [3]uint64{a.GetFirstSeq(), a.GetCount(), a.GetIndex()}
			}
		}
		if verdicts[v1.Verdict_VERDICT_COMMITTED] != [3]uint64{2, 1, 3} ||
			verdicts[v1.Verdict_VERDICT_FORBIDDEN] != [3]uint64{3, 2, 0} {
			t.Errorf("the verdicts, with first number, count and index, are %v", verdicts)
		}
	})
}
