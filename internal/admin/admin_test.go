package admin

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantText(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("want %q in:\n%s", part, text)
		}
	}
}

// bind returns a node that takes connections and says nothing, until Serve.
func bind(t *testing.T, credentials *identity.Credentials) *node.Node {
	t.Helper()
	n, err := node.New(node.Config{Credentials: credentials, Listen: "127.0.0.1:0", Network: virtual.Network(t)})
	check(t, err)
	t.Cleanup(n.Close)
	return n
}

func serve(t *testing.T, credentials *identity.Credentials, describe func(*v1.NodeStatus)) *node.Node {
	t.Helper()
	n := bind(t, credentials)
	n.Describe(describe)
	n.Serve()
	return n
}

func table(t testing.TB, r Report) string {
	var text strings.Builder
	check(t, r.WriteTable(&text))
	return text.String()
}

func TestSurveyFindsTheCoresAndSaysWhatIsWrong(t *testing.T) {
	cluster := identitytest.New(t, 5)
	var cores []*node.Node
	var peers []*v1.CorePeer
	for i := range 5 {
		cores = append(cores, bind(t, cluster.Core(i)))
		peers = append(peers, &v1.CorePeer{Name: cores[i].Name(), Address: cores[i].Address(), Connected: i < 3})
	}
	for i, core := range cores[:3] {
		core.Describe(func(s *v1.NodeStatus) {
			s.LastIndex = uint64(100 + i)
			s.Agreement = &v1.Agreement{Leader: "core-2", Ballot: 9, Leading: i == 1, Voting: true, Cores: peers}
			if i == 2 { // a former leader that has not heard the news
				s.Agreement.Leader, s.Agreement.Ballot, s.Agreement.Leading = "core-3", 8, true
			}
		})
		core.Serve()
	}
	cores[4].Close() // and cores[3] hangs

	client := Client{Credentials: cluster.Credentials(identity.Monitor, "watcher")}
	r := client.Survey(t.Context(), []Target{{Role: identity.Core, Address: cores[0].Address()}}, false)
	wantText(t, table(t, r), "leader core-2, last index 102, 3 of 5 cores voting",
		"one more failure stops commits", "core-4: no answer in time", "core-5: nothing listens")
	text, err := json.Marshal(r)
	check(t, err)
	wantText(t, string(text), `"leader":"core-2","last_index":102`, `"state":"down"`, `"certificate_expiry"`)

	cores[1].Close()
	r = client.Survey(t.Context(), []Target{{Role: identity.Core, Address: cores[1].Address()}}, false)
	if wantText(t, table(t, r), "leader none", "nothing commits with fewer than 3"); r.Answered() {
		t.Error("a closed node answered")
	}
}

func TestFolderIssuesRenewsAndRevokes(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "authority")
	_, err := OpenFolder(dir)
	wantText(t, err.Error(), "tidewater init")
	_, err = CreateFolder(dir, "keelhaul", []string{"east-1"})
	check(t, err)
	_, err = CreateFolder(dir, "keelhaul", []string{"east-1"})
	wantText(t, err.Error(), "already holds")
	folder, err := OpenFolder(dir)
	check(t, err)
	load := func(name string) *identity.Credentials {
		c, err := identity.Load(folder.CredentialsFile(name))
		check(t, err)
		return c
	}

	request, names := identity.Request{Role: identity.Client}, []string{"app"}
	check(t, folder.Issue(request, names, false))
	stolen := load("app").Self()
	wantText(t, folder.Issue(request, names, false).Error(), "add --renew")
	check(t, folder.Issue(request, names, true))

	_, err = folder.Revoke(load(FirstOperator), []string{FirstOperator}, false)
	wantText(t, err.Error(), "the credentials in use")
	revocations, err := folder.Revoke(load(FirstOperator), names, true)
	check(t, err)
	core := bind(t, load("east-1"))
	core.Serve()
	if o := (Client{Credentials: load(FirstOperator)}).Revoke(t.Context(), []string{core.Address()}, revocations)[0]; o.Err != nil || o.Value != 1 {
		t.Fatalf("the core answered %+v", o)
	}
	check(t, folder.Issue(identity.Request{Role: identity.Receiver}, []string{"newcomer"}, false))
	for _, c := range []*identity.Credentials{core.Credentials(), load("newcomer")} {
		if c.CheckRevoked(stolen) == nil || c.CheckRevoked(load("app").Self()) != nil {
			t.Errorf("%s should refuse the old credentials, and only those", c.Self())
		}
	}
}

func TestTrimReportsEachCore(t *testing.T) {
	cluster := identitytest.New(t, 3)
	var addresses []string
	for i, failure := range []error{nil, errors.New("the disk failed"), nil} {
		core := bind(t, cluster.Core(i))
		core.Describe(func(s *v1.NodeStatus) { s.LastIndex = uint64(50 - i) })
		core.HandleTrim(func(_ context.Context, r *v1.TrimRequest) (uint64, error) {
			before := r.GetBeforeIndex()
			return before - 1, failure
		})
		core.Serve()
		addresses = append(addresses, core.Address())
	}
	outcomes := Client{Credentials: cluster.Credentials(identity.Operator, "admin")}.Trim(t.Context(), addresses, 50, false)
	if outcomes[0].Err != nil || outcomes[0].Value != 49 {
		t.Errorf("the first core answered %+v", outcomes[0])
	}
	wantText(t, outcomes[1].Err.Error(), "the disk failed")
	wantText(t, outcomes[2].Err.Error(), "index 50 is beyond the log, which ends at 48")
}

func TestReportWarnsOfTheCallersOwnExpiry(t *testing.T) {
	credentials := identitytest.New(t, 1).Credentials(identity.Operator, "admin")
	r := newReport(credentials, nil, credentials.Self().Expiry.Add(-24*time.Hour))
	wantText(t, table(t, r), "those of operator admin, end at")
}
