package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/lease"
	"tidewater.example/tidewater/replica"
)

func TestLeaseDocs(t *testing.T) { runConsoleBlocks(t, "state.md", "--serve-leases") }

var anHour = durationpb.New(time.Hour)

// leaseSite is a site whose receiver serves leases, and a gRPC client of it.
type leaseSite struct {
	*site
	api tidewaterv1connect.LeaseServiceClient
}

func (s *site) leaseClient(holder string) tidewaterv1connect.LeaseServiceClient {
	credentials := must(identity.Load(devcluster.CredentialsFile(s.Dir, holder)))(s.t)
	return tidewaterv1connect.NewLeaseServiceClient(transport.HTTPClient(credentials, nil, identity.Receiver), s.receiver.API, connect.WithGRPC())
}

func serveLeases(s *site) leaseSite {
	s.kill(3)
	s.Nodes[3].Argv = append(s.Nodes[3].Argv, "--leases", s.credentials(), "--leases-publish-every", "100ms")
	s.launch(s.t, 3)
	return leaseSite{s, s.leaseClient(devcluster.Client)}
}

// until repeats a call until it succeeds.
func (s leaseSite) until(call func() error) {
	s.t.Helper()
	for err := call(); err != nil; err = call() {
		if wake.After(s.ctx, 50*time.Millisecond) != nil {
			s.t.Fatal(err)
		}
	}
}

// acquire asks again, as a client should, until it has a verdict.
func (s leaseSite) acquire(holder string) (granted *v1.Lease, verdict error) {
	s.until(func() error {
		got, err := s.api.Acquire(s.ctx, connect.NewRequest(&v1.AcquireRequest{Name: "dock", Holder: holder, Id: holder, Ttl: anHour}))
		if verdict = err; err == nil {
			granted = got.Msg.GetLease()
		} else if connect.CodeOf(err) != connect.CodeAlreadyExists {
			return err
		}
		return nil
	})
	return granted, verdict
}

// awaitCode waits until a look at a name fails in some way.
func (s leaseSite) awaitCode(want connect.Code) {
	s.until(func() error {
		if _, err := s.api.Watch(s.ctx, connect.NewRequest(&v1.WatchRequest{Name: "dock"})); connect.CodeOf(err) != want {
			return fmt.Errorf("want %v: %w", want, err)
		}
		return nil
	})
}

func TestServedLeasesAreThoseOfGoReplicas(t *testing.T) {
	s := serveLeases(newSite(t))
	ada := must(s.acquire("ada"))(t)
	source := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: s.credentials(), Addresses: []string{s.receiver.Address()}}))(t)
	defer func() { _ = source.Close() }()
	table := new(lease.Table)
	r := must(replica.Start(table, replica.Config{Source: source, Client: s.dial(s.ctx, t)}))(t)
	defer r.Close()
	leases := lease.NewClient(r, table)
	_, err := leases.Acquire(s.ctx, "dock", "bob", time.Hour)
	held, ok := errors.AsType[*lease.HeldError](err)
	if !ok || held.Lease.Token != ada.GetToken() {
		t.Fatalf("got %v, want %v in the way", err, ada)
	}

	succeeds(t, "", "issue", "--authority", s.Dir, "monitor", "dashboard")
	_, err = s.leaseClient("dashboard").Watch(s.ctx, connect.NewRequest(&v1.WatchRequest{Name: "dock"}))
	equal(t, "the code of a monitor's watch", connect.CodeOf(err), connect.CodePermissionDenied)

	// A depot's own credentials may watch, and no more.
	depot := s.leaseClient(s.receiver.Name)
	_, err = depot.Release(s.ctx, connect.NewRequest(&v1.ReleaseRequest{Name: "dock", Token: ada.GetToken()}))
	equal(t, "the code of a receiver's release", connect.CodeOf(err), connect.CodePermissionDenied)
	_, err = depot.Acquire(s.ctx, connect.NewRequest(&v1.AcquireRequest{Name: "yard", Holder: "eve", Ttl: anHour}))
	equal(t, "the code of a receiver's acquire", connect.CodeOf(err), connect.CodePermissionDenied)
	seen := make(chan error)
	go func() {
		got, err := depot.Watch(s.ctx, connect.NewRequest(&v1.WatchRequest{Name: "dock", Token: ada.GetToken(), Wait: anHour}))
		if err == nil && got.Msg.GetLease() != nil {
			err = fmt.Errorf("saw %v", got.Msg)
		}
		seen <- err
	}()
	equal(t, "the error of a release in Go", leases.Release(s.ctx, held.Lease), nil)
	equal(t, "the error of the watch", <-seen, nil)
	_, err = s.api.Renew(s.ctx, connect.NewRequest(&v1.RenewRequest{Name: "dock", Token: ada.GetToken(), Ttl: anHour}))
	equal(t, "the code of a late renewal", connect.CodeOf(err), connect.CodeNotFound)

	// With no word from the cores, the receiver does not claim that the name is free.
	s.kill(0)
	s.kill(1)
	s.awaitCode(connect.CodeUnavailable)
}

func TestServedLeasesSurviveATrim(t *testing.T) {
	s := serveLeases(newSite(t))
	ada := must(s.acquire("ada"))(t)
	contains(t, "the snapshots at the first grant", succeeds(t, "", "snapshots", "list", "--dir", s.Dir), "leases")
	before := must(s.dial(s.ctx, t).Submit(s.ctx, nil))(t) + 1
	s.until(func() error {
		return program(t, "trim", "--dir", s.Dir, "--before", fmt.Sprint(before)).Run()
	})
	s.kill(3)
	s.launch(t, 3)
	_, err := s.acquire("bob")
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || len(refusal.Details()) != 1 {
		t.Fatalf("bob got %v", err)
	}
	equal(t, "the token in the way", must(refusal.Details()[0].Value())(t).(*v1.Lease).GetToken(), ada.GetToken())
}

func TestServedLeasesNeedATableAfterAnEarlierTrim(t *testing.T) {
	plain := newSite(t)
	at := plain.positionAfter(2, "a2")
	state := filepath.Join(t.TempDir(), "state")
	equal(t, "the error of writing", os.WriteFile(state, []byte("[]\n"), 0o600), nil)
	publish := []string{"publish", "--dir", plain.Dir, "--index", "2", "--epoch", fmt.Sprint(at.Epoch), state, "--application"}
	succeeds(t, "", append(publish, "another")...)
	succeeds(t, "", "trim", "--dir", plain.Dir, "--before", "3", "--yes")
	s := serveLeases(plain)
	s.awaitCode(connect.CodeFailedPrecondition)
	said, err := program(t, append(publish, "leases")...).CombinedOutput()
	if err == nil {
		t.Fatalf("a table that nothing bears out is published unasked: %s", said)
	}
	contains(t, "the refusal", string(said), "no other table of leases to compare")
	succeeds(t, "", append(publish, "leases", "--yes")...)
	must(s.acquire("ada"))(t)
}

// No lease is in force, but the Go replicas keep the place of a waiter who has stopped.
func TestAFirstTableThatDiffersFromTheGoReplicasIsRefused(t *testing.T) {
	s := newSite(t)
	client, table := s.dial(s.ctx, t), new(lease.Table)
	for _, request := range []string{
		`{"lease":"acquire","name":"dock","holder":"ada","ttl_ms":60000,"id":"ada"}`,
		`{"lease":"acquire","name":"dock","holder":"bob","ttl_ms":60000,"id":"bob","turn_ms":2000}`,
		`{"lease":"withdraw","name":"dock","id":"ada"}`,
	} {
		must(client.SubmitKeyed(s.ctx, lease.Key("dock"), []byte(request)))(t)
	}
	source := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: s.credentials(), Addresses: []string{s.receiver.Address()}}))(t)
	defer func() { _ = source.Close() }()
	var last tidewater.Command
	for command, err := range source.Subscribe(s.ctx, tidewater.From(1)) {
		equal(t, "the error of reading", err, nil)
		_ = table.Apply(command) // bob is refused
		if last = command; last.Index == 3 {
			break
		}
	}
	theirs := stateFile(t, string(must(table.MarshalJSON())(t)))
	publish := []string{"publish", "--dir", s.Dir, "--index", "3", "--epoch", fmt.Sprint(last.Epoch), "--application"}
	succeeds(t, "", append(publish, "locks", theirs)...)
	succeeds(t, "", "trim", "--dir", s.Dir, "--before", "4", "--yes")
	said, err := program(t, append(publish, "leases", stateFile(t, "[]"), "--yes")...).CombinedOutput()
	if err == nil {
		t.Fatalf("an empty table is published: %s", said)
	}
	contains(t, "the refusal", string(said), `not the table that the replicas of "locks" have`)
	succeeds(t, "", append(publish, "leases", theirs)...)
}

func TestTokensRiseAcrossARestore(t *testing.T) {
	s := serveLeases(newSite(t))
	ada := must(s.acquire("ada"))(t)
	s.restoreAll()
	if bob := must(s.acquire("bob"))(t); bob.GetToken() <= ada.GetToken() {
		t.Errorf("%v came after %v", bob, ada)
	}
}

func TestANodeThatServesNoLeasesSaysWhichDoes(t *testing.T) {
	s := newSite(t)
	credentials := must(identity.Load(s.credentials()))(t)
	client := transport.HTTPClientUntil(s.ctx, credentials, nil, identity.Core, identity.Receiver)
	for _, url := range []string{s.Nodes[0].API, s.receiver.API} {
		for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
			_, err := tidewaterv1connect.NewLeaseServiceClient(client, url, protocol).Watch(s.ctx, connect.NewRequest(&v1.WatchRequest{Name: "dock"}))
			contains(t, "the answer", fmt.Sprint(err), "unimplemented: this node does not serve tidewater.v1.LeaseService; call a receiver that runs with --leases")
		}
	}
}
