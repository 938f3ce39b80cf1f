package tidewater_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/client/publish"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core/coretest"
)

func setting(since *tidewater.Position, data string, keys ...string) tidewater.Group {
	group := tidewater.Group{UnchangedSince: since}
	for _, key := range keys {
		group.Commands = append(group.Commands, tidewater.KeyedCommand{Key: key, Data: []byte(data)})
	}
	return group
}

func TestOneRacerWinsAndOnlyItsCommandsAreDelivered(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		reader := c.Client()
		_, err := reader.SubmitKeyed(t.Context(), "route/1", []byte("nobody"))
		noError(t, err)
		at, err := reader.ReadIndex(t.Context())
		noError(t, err)
		var racers sync.WaitGroup
		var winner, losers atomic.Int64
		for n := range int64(8) {
			client := c.Client()
			racers.Go(func() {
				index, err := client.SubmitGroup(t.Context(), setting(&at, fmt.Sprint(n), "route/1", fmt.Sprint("driver/", n)))
				rejected, lost := errors.AsType[*tidewater.RejectedError](err)
				switch {
				case err == nil && index == 2:
					winner.Store(n)
				case lost && *rejected == tidewater.RejectedError{Reason: tidewater.RejectedChanged, ChangedIndex: 2}:
					losers.Add(1)
				default:
					t.Errorf("racer %d: %d, %v", n, index, err)
				}
			})
		}
		racers.Wait()
		_, err = reader.SubmitKeyed(t.Context(), "end", nil)
		noError(t, err)
		var got string
		for command, err := range c.Subscriber().Subscribe(t.Context(), at) {
			noError(t, err)
			if string(command.Key) == "end" {
				break
			}
			got += fmt.Sprintf("%s=%s ", command.Key, command.Data)
		}
		if want := fmt.Sprintf("route/1=%d driver/%[1]d=%[1]d ", winner.Load()); got != want || losers.Load() != 7 {
			t.Errorf("%d lost, and the stream has %s, want %s", losers.Load(), got, want)
		}
	})
}

func TestAPositionOfAnotherClusterIsRejected(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		clients := []*tidewater.Client{c.Client(), c.StartAnother().Client()}
		var positions []tidewater.Position
		for _, client := range clients {
			_, err := client.Submit(t.Context(), nil)
			noError(t, err)
			at, err := client.ReadIndex(t.Context())
			noError(t, err)
			positions = append(positions, at)
		}
		for i, client := range clients {
			_, err := client.SubmitGroup(t.Context(), setting(&positions[1-i], "", "a"))
			if rejected, is := errors.AsType[*tidewater.RejectedError](err); !is || rejected.Reason != tidewater.RejectedOtherHistory {
				t.Errorf("at the other's position: %v", err)
			}
			_, err = client.SubmitGroup(t.Context(), setting(&positions[i], "", "a"))
			noError(t, err)
		}
	})
}

func TestASessionGoesOnAfterARejectionAndItsNextProcessLearnsOfIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		open := func() *tidewater.Client {
			client, err := tidewater.Dial(t.Context(), c.File(identity.Client, "app"), c.Addresses, coretest.ClientOn(c.Network), tidewater.Session("s", 0))
			noError(t, err)
			t.Cleanup(client.Close)
			return client
		}
		client, beginning := open(), new(tidewater.Position)
		_, won := client.SubmitGroup(t.Context(), setting(beginning, "x", "a", "b"))
		_, lost := client.SubmitGroup(t.Context(), setting(beginning, "x", "c", "b"))
		index, err := client.SubmitKeyed(t.Context(), "d", []byte("x"))
		if won != nil || !errors.Is(lost, tidewater.ErrRejected) || err != nil || index != 3 {
			t.Fatalf("the three ended with %v; %v; %d, %v", won, lost, index, err)
		}
		next := open()
		noError(t, next.CheckCommitted(func(yield func(string, []byte) bool) {
			for _, key := range []string{"a", "b", "c", "b", "d"} {
				yield(key, []byte("x"))
			}
		}))
		if next.LastSeq() != 5 || next.LastRejected() != 4 {
			t.Errorf("the session is at %d, and was last rejected at %d", next.LastSeq(), next.LastRejected())
		}
	})
}

func TestOneForbiddenKeyRefusesAWholeGroupAndAConditionMayNameAny(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, file := coretest.Start(t), filepath.Join(t.TempDir(), "east.pem")
		allowEast(t, c, file, "east/")
		client, err := tidewater.Dial(t.Context(), file, c.Addresses, coretest.ClientOn(c.Network))
		noError(t, err)
		defer client.Close()
		if _, err := client.SubmitGroup(t.Context(), setting(nil, "", "east/1", "west/1")); !errors.Is(err, tidewater.ErrKeyNotAllowed) {
			t.Errorf("in Go: %v", err)
		}

		credentials, err := identity.Load(file)
		noError(t, err)
		caller := transport.HTTPClientUntil(t.Context(), credentials, c.Network, identity.Core)
		service := tidewaterv1connect.NewSubmitServiceClient(caller, "https://"+c.Addresses[0], connect.WithGRPC())
		mixed := &v1.SubmitGroupRequest{Commands: []*v1.KeyedCommand{{Key: "east/1"}, {Key: "west/1"}}}
		if _, err := service.SubmitGroup(t.Context(), connect.NewRequest(mixed)); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("in SubmitGroup: %v", err)
		}
		id, err := service.Register(t.Context(), connect.NewRequest(new(v1.RegisterRequest)))
		noError(t, err)
		allowed, call := &v1.SubmitGroupRequest{Commands: mixed.Commands[:1]}, service.Pipeline(t.Context())
		noError(t, call.Send(&v1.PipelineRequest{Client: id.Msg.GetClient(), FirstSeq: 1, Groups: []*v1.SubmitGroupRequest{allowed, mixed, allowed}}))
		noError(t, call.CloseRequest())
		var answers string
		for r, err := call.Receive(); err == nil; r, err = call.Receive() {
			for _, a := range r.GetAnswers() {
				answers += fmt.Sprint(a.GetVerdict(), a.GetFirstSeq(), a.GetCount(), " ")
			}
		}
		if answers != "VERDICT_FORBIDDEN 2 3 VERDICT_COMMITTED 1 1 " {
			t.Errorf("in Pipeline: %s", answers)
		}

		guarded := setting(new(tidewater.Position), "", "east/2")
		guarded.Check = []string{"west/1"}
		if index, err := client.SubmitGroup(t.Context(), guarded); index != 2 || err != nil {
			t.Errorf("with a condition on another's key: %d, %v", index, err)
		}
	})
}

func TestNoSnapshotEndsWithinAGroup(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := coretest.Start(t)
		client := c.Client()
		_, err := client.Submit(t.Context(), nil)
		noError(t, err)
		_, err = client.SubmitGroup(t.Context(), setting(nil, "ann", "route/1", "route/2", "route/3"))
		noError(t, err)
		for command, err := range c.Subscriber().Subscribe(t.Context(), tidewater.Position{}) {
			noError(t, err)
			within := command.Index < command.GroupEnd
			for _, next := range []tidewater.Position{command.Next(), {Index: command.Index + 1, Epoch: command.Epoch}} {
				_, err = client.PublishSnapshot(t.Context(), next, strings.NewReader("state"))
				if !within {
					noError(t, err)
				} else if !errors.Is(err, publish.ErrInvalid) || !strings.Contains(err.Error(), "at index 1, before the group, or at 4") {
					t.Errorf("a snapshot before %v: got %v, want a refusal that names both ends of the group", next, err)
				}
			}
			if command.Index == 4 {
				break
			}
		}
	})
}
