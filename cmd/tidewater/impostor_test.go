package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

func TestStatusShowsNoRevokedMachineAsACore(t *testing.T) {
	s := newSite(t)
	stolen, operator := s.Nodes[0].Name, filepath.Join(t.TempDir(), "operator.pem")
	issued := must(os.ReadFile(devcluster.CredentialsFile(s.Dir, devcluster.Operator)))(t)
	equal(t, "the error of copying", os.WriteFile(operator, issued, 0o600), nil)
	credentials := must(identity.Parse(must(os.ReadFile(devcluster.CredentialsFile(s.Dir, stolen)))(t)))(t)
	s.kill(0)
	succeeds(t, "", "revoke", "--dir", s.Dir, "--authority", s.Dir, stolen)
	impostor := must(node.New(node.Config{Credentials: credentials, Listen: "127.0.0.1:0"}))(t)
	defer impostor.Close()
	impostor.Serve()

	cores := strings.Join(append(s.Nodes[1:].Addresses(identity.Core), impostor.Address()), ",")
	printed := succeeds(t, "", "status", "--json", "--credentials", operator, "--cores", cores)
	var report struct {
		Nodes []struct{ Address, Error string }
	}
	equal(t, "the error of parsing", json.Unmarshal([]byte(printed), &report), nil)
	for _, n := range report.Nodes {
		if n.Address == impostor.Address() && n.Error == "" {
			t.Error("status takes the word of a machine that two cores know as revoked")
		}
	}
}
