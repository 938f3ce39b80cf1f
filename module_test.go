package tidewater_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/long"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/storage/store"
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
	check(coretest.Found(&identitytest.Cluster{Authority: authority}, server))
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

// This follows docs/api.md, with a git repository on this machine in the server's place.
// Go keeps another module from this one's internal packages, so it also shows that the
// public ones are enough.
func TestAnotherModuleUsesTheClient(t *testing.T) {
	long.Test(t)
	cluster := startCluster()
	defer cluster.stop()
	app, server := t.TempDir(), t.TempDir()
	check(os.CopyFS(app, os.DirFS("testdata/othermodule")))
	recipe := func(start string) string {
		return string(regexp.MustCompile("(?s)```sh\n(" + start + ".*?)```").FindSubmatch(must(os.ReadFile("docs/api.md")))[1])
	}
	script := `
		git init -q --bare -b main "$SERVER/ops/tidewater"
		commit() { git -C "$SOURCE" --git-dir "$SERVER/ops/tidewater" --work-tree . "$@"; }
		commit add -A && commit commit -q -m "The working tree"
		export GOPROXY="file://$(go env GOMODCACHE)/cache/download" GOMODCACHE="$SERVER/cache"
		go mod init depot.example/app
		` + recipe("export GOPRIVATE") + `
		go run . "$@"
		export GOBIN="$SERVER/bin"
		` + recipe("go mod edit -tool") + `
		"$GOBIN/tidewater" submit --credentials "$1" --cores "$3" again`
	gitConfig := filepath.Join(server, "config")
	check(os.WriteFile(gitConfig, fmt.Appendf(nil, `[user]
		name = test
		email = test@depot.example
	[protocol]
		allow = never
	[protocol "file"]
		allow = always
	[url "file://%s/"]
		insteadOf = https://git.example.com/
	`, server), 0o600))
	command := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", cluster.clientCredentials, cluster.receiverCredentials, cluster.cores[0])
	// Other modules come from this one's cache, which lacks what only their own tests need: hence -e.
	command.Env = append(os.Environ(), "SOURCE="+must(os.Getwd()), "SERVER="+server, "GIT_CONFIG_GLOBAL="+gitConfig, "GOSUMDB=off", "GOFLAGS=-modcacherw -e")
	var log strings.Builder
	command.Dir, command.Stderr = app, &log
	out, err := command.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &log)
	}
	if got, want := strings.TrimSpace(string(out)), "embedded 1 hello\nremote 1 hello\n2"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
