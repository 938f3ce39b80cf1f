package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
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
	old := must(folder.Authority.Issue(identity.Request{Name: "a", Role: identity.Core, Issued: time.Now().Add(-12 * time.Hour)}))(t)
	equal(t, "the error of writing an old file", os.WriteFile(folder.CredentialsFile("a"), old, 0o600), nil)
	former := start(issued())
	succeeds(t, "", "cores", "replace", "--authority", dir, "a", former.Address())
	spare, newKey := issued(), []string{"issue", "--authority", dir, "--renew", "core", "a"}

	succeeds(t, "", "renew", "--authority", dir, "--credentials", folder.CredentialsFile(admin.FirstOperator), "--cores", former.Address(), "--valid", "900d")
	if left := time.Until(former.Credentials().Self().Expiry); left < 800*24*time.Hour {
		t.Errorf("the running core has %v left", left)
	}
	if !slices.ContainsFunc(must(folder.Renewals())(t), func(c identity.Certificate) bool { return c.Name == "a" && c.Spare.Since == 0 }) {
		t.Error("the folder has no renewal for the running core")
	}
	succeeds(t, "", newKey...)
	if is := issued().Self(); spare.CheckRevoked(is) == nil || !is.Issued.After(former.Credentials().Self().Issued) {
		t.Errorf("the new key's time of issue, %v, is not between the old key's and the spare's", is.Issued)
	}
	equal(t, "the machine of the new key", issued().Self().Spare, former.Credentials().Self().Spare)
	equal(t, "that the new key lasts its full time", time.Until(issued().Self().Expiry) > identity.DefaultValidity-6*time.Hour, true)
	equal(t, "the revocation of the running core", issued().CheckRevoked(former.Credentials().Self()), nil)
	if _, err := folder.Revoke(former.Credentials(), []string{"a"}, true); err == nil || !strings.Contains(err.Error(), "unused spare") {
		t.Errorf("a revocation that would leave the spare's file valid: %v", err)
	}

	former.Close()
	if _, err := folder.FindMachine(t.Context(), "a", nil); err == nil || !strings.Contains(err.Error(), "give --cores") {
		t.Errorf("with no machine running: %v", err)
	}
	succeeds(t, "", append(newKey, "--cores", start(spare).Address())...)
	equal(t, "the machine of the new key", issued().Self().Spare, spare.Self().Spare)
	equal(t, "the other machines", len(must(filepath.Glob(filepath.Join(dir, "machines", "a", "*")))(t)), 0)
	equal(t, "taking the file out", os.Remove(folder.CredentialsFile("a")), nil)
	fails(t, "put it back", "", newKey...)
}
