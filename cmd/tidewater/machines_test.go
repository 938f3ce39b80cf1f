package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/server/node"
)

func TestARenewalAfterAnUnusedSpareFitsTheRunningCore(t *testing.T) {
	dir := t.TempDir()
	folder := must(admin.CreateFolder(dir, "test", []string{"a"}))(t)
	issued := func() *identity.Credentials {
		return must(identity.Parse(must(os.ReadFile(folder.CredentialsFile("a")))(t)))(t)
	}
	start := func(credentials *identity.Credentials) *node.Node {
		n := must(node.New(node.Config{Credentials: credentials, Listen: "127.0.0.1:0"}))(t)
		t.Cleanup(n.Close)
		n.Serve()
		return n
	}
	former := start(issued())
	succeeds(t, "", "cores", "replace", "--authority", dir, "a", former.Address())
	spare, newKey := issued(), []string{"issue", "--authority", dir, "--renew", "core", "a"}

	succeeds(t, "", "renew", "--authority", dir, "--credentials", folder.CredentialsFile(admin.FirstOperator), "--cores", former.Address(), "--valid", "900d")
	if left := time.Until(former.Credentials().Self().Expiry); left < 800*24*time.Hour {
		t.Errorf("the running core has %v left", left)
	}
	succeeds(t, "", newKey...)
	equal(t, "the machine of the new key", issued().Self().Spare, former.Credentials().Self().Spare)
	equal(t, "the revocation of the running core", issued().CheckRevoked(former.Credentials().Self()), nil)

	former.Close()
	if _, err := folder.FindMachine(t.Context(), "a", nil); err == nil || !strings.Contains(err.Error(), "give --cores") {
		t.Errorf("with no machine running: %v", err)
	}
	succeeds(t, "", append(newKey, "--cores", start(spare).Address())...)
	equal(t, "the machine of the new key", issued().Self().Spare, spare.Self().Spare)
	equal(t, "the other machines", len(must(filepath.Glob(filepath.Join(dir, "machines", "a", "*")))(t)), 0)
}
