package identity_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/stream"
)

func warrantOf(t *testing.T, core *identity.Credentials) []byte {
	t.Helper()
	warrant, err := core.Warrant(core.StreamSigner().ID)
	check(t, err)
	return warrant
}

// checkTick has a holder check a tick that a core signed.
func checkTick(t *testing.T, holder, core *identity.Credentials) error {
	t.Helper()
	check(t, holder.AddWarrant(warrantOf(t, core)))
	tick := stream.SignTick(core.StreamSigner(), stream.Tick{Last: 1})
	return holder.CheckSigned(tick.Signer, tick.Verify)
}

func TestRevokingACoreEndsItsSignaturesAlone(t *testing.T) {
	cluster := identitytest.New(t, 3)
	depot, stolen, other := cluster.Credentials(identity.Receiver, "depot"), cluster.Core(0), cluster.Core(1)
	check(t, checkTick(t, depot, stolen))
	revocation, err := cluster.Revoke("core-1", time.Now())
	check(t, err)
	_, err = depot.AddRevocations(revocation)
	check(t, err)

	if err := checkTick(t, depot, stolen); !errors.Is(err, identity.ErrLapsed) {
		t.Errorf("a revoked core's signature gives %v", err)
	}
	check(t, checkTick(t, depot, other))
	check(t, checkTick(t, depot, cluster.Core(0)))
	posing := stream.SignTick(&stream.Signer{ID: other.StreamSigner().ID, Key: stolen.StreamSigner().Key}, stream.Tick{})
	wantError(t, depot.CheckSigned(posing.Signer, posing.Verify), "the cores did not sign")
}

func TestAWarrantCannotBeAlteredOrComeFromAnotherCluster(t *testing.T) {
	cluster := identitytest.New(t, 1)
	depot, warrant := cluster.Credentials(identity.Receiver, "depot"), warrantOf(t, cluster.Core(0))
	wantError(t, depot.AddWarrant(warrantOf(t, identitytest.New(t, 1).Core(0))), "another cluster")
	for i := range warrant {
		altered := bytes.Clone(warrant)
		if altered[i] ^= 0x10; depot.AddWarrant(altered) == nil || depot.AddWarrant(warrant[:i]) == nil {
			t.Fatalf("took a warrant altered or cut at byte %d", i)
		}
	}
}
