package node

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/quota"
	"tidewater.example/tidewater/internal/network/transport"
)

func TestNoCrowdShutsOutAnotherRole(t *testing.T) {
	cluster := identitytest.New(t, 3)
	n := start(t, Config{Credentials: cluster.Core(0)}, func(n *Node) {
		n.sessions.Limits = quota.Limits{Handshakes: 16, Users: 3, PerUser: 3, Reserve: 2, Nodes: 2, PerNode: 8}
	})
	fill := func(role identity.Role, p Protocol, places int) {
		t.Helper()
		for range places {
			check(t, ping(dial(t, holder(cluster, role), n, p)))
		}
		if err := ping(dial(t, holder(cluster, role), n, p)); !errors.Is(err, transport.ErrBusy) {
			t.Fatalf("past its places, a %s got %v", role, err)
		}
	}
	fill(identity.Client, Submit, 3)
	fill(identity.Operator, Submit, 1)
	fill(identity.Receiver, Gossip, 2)
	for _, role := range []identity.Role{identity.Operator, identity.Monitor} {
		_, err := statusOf(t.Context(), n, holder(cluster, role))
		check(t, err)
	}
	check(t, ping(dial(t, cluster.Core(1), n, Control)))
}

func TestAHandshakeIsSortedByWhatItsCallerOffers(t *testing.T) {
	cluster := identitytest.New(t, 3)
	for _, c := range []struct {
		role     identity.Role
		protocol Protocol
		want     quota.Kind
	}{
		{identity.Core, Control, quota.KindCore},
		{identity.Core, Payload, quota.KindCore},
		{identity.Receiver, Gossip, quota.KindReceiver},
		{identity.Receiver, Fleet, quota.KindReceiver},
		{identity.Operator, "h2", quota.KindOperator},
		{identity.Monitor, "h2", quota.KindOperator},
		{identity.Operator, Submit, quota.KindGoClient},
		{identity.Client, Submit, quota.KindGoClient},
		{identity.Client, "h2", quota.KindOther},
	} {
		if got := kindOf(holder(cluster, c.role).ClientTLS(nil, string(c.protocol)).NextProtos); got != c.want {
			t.Errorf("a %s that offers %s is of kind %d, want %d", c.role, c.protocol, got, c.want)
		}
	}
}
