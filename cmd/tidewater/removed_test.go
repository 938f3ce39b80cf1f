package main

// These tests check that what an operator has removed does not come back.

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestRevocationsLastThroughARestore(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := copyOfRelease(t, "format-2")
	data, backup, restored := filepath.Join(dir, "data"), filepath.Join(dir, "later"), filepath.Join(dir, "restored")
	// Now only the core's file of format 2 knows of stolen.
	equal(t, "the error of removing", os.Remove(filepath.Join(dir, "revocations.pem")), nil)
	revoke := []string{"revoke", "--authority", dir, "App"}
	for i := range 300 { // More than fit one metadata change, with names of the greatest length.
		revoke = append(revoke, fmt.Sprintf("%s-%03d", strings.Repeat("d", 59), i))
	}
	_, as, stop := serveReleased(t, dir, data)
	fails(t, "check the spelling", "", as("operator", revoke...)...)
	succeeds(t, "", "backup", "--data-dir", data, "--to", backup)
	stop()

	succeeds(t, "", "restore", "--data-dir", restored, "--credentials", devcluster.CredentialsFile(dir, "core-1"), "--from", backup)
	_, as, stop = serveReleased(t, dir, restored)
	defer stop()
	fails(t, "is revoked", "", as("stolen", "submit", "never")...)
	fails(t, "is revoked", "", as("app", "submit", "never")...)
	equal(t, "the next index", succeeds(t, "", as("operator", "submit", "command 13")...), "13\n")
	inForce := must(identity.ReadRevocations(must(os.ReadFile(filepath.Join(restored, "revocations.pem")))(t)))(t)
	equal(t, "the revoked names", len(inForce), 302)
}

func TestRenewalByCountLeavesOutRevokedNames(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := copyOfRelease(t, "format-2")
	_, as, stop := serveReleased(t, dir, filepath.Join(dir, "data"))
	defer stop()
	issue := func(args ...string) (issued, notes string) {
		o := finish(t, program(t, append([]string{"issue", "--authority", dir, "--renew", "receiver"}, args...)...), "")
		equal(t, "the status of issue", o.status, 0)
		for file := range strings.Lines(o.stdout) {
			issued += strings.TrimSuffix(filepath.Base(file), ".pem\n") + " "
		}
		return issued, o.stderr
	}
	issue("depot", "--count", "5")
	succeeds(t, "", as("operator", "revoke", "--authority", dir, "DEPOT-0002", "depot-0003", "depot-0004")...)
	succeeds(t, "", as("operator", "revoke", "--authority", dir, "--keep-latest", "depot-0005")...)
	equal(t, "the error of removing", os.Remove(devcluster.CredentialsFile(dir, "depot-0003")), nil)
	_, notes := issue("depot-0004")
	contains(t, "the note on a name that is spelled out", notes, "depot-0004 was revoked")

	issued, notes := issue("depot", "--count", "5")
	equal(t, "the renewed names", issued, "depot-0001 depot-0004 depot-0005 ")
	contains(t, "the notes", notes, "depot-0002 is revoked")
	fails(t, "is revoked", "", as("depot-0002", "tail", "--from", "7", "--count", "1")...)
	succeeds(t, "", as("depot-0004", "tail", "--from", "7", "--count", "1")...)
}

// The core is stopped, as the last one left may be, and its log has none of its revocations.
func TestABackupHoldsRevocationsThatTheLogLacks(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := copyOfRelease(t, "format-2")
	backup, restored := filepath.Join(dir, "later"), filepath.Join(dir, "restored")
	succeeds(t, "", "backup", "--data-dir", filepath.Join(dir, "data"), "--to", backup, "--yes")
	succeeds(t, "", "restore", "--data-dir", restored, "--credentials", devcluster.CredentialsFile(dir, "core-1"), "--from", backup, "--yes")
	_, as, stop := serveReleased(t, dir, restored)
	defer stop()
	fails(t, "is revoked", "", as("stolen", "submit", "never")...)
}
