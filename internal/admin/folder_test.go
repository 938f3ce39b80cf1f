package admin

import (
	"crypto/tls"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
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

func TestARenewalChangesNoRole(t *testing.T) {
	f, err := CreateFolder(t.TempDir(), "test", []string{"east"})
	check(t, err)
	check(t, f.Issue(identity.Request{Role: identity.Receiver}, []string{"depot"}, false))
	err = f.Issue(identity.Request{Role: identity.Client}, []string{"app", "Depot"}, true)
	if err == nil || !strings.Contains(err.Error(), "has the role receiver") || f.Has("app") {
		t.Errorf("got %v, and that app was issued is %t", err, f.Has("app"))
	}
	check(t, os.Remove(f.CredentialsFile("depot")))
	check(t, f.Issue(identity.Request{Role: identity.Client}, []string{"depot"}, false))
}

// copier copies a folder when it is read, as a kill at that moment would leave it.
type copier struct{ from, to string }

func (c copier) Read([]byte) (int, error) {
	if err := os.CopyFS(c.to, os.DirFS(c.from)); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

func TestARenewalRemovesWhatAKilledOneHasLeft(t *testing.T) {
	kill := copier{t.TempDir(), t.TempDir()}
	f, err := CreateFolder(kill.from, "test", []string{"east"})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(kill.from, "credentials", ".east.pem.old"), nil, 0o600)) // an operator's
	check(t, vfs.WriteFileFrom(f.CredentialsFile("east"), kill))

	check(t, os.Chmod(filepath.Join(kill.to, authorityFile), 0o600))
	f, err = OpenFolder(kill.to)
	check(t, err)
	_, err = f.Renew(RenewOptions{})
	check(t, err)
	left, err := fs.Glob(os.DirFS(filepath.Join(kill.to, "credentials")), "*")
	if err != nil || !slices.Equal(left, []string{".east.pem.old", "east.pem", "operator.pem"}) {
		t.Errorf("the folder has %q: %v", left, err)
	}
}
