package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/operator/admin"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/server/node"
	"tidewater.example/tidewater/internal/server/rpc"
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
