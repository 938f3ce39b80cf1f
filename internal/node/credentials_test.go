package node

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/network/transport"
)

func revoke(t *testing.T, cluster *identitytest.Cluster, name string) []byte {
	t.Helper()
	pem, err := cluster.Revoke(name, time.Now())
	check(t, err)
	return pem
}

func TestARevokedFileDoesNotReplaceAGoodOne(t *testing.T) {
	cluster := identitytest.New(t, 3)
	former := cluster.PEM(identity.Core, "core-1")
	revoked := revoke(t, cluster, "core-1")
	path := cluster.File(identity.Core, "core-1")
	credentials, err := identity.Load(path)
	check(t, err)
	n, good := start(t, Config{Credentials: credentials}), credentials.Self()
	check(t, n.LearnRevocations(revoked))

	check(t, vfs.WriteFile(path, former))
	if shown := dial(t, cluster.Core(1), n, Control).Peer(); !shown.Issued.Equal(good.Issued) {
		t.Errorf("the node shows the certificate of %v, want that of %v", shown.Issued, good.Issued)
	}
	if warnings := strings.Join(n.Status().GetWarnings(), "\n"); !strings.Contains(warnings, "the old certificate stays in force") {
		t.Errorf("the warnings are %q", warnings)
	}
}

func TestADamagedRevocationCostsNoOtherAndNoStart(t *testing.T) {
	cluster, dataDir := identitytest.New(t, 1), t.TempDir()
	first, second := revoke(t, cluster, "first"), revoke(t, cluster, "second")
	damaged := bytes.Clone(first)
	// Another digit of base64, within the signature.
	at := bytes.IndexByte(damaged, '\n') + 50
	damaged[at] = map[bool]byte{false: 'A', true: 'B'}[damaged[at] == 'A']
	path := filepath.Join(dataDir, revocation.File)
	check(t, vfs.WriteFile(path, append(damaged, second...)))

	n := start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "depot"), DataDir: dataDir})
	if held := n.Credentials().Revocations(); !bytes.Equal(held, second) {
		t.Errorf("the node holds\n%s", held)
	}
	check(t, n.LearnRevocations(first))
	if saved, err := os.ReadFile(path); !bytes.Equal(saved, append(first, second...)) {
		t.Errorf("the file has\n%s%v", saved, err)
	}
}

func TestARevocationIsSavedOnceTheFolderIsRepaired(t *testing.T) {
	cluster, dataDir := identitytest.New(t, 1), t.TempDir()
	n := start(t, Config{Credentials: cluster.Credentials(identity.Receiver, "depot"), DataDir: dataDir})
	path := filepath.Join(dataDir, revocation.File)
	check(t, os.MkdirAll(filepath.Join(path, "in the way"), 0o700))
	check(t, n.LearnRevocations(revoke(t, cluster, "thief")))
	wantError(t, n.revocations.SaveError(), revocation.File)

	check(t, os.Rename(path, path+".moved"))
	eventually(t, "the revocation is saved", func() bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist) && n.revocations.SaveError() == nil
	})
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	cluster := identitytest.New(t, 1)
	n := start(t, Config{Credentials: cluster.Core(0)})
	// A busy machine may take the whole of a short life for the handshake.
	var conn *transport.Conn
	var expiry time.Time
	for validity := 2 * time.Second; conn == nil || ping(conn) != nil; validity *= 2 {
		if validity > time.Minute {
			t.Fatal("no connection works")
		}
		file, err := cluster.Issue(identity.Request{Role: identity.Client, Name: "brief", Validity: validity})
		check(t, err)
		if brief, err := identity.Parse(file); err == nil {
			conn, expiry = dial(t, brief, n, Submit), brief.Self().Expiry
		}
	}
	for ping(conn) == nil {
		if time.Sleep(50 * time.Millisecond); time.Since(expiry) > 20*time.Second {
			t.Fatal("the connection outlives the certificate")
		}
	}
	if left := time.Until(expiry); left > 0 {
		t.Errorf("the connection ended %v before the certificate", left)
	}
}
