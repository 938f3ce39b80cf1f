package main

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func written(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func textOf(t *testing.T, path string) string { return string(must(os.ReadFile(path))(t)) }

func certificateIn(t *testing.T, path string) *x509.Certificate {
	return must(x509.ParseCertificate(identity.CertificatesIn([]byte(textOf(t, path)))[0]))(t)
}

func TestAHolderIsEnrolledAndRenewedWhileItsKeyStaysWhereItWasMade(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir, own := t.TempDir(), filepath.Join(t.TempDir(), "app.pem")
	dev := startDev(t, dir, "--cores", "1", "--receivers", "1")
	issued := devcluster.CredentialsFile(dir, "app")
	submit := []string{"submit", "--dir", dir, "--credentials", own, "a"}
	fetch := []string{"credentials", "fetch", "--credentials", own, "--node", dev.nodes[1].Address()}
	renew := []string{"renew", "--dir", dir, "--authority", dir}

	request := succeeds(t, "", "credentials", "request", "--credentials", own, "App")
	issue := []string{"issue", "--authority", dir, "--request", written(t, strings.ReplaceAll(request, "\n", "\r\n"))}
	fails(t, "found only a key", "", submit...)
	fails(t, "none of the requests is in the name of other", "", append(issue, "client", "app", "other")...)
	fails(t, "expected what tidewater credentials request", "", append(issue, "--request", own, "client", "app")...)
	succeeds(t, "", append(issue, "client", "app", "--publish", "orders")...)
	fails(t, "it has no private key", "", "submit", "--dir", dir, "--credentials", issued, "a")
	key := textOf(t, own)
	fails(t, "a key of its own", "", "credentials", "install", "--credentials", own,
		devcluster.CredentialsFile(dir, devcluster.Client))
	equal(t, "the key after a wrong file", textOf(t, own), key)
	succeeds(t, "", "credentials", "install", "--credentials", own, issued)
	fails(t, "needs a new key", "", "credentials", "request", "--credentials", own, "app")
	fails(t, "app keeps a key of its own", "", "issue", "--authority", dir, "--renew", "client", "app", "--allow", "a/")
	succeeds(t, "", submit...)

	before := certificateIn(t, own)
	succeeds(t, "", append(renew, "--valid", "800d")...)
	succeeds(t, "", "revoke", "--dir", dir, "--authority", dir, "--keep-latest", "app")
	succeeds(t, "", fetch...)
	after := certificateIn(t, own)
	if time.Until(after.NotAfter) < 799*24*time.Hour || !reflect.DeepEqual(after.Extensions, before.Extensions) {
		t.Errorf("the renewal lasts until %v, with %v in place of %v", after.NotAfter, after.URIs, before.URIs)
	}
	succeeds(t, "", submit...)
	equal(t, "the authority has the key", strings.Contains(request+textOf(t, issued), "PRIVATE"), false)

	succeeds(t, "", "revoke", "--dir", dir, "--authority", dir, "app")
	succeeds(t, "", append(renew, "--valid", "900d")...)
	fails(t, "app was left out: it is revoked", "", append(renew, "--valid", "900d", "app")...)
	fails(t, "ap was left out", "", append(renew, "ap", "core-1")...)
	fails(t, "has been signed before", "", append(issue, "--renew", "client", "app")...)
	fails(t, "is revoked", "", fetch...)
	equal(t, "the end of a revoked certificate", certificateIn(t, issued).NotAfter, after.NotAfter)

	spare := filepath.Join(t.TempDir(), "spare.pem")
	request = written(t, succeeds(t, "", "credentials", "request", "--credentials", spare, "core-1"))
	succeeds(t, "", "cores", "replace", "--authority", dir, "--request", request, "core-1", dev.nodes[0].Address())
	fails(t, "does not belong", "", "credentials", "install", "--credentials", spare, issued)
	succeeds(t, "", "credentials", "install", "--credentials", spare, devcluster.CredentialsFile(dir, "core-1"))
	equal(t, "the spare's address", must(identity.Load(spare))(t).Self().Spare.Address, dev.nodes[0].Address())
}

func TestRenewFindsTheCoresThatHaveMoved(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dev := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0")
	former, release, err := loopback.Reserve(1, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	succeeds(t, "", "renew", "--authority", dev.dir, "--credentials", devcluster.CredentialsFile(dev.dir, devcluster.Operator),
		"--cores", strings.Join(append(former, dev.nodes[0].Address()), ","))
}
