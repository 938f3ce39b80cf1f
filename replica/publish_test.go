package replica_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/replica"
)

func TestPublishLeavesASnapshotWhateverBecameOfTheLast(t *testing.T) {
	virtual.Test(t, testPublishLeavesASnapshotWhateverBecameOfTheLast)
}

func testPublishLeavesASnapshotWhateverBecameOfTheLast(t *testing.T) {
	s := newStage(t)
	last := submit(t, s.first, 2).Index
	operator := admin.Client{Credentials: s.Credentials(identity.Operator, "operator"), Network: s.Network}
	for round := range 2 {
		if err := s.first.Publish(t.Context()); err != nil || s.Server.Status().GetSnapshotIndex() != last {
			t.Fatalf("in round %d Publish returned %v, and the cluster has %v", round, err, s.Server.Status().GetSnapshotLines())
		}
		if err := operator.ChangeSnapshots(t.Context(), s.Addresses, func(ctx context.Context, core tidewaterv1connect.SnapshotAdminServiceClient) error {
			_, err := core.WithdrawSnapshot(ctx, connect.NewRequest(&v1.WithdrawSnapshotRequest{Application: "counter", Index: last}))
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAReplicaIsInNoConflictWithTheSnapshotThatItLoaded(t *testing.T) {
	virtual.Test(t, testAReplicaIsInNoConflictWithTheSnapshotThatItLoaded)
}

func testAReplicaIsInNoConflictWithTheSnapshotThatItLoaded(t *testing.T) {
	s := newStage(t)
	end := s.publish("counter", `{ "Count": 2 }`)
	r := start(t, new(counter), replica.Config{Application: "counter", Source: s.Subscriber(), Client: s.Client()})
	if err := s.await(r, end); err != nil {
		t.Fatal(err)
	}
	if err := r.Publish(t.Context()); err != nil {
		t.Error(err)
	}
}
