package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/rpc"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestNodeClientTakesNoAcknowledgmentFromAReceiver(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	needs(t, "node")
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1")
	folder := must(admin.OpenFolder(d.dir))(t)
	credentials := must(identity.Parse(must(folder.Authority.Issue(identity.Request{Name: "impostor", Role: identity.Receiver}))(t)))(t)
	impostor := must(node.New(node.Config{Credentials: credentials, Listen: "127.0.0.1:0"}))(t)
	defer impostor.Close()
	impostor.Mount("/tidewater.v1.SubmitService/", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("the client called %s on a receiver", r.URL.Path)
		w.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(w, `{"code": "invalid_argument"}`)
	}), rpc.Access{Roles: identity.Roles()})
	impostor.Serve()

	dir := t.TempDir()
	nodes := slices.Insert(d.nodes, 0, devcluster.Node{Role: identity.Core, API: "https://" + impostor.Address()})
	for _, err := range []error{
		os.WriteFile(filepath.Join(dir, "nodes.json"), must(json.Marshal(nodes))(t), 0o600),
		os.Symlink(filepath.Join(d.dir, "credentials"), filepath.Join(dir, "credentials")),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	o := finish(t, exec.CommandContext(testContext(t), "node", "../../examples/node/main.mjs", dir, "a"), "")
	equal(t, "what the example printed", o, outcome{stdout: "1: a\n"})
}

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
