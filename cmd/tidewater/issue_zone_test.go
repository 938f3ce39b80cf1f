package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
)

func TestANodeIsInTheZoneOfItsCredentials(t *testing.T) {
	dir := t.TempDir()
	run := func(args ...string) error {
		return must(newParser(t.Context(), &commandLine{}).Parse(append(args, "--authority", dir)))(t).Run()
	}
	zoneOf := func(name, flag string) string {
		credentials := must(identity.Load(filepath.Join(dir, "credentials", name+".pem")))(t)
		n := must(node.New(node.Config{Credentials: credentials, Listen: "127.0.0.1:0", Zone: flag}))(t)
		defer n.Close()
		return n.Status().GetZone()
	}
	config := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(config, []byte("zone: north\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		args       []string
		name, zone string
	}{
		{[]string{"init", "a"}, "a", ""},
		{[]string{"issue", "--renew", "core", "a", "--zone", "east"}, "a", "east"},
		{[]string{"issue", "receiver", "d", "--count", "2", "--zone", "Zürich 1"}, "d-0002", "Zürich 1"},
		{[]string{"issue", "--renew", "receiver", "d", "--count", "2"}, "d-0002", "Zürich 1"},
		{[]string{"issue", "--renew", "receiver", "d-0002", "--config", config}, "d-0002", "Zürich 1"},
		{[]string{"issue", "--renew", "receiver", "d-0003"}, "d-0003", ""},
		{[]string{"issue", "--renew", "receiver", "d-0002", "--zone", "west"}, "d-0002", "west"},
		{[]string{"issue", "--renew", "receiver", "d-0002", "--zone", ""}, "d-0002", ""},
	} {
		if err := run(step.args...); err != nil {
			t.Fatal(step.args, err)
		}
		equal(t, strings.Join(step.args, " "), zoneOf(step.name, ""), step.zone)
	}
	equal(t, "the flag wins", zoneOf("d-0001", "moved"), "moved")

	for failure, args := range map[string][]string{
		"only cores and receivers": {"issue", "client", "app", "--zone", "east"},
		"d-0004 is new":            {"issue", "--renew", "receiver", "d", "--count", "4"},
		"at most 64 bytes":         {"issue", "receiver", "e", "--zone", strings.Repeat("x", 65)},
		"a space at one end":       {"issue", "receiver", "e", "--zone", "east "},
		"does not show":            {"issue", "receiver", "e", "--zone", "\ufeffeast"},
	} {
		if err := run(args...); err == nil || !strings.Contains(err.Error(), failure) {
			t.Errorf("%q: %v", args, err)
		}
	}
}
