package rolling

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

func TestASpareAndARevocationBesideCoresOfTheLastRelease(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format5)}, 3, 0)
	authority := c.copyOfAuthority()
	at := func(core int, args ...string) []string {
		return append(args, "--credentials", c.credentials(devcluster.Operator), "--cores", c.Nodes[core].Address())
	}
	replace := []string{"cores", "replace", "--authority", authority, "core-1", c.Nodes[0].Address()}
	c.succeeds(c.newer, at(0, "renew", "--authority", authority)...)
	c.succeeds(c.newer, replace...)
	c.fails("keeps only the spare's renewal", c.newer, at(0, "renew", "--authority", authority, "--valid", "900d")...)

	c.succeeds(c.newer, at(0, "submit", "perhaps by a thief")...)
	c.succeeds(c.newer, at(0, "archive", "--to", c.archive(), "--register", "main")...)
	c.succeeds(c.newer, at(1, "revoke", "--authority", authority, "core-1")...)
	c.succeeds(c.newer, replace...)
	c.succeeds(c.older, at(1, "revoke", "--authority", authority, "--keep-latest", "core-1")...)
	c.fails("may be forged", c.newer, at(1, "verify", "--archive", c.archive())...)
	c.succeeds(c.older, at(2, "submit", "the cores go on")...)
}

func TestRenewFailsIfALoneCoreOfTheLastReleaseStaysExpiredBesideASpare(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format5)}, 1, 0)
	c.Processes[0].Stop()
	folder, err := admin.OpenFolder(c.Dir)
	c.must(err)
	expired, err := folder.Authority.Issue(identity.Request{Name: "core-1", Role: identity.Core, Issued: time.Now().Add(-2 * time.Hour), Validity: time.Hour})
	c.must(err)
	c.must(os.WriteFile(c.credentials("core-1"), expired, 0o600))
	authority := c.copyOfAuthority()
	c.restart(0, c.older)
	c.succeeds(c.newer, "cores", "replace", "--authority", authority, "core-1", c.Nodes[0].Address())
	c.await(func() []string { // until the core listens
		_, stderr, err := c.run(c.newer, "renew", "--authority", authority, "--expired", "--valid", "900d",
			"--credentials", c.credentials(devcluster.Operator), "--cores", c.Nodes[0].Address())
		if err == nil {
			t.Fatal("renew has succeeded, although the core keeps only its spare's renewal")
		}
		if !strings.Contains(stderr, "keeps only the spare's renewal") {
			return []string{stderr}
		}
		return nil
	})
}

// copyOfAuthority returns a folder in which changes leave the cores' own files as they are.
func (c *cluster) copyOfAuthority() string {
	authority := c.TempDir()
	c.must(os.CopyFS(filepath.Join(authority, "credentials"), os.DirFS(filepath.Join(c.Dir, "credentials"))))
	c.must(os.Link(filepath.Join(c.Dir, "authority.pem"), filepath.Join(authority, "authority.pem")))
	return authority
}
