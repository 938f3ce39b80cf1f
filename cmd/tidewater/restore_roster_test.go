package main

import (
	"os"
	"testing"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestARestoreExpectsTheReceiversThatTheBackupLacks(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d, backup := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0"), t.TempDir()
	core := d.nodes[0]
	succeeds(t, "", "submit", "--dir", d.dir, "first")
	succeeds(t, "", "backup", "--data-dir", core.DataDir, "--to", backup)
	succeeds(t, "", "issue", "--authority", d.dir, "receiver", "joiner")
	d.stop(t)
	equal(t, "the error of removing", os.RemoveAll(core.DataDir), nil)
	succeeds(t, "", "restore", "--from", backup, "--data-dir", core.DataDir, "--authority", d.dir,
		"--credentials", devcluster.CredentialsFile(d.dir, core.Name))
	startDev(t, d.dir, "--cores", "1", "--receivers", "0")
	contains(t, "the fleet", finish(t, program(t, "status", "--dir", d.dir, "--fleet"), "").stdout, "joiner")
}
