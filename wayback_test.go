package tidewater_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/server/node"
	"tidewater.example/tidewater/internal/server/rpc"
	"tidewater.example/tidewater/internal/stream"
)

const finalizedIn, restoredAs = 7, 8

// wentBack is a node that has told of format 6. After an outage it answers as v0.4.0 does, with no signature.
type wentBack struct {
	tidewaterv1connect.UnimplementedSubscribeServiceHandler
	epoch  uint64
	backAt time.Time
}

func (w wentBack) Subscribe(context.Context, *connect.Request[v1.SubscribeRequest], *connect.ServerStream[v1.SubscribeResponse]) error {
	if time.Now().Before(w.backAt) {
		return subscribe.ToConnect(subscribe.ErrClosed)
	}
	return subscribe.ToConnect(&tidewater.EpochError{Epoch: w.epoch, FirstIndex: 3})
}

func (w wentBack) ReadIndex(context.Context, *connect.Request[v1.ReadIndexRequest]) (*connect.Response[v1.ReadIndexResponse], error) {
	return connect.NewResponse(&v1.ReadIndexResponse{Index: 3, Epoch: w.epoch}), nil
}

// readAcrossTheWayBack returns whether a reader of undone commands is told so, and its log.
// What it was given as a core has a role, and is in an epoch.
func readAcrossTheWayBack(t *testing.T, role identity.Role, epoch uint64) (told bool, log string) {
	cluster, network := identitytest.New(t, 1), virtual.Network(t)
	serve := func(own *identity.Credentials, epoch uint64) []string {
		own.NoteFormat(stream.Format6, finalizedIn)
		n, err := node.New(node.Config{Credentials: own, Network: network, Listen: "127.0.0.1:0"})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(n.Close)
		w := wentBack{epoch: epoch, backAt: time.Now().Add(5 * stream.Promise)}
		access := rpc.Access{Roles: identity.Roles(), MaxCalls: 1024}
		path, handler := tidewaterv1connect.NewSubscribeServiceHandler(w)
		n.Mount(path, handler, access)
		path, handler = tidewaterv1connect.NewIndexServiceHandler(w)
		n.Mount(path, handler, access)
		n.Serve()
		return []string{n.Address()}
	}
	reference := cluster.Core(0)
	if role != identity.Core {
		reference = cluster.Credentials(role, "other")
	}
	var logged strings.Builder
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: cluster.File(identity.Client, "app"), Logger: slog.New(slog.NewTextHandler(&logged, nil)),
		Addresses: serve(cluster.Credentials(identity.Receiver, "depot"), restoredAs), Cores: serve(reference, epoch),
	}, coretest.SubscriberOn(network))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = subscriber.Close() })
	err = firstError(t, subscriber.Reader, tidewater.Position{Index: 5, Epoch: finalizedIn})
	if _, told = errors.AsType[*tidewater.EpochError](err); err != nil && !told {
		t.Fatal(err)
	}
	return told, logged.String()
}

func TestOnlyACoreInALaterEpochBearsOutTheWayBack(t *testing.T) {
	for name, scene := range map[string]struct {
		role  identity.Role
		epoch uint64
		told  bool
	}{
		"a core after the restore": {identity.Core, restoredAs, true},
		"a core before it":         {identity.Core, finalizedIn, false},
		"a receiver":               {identity.Receiver, restoredAs, false},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			told, log := readAcrossTheWayBack(t, scene.role, scene.epoch)
			if told != scene.told || strings.Count(log, "let this reader reach a core") != 1 {
				t.Errorf("told: %v, with the log\n%s", told, log)
			}
		})
	}
}

func TestAReaderThatReachesNoCoreHearsOfTheWayBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var failure error
		if told, _ := readAcrossTheWayBack(t, identity.Receiver, restoredAs); !told {
			failure = errors.New("it still waits after a minute")
		}
		knownbug.Always(t, "After a way back to v0.4.0, a Go reader that reaches no core waits until it is restarted", failure)
	})
}
