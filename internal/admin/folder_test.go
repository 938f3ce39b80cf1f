package admin

import (
	"crypto/tls"
	"slices"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/identity"
)

func TestRenewalKeepsEachHoldersHosts(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"east"})
	check(t, err)
	check(t, f.Issue(identity.Request{Role: identity.Receiver, Hosts: []string{"a.example", "10.0.0.1"}, Validity: -time.Hour}, []string{"a"}, false))
	check(t, f.Issue(identity.Request{Role: identity.Receiver, Hosts: []string{"b.example"}}, []string{"b"}, false))
	check(t, f.Issue(identity.Request{Role: identity.Receiver}, []string{"a", "B"}, true))
	check(t, f.Issue(identity.Request{Role: identity.Receiver, Hosts: []string{"new.example"}}, []string{"b"}, true))

	for name, holds := range map[string][]string{"a": {"a.example", "10.0.0.1"}, "b": {"b.example", "new.example"}, "east": {"core.tidewater.internal"}} {
		pair, err := tls.LoadX509KeyPair(f.CredentialsFile(name), f.CredentialsFile(name))
		check(t, err)
		for _, host := range []string{"a.example", "10.0.0.1", "b.example", "new.example", "core.tidewater.internal"} {
			if want := slices.Contains(holds, host); (pair.Leaf.VerifyHostname(host) == nil) != want {
				t.Errorf("whether %s holds %s should be %v", name, host, want)
			}
		}
	}
}

func TestARevocationHoldsInAnyCase(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"east"})
	check(t, err)
	check(t, f.Issue(identity.Request{Role: identity.Receiver}, []string{"Depot"}, false))
	depot, err := identity.Load(f.CredentialsFile("Depot"))
	check(t, err)
	operator, err := identity.Load(f.CredentialsFile(FirstOperator))
	check(t, err)
	if _, err = f.Revoke(operator, []string{"dePOT"}, false); err != nil || operator.CheckRevoked(depot.Self()) == nil {
		t.Errorf("Depot is not revoked with dePOT: %v", err)
	}
}
