package tidewater_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/vfs"
)

// exampleCluster is a real cluster of one core, inside the test's process.
type exampleCluster struct {
	cores                                  []string
	clientCredentials, receiverCredentials string
	stop                                   func()
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// startCluster starts a cluster and commits the commands.
func startCluster(commands ...string) exampleCluster {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "tidewater-example"))
	authority := must(identity.NewAuthority("example", []string{"core"}))
	issue := func(role identity.Role) string {
		path := filepath.Join(dir, string(role)+".pem")
		check(vfs.WriteFile(path, must(authority.Issue(identity.Request{Name: string(role), Role: role}))))
		return path
	}
	credentials, data := must(identity.Load(issue(identity.Core))), filepath.Join(dir, "data")
	check(store.Format(vfs.OS{}, data, store.Identity{Cluster: credentials.Cluster(), Cores: 1}))
	server := must(core.Start(ctx, core.Config{
		Node: node.Config{Credentials: credentials}, Cores: []string{"127.0.0.1:0"}, DataDir: data, MarkDir: filepath.Join(dir, "marks"),
	}))
	c := exampleCluster{
		cores:             []string{server.Status().GetAddress()},
		clientCredentials: issue(identity.Client), receiverCredentials: issue(identity.Receiver),
		stop: func() {
			check(server.Close())
			check(os.RemoveAll(dir))
		},
	}
	client := must(tidewater.Dial(ctx, c.clientCredentials, c.cores))
	defer client.Close()
	for _, command := range commands {
		must(client.Submit(ctx, []byte(command)))
	}
	return c
}

// Go keeps another module from this one's internal packages, so this shows that
// the public ones are enough.
func TestAnotherModuleUsesTheClient(t *testing.T) {
	cluster := startCluster()
	defer cluster.stop()
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS("testdata/othermodule")))
	// It starts from this module's requirements, so that nothing needs to be downloaded.
	for _, name := range []string{"go.mod", "go.sum"} {
		check(os.WriteFile(filepath.Join(dir, name), must(os.ReadFile(name)), 0o600))
	}
	var out []byte
	for _, args := range [][]string{
		{"mod", "edit", "-module=depot.example/app", "-require=tidewater.example/tidewater@v0.0.0", "-replace=tidewater.example/tidewater=" + must(os.Getwd())},
		{"run", ".", cluster.clientCredentials, cluster.receiverCredentials, cluster.cores[0]},
	} {
		command := exec.CommandContext(t.Context(), "go", args...)
		command.Dir = dir
		var err error
		if out, err = command.CombinedOutput(); err != nil {
			t.Fatalf("go %s: %v\n%s", args[0], err, out)
		}
	}
	if got, want := strings.TrimSpace(string(out)), "embedded 1 hello\nremote 1 hello"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
