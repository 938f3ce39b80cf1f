package identity_test

import (
	"bytes"
	"encoding/pem"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}

func TestOnlyCoresCanSignTheStream(t *testing.T) {
	cluster := identitytest.New(t, 5)
	core := cluster.Core(3)
	if self := core.Self(); self.Name != "core-4" || self.Core != 3 || core.Cores() != 5 || core.StreamSigner() == nil {
		t.Fatalf("the core is %+v, of %d", self, core.Cores())
	}
	for _, role := range identity.Roles()[1:] {
		c := cluster.Credentials(role, "holder")
		if c.Self().Role != role || c.StreamSigner() != nil || c.Cluster() != core.Cluster() {
			t.Errorf("the credentials of a %s are wrong", role)
		}
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	cluster := identitytest.New(t, 3)
	for want, r := range map[string]identity.Request{
		"not among this cluster's cores": {Role: identity.Core, Name: "core-4"},
		"is the name of a core":          {Role: identity.Receiver, Name: "core-1"},
		"is no role":                     {Role: "root", Name: "a"},
		`"../a" is no valid name`:        {Role: identity.Client, Name: "../a"},
		`"<b>\n" is no valid name`:       {Role: identity.Client, Name: "<b>\n"},
	} {
		_, err := cluster.Issue(r)
		wantError(t, err, want)
	}
	_, err := identity.NewAuthority("a", []string{"x", "y"})
	wantError(t, err, "1, 3, 5 or 7 cores")
	_, err = identity.NewAuthority("a", []string{"x", "y", "x"})
	wantError(t, err, "two cores are named x")
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	cluster := identitytest.New(t, 1)
	good := cluster.PEM(identity.Core, "core-1")
	_, err := identity.Parse(append([]byte("\ufeff"), bytes.ReplaceAll(good, []byte("\n"), []byte("\r\n"))...))
	check(t, err)

	authority, err := cluster.Marshal()
	check(t, err)
	foreign := identitytest.New(t, 1)
	for want, file := range map[string][]byte{
		"expected the PEM":         nil,
		"cut short":                good[:len(good)-50],
		"the authority's own file": authority,
		"another cluster":          bytes.Replace(cluster.PEM(identity.Client, "app"), cluster.Certificate(), foreign.Certificate(), 1),
	} {
		_, err := identity.Parse(file)
		wantError(t, err, want)
	}
}

func TestAnExpiredFileDoesNotReplaceAGoodOne(t *testing.T) {
	cluster := identitytest.New(t, 1)
	path := cluster.File(identity.Client, "app")
	c, err := identity.Load(path)
	check(t, err)
	expired, err := cluster.Issue(identity.Request{Role: identity.Client, Name: "app", Validity: -time.Hour})
	check(t, err)
	check(t, os.WriteFile(path, expired, 0o600))
	wantError(t, c.Reload(), "client app expired")
}

func TestReloadTakesOnlyARenewal(t *testing.T) {
	cluster := identitytest.New(t, 1)
	path := cluster.File(identity.Receiver, "depot")
	c, err := identity.Load(path)
	check(t, err)
	first := c.Self()

	for _, file := range [][]byte{
		[]byte("half a file"),
		cluster.PEM(identity.Receiver, "other"),
		cluster.PEM(identity.Operator, "depot"),
		identitytest.New(t, 1).PEM(identity.Receiver, "depot"),
	} {
		check(t, os.WriteFile(path, file, 0o600))
		if c.Reload() == nil || c.Self() != first {
			t.Fatalf("took %.20q as a renewal", file)
		}
	}
	check(t, vfs.WriteFile(path, cluster.PEM(identity.Receiver, "depot")))
	if check(t, c.Reload()); !c.Self().Issued.After(first.Issued) {
		t.Fatal("the renewal is not in force")
	}
}

func TestRevocationsVoidThePastInAnyOrder(t *testing.T) {
	cluster := identitytest.New(t, 1)
	revoke := func() []byte {
		pem, err := cluster.Revoke("app", time.Now())
		check(t, err)
		return pem
	}
	early, stolen := revoke(), cluster.Credentials(identity.Client, "app").Self()
	late, renewed := revoke(), cluster.Credentials(identity.Client, "app").Self()

	for _, order := range [][][]byte{{early, late}, {late, early}} {
		c := cluster.Core(0)
		_, err := c.AddRevocations(bytes.Join(order, nil))
		check(t, err)
		wantError(t, c.CheckRevoked(stolen), "client app is revoked")
		check(t, c.CheckRevoked(renewed))
		if news, _ := c.AddRevocations(late); news != nil || !bytes.Equal(c.Revocations(), late) {
			t.Error("the latest revocation alone should be held, and be no news")
		}
	}
	_, err := identitytest.New(t, 1).Core(0).AddRevocations(late)
	wantError(t, err, "not signed by this cluster's authority")
}

func FuzzRevocation(f *testing.F) {
	cluster := identitytest.New(f, 1)
	credentials := cluster.Core(0)
	foreign, err := identitytest.New(f, 1).Revoke("app", time.Now())
	check(f, err)
	seed, _ := pem.Decode(foreign)
	f.Add(seed.Bytes)
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := credentials.AddRevocations(pem.EncodeToMemory(&pem.Block{Type: seed.Type, Bytes: body})); err == nil || credentials.RevokedNames() > 0 {
			t.Fatal("took a revocation that the authority never signed")
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(identitytest.New(f, 3).PEM(identity.Core, "core-2"))
	f.Fuzz(func(t *testing.T, file []byte) {
		if c, err := identity.Parse(file); err == nil {
			check(t, c.CheckHolder(c.Self().Name, c.Self().Role))
		}
	})
}
