package rolling

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

func TestASpareAndARevocationBesideCoresOfTheLastRelease(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format5)}, 3, 0)
	authority := t.TempDir() // The cores' own files must stay as they are.
	c.must(os.CopyFS(filepath.Join(authority, "credentials"), os.DirFS(filepath.Join(c.Dir, "credentials"))))
	c.must(os.Link(filepath.Join(c.Dir, "authority.pem"), filepath.Join(authority, "authority.pem")))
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
