package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestARestoreKeepsTheRenewals(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d, backup := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0"), t.TempDir()
	core, installed := d.nodes[0], filepath.Join(t.TempDir(), "brief.pem")
	succeeds(t, "", "submit", "--dir", d.dir, "first")
	succeeds(t, "", "backup", "--data-dir", core.DataDir, "--to", backup)
	succeeds(t, "", "issue", "--authority", d.dir, "client", "brief", "--valid", "2s")
	issued := must(os.ReadFile(devcluster.CredentialsFile(d.dir, "brief")))(t)
	equal(t, "the error of copying", os.WriteFile(installed, issued, 0o600), nil)
	time.Sleep(time.Until(must(identity.Load(installed))(t).Self().Expiry) + time.Second)
	succeeds(t, "", "renew", "--authority", d.dir, "--credentials", devcluster.CredentialsFile(d.dir, devcluster.Operator),
		"--cores", core.Address(), "--valid", "1h", "brief")
	d.stop(t)
	equal(t, "the error of removing", os.RemoveAll(core.DataDir), nil)
	succeeds(t, "", "restore", "--from", backup, "--data-dir", core.DataDir, "--credentials", devcluster.CredentialsFile(d.dir, core.Name))
	background(t, core.Argv[1:]...)
	succeeds(t, "", "found", "--dir", d.dir)
	succeeds(t, "", "submit", "--dir", d.dir, "second")
	succeeds(t, "", "submit", "--credentials", installed, "--cores", core.Address(), "third")
}
