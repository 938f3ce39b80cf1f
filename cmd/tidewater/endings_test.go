package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestNoLaterStepVouchesForWhatARevokedCoreHasSigned(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d, to := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "0"), t.TempDir()
	cores := d.nodes.Addresses(identity.Core)
	at := func(core int, args ...string) {
		succeeds(t, "", append(args, "--credentials", devcluster.CredentialsFile(d.dir, devcluster.Operator), "--cores", cores[core])...)
	}
	// The auditor has nothing but a new file.
	verify := func() []string {
		succeeds(t, "", "issue", "--authority", d.dir, "--renew", "monitor", "auditor")
		file := filepath.Join(t.TempDir(), "auditor.pem")
		equal(t, "the error of taking the file out", os.Rename(devcluster.CredentialsFile(d.dir, "auditor"), file), nil)
		return []string{"verify", "--archive", to, "--credentials", file}
	}
	at(0, "submit", "perhaps by a thief")
	at(0, "archive", "--to", to)
	succeeds(t, "", verify()...)
	for _, step := range [][]string{
		{"revoke", "core-1"},
		{"revoke", "core-1"},
		{"cores", "replace", "core-1", cores[0]},
		{"revoke", "--keep-latest", "core-1"},
	} {
		if step = slices.Concat(step, []string{"--authority", d.dir}); step[0] == "revoke" {
			at(1, step...)
		} else {
			succeeds(t, "", step...)
			fails(t, "may be forged", "", "verify", "--archive", to, "--credentials", devcluster.CredentialsFile(d.dir, "core-1"))
		}
		fails(t, "may be forged", "", verify()...)
	}
	at(1, "archive", "--to", to)
	succeeds(t, "", verify()...)
}

func TestRefusedChangesOfTheCoresLeaveTheAuthorityAsItWas(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	taken := d.nodes[0].Address()
	contents := func() (all string) {
		for _, path := range append(must(filepath.Glob(filepath.Join(d.dir, "credentials", "*")))(t), filepath.Join(d.dir, "issued.json")) {
			all += fmt.Sprintf("%s %x\n", path, sha256.Sum256(must(os.ReadFile(path))(t)))
		}
		return all
	}
	unused, release, err := loopback.Reserve(1, 0)
	equal(t, "the error of reserving a port", err, nil)
	defer release()
	succeeds(t, "", "cores", "add", "--dir", d.dir, "removed", unused[0])
	succeeds(t, "", "cores", "remove", "--dir", d.dir, "removed")
	before := contents()
	fails(t, "refused", "", "cores", "add", "--dir", d.dir, "removed", taken)
	fails(t, "refused", "", "cores", "add", "--dir", d.dir, "new", taken)
	fails(t, "was removed", "", "cores", "replace", "--authority", d.dir, "removed", unused[0])
	equal(t, "the folder", contents(), before)
}
