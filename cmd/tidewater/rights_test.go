package main

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestTheRightToPublishIsForNamedApplicationsOnly(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "0")
	ctx := testContext(t)
	// published returns the lines that take a holder's snapshot.
	published := func(file string) string {
		client := must(tidewater.Dial(ctx, file, d.nodes.Addresses(identity.Core)))(t)
		defer client.Close()
		index := must(client.Submit(ctx, nil))(t)
		next := must(first(ctx, t, file, d.nodes[0].Address(), tidewater.From(index)))(t).Next()
		var lines []string
		for _, line := range []string{"leases", "stock", "till", "unnamed"} {
			var err error
			if line == "unnamed" {
				_, err = client.PublishSnapshot(ctx, next, strings.NewReader("[]"))
			} else {
				_, err = client.PublishSnapshotFor(ctx, line, next, strings.NewReader("[]"))
			}
			if !errors.Is(err, tidewater.ErrMayNotPublish) {
				equal(t, "the error of publishing to "+line, err, nil)
				lines = append(lines, line)
			}
		}
		return strings.Join(lines, " ")
	}
	issue := []string{"issue", "--authority", d.dir, "client", "till"}
	issued := func(flags ...string) string { return strings.TrimSpace(succeeds(t, "", append(issue, flags...)...)) }
	equal(t, "the default", published(issued()), "")
	equal(t, "the lines that were named", published(issued("--renew", "--publish", "till,leases")), "leases till")
	equal(t, "the lines after a renewal", published(issued("--renew")), "leases till")
	equal(t, "the lines once others are named", published(issued("--renew", "--publish", "stock")), "stock")
	equal(t, "the lines once the right is taken", published(issued("--renew", "--no-publish")), "")
	equal(t, "an operator's lines", published(devcluster.CredentialsFile(d.dir, devcluster.Operator)), "stock till unnamed")

	// Neither of the ways that skip the publisher's check gets further.
	client := transport.HTTPClientUntil(ctx, must(identity.Load(issued("--renew")))(t), nil, identity.Core)
	contains(t, "the answer to a PUT", put(t, client, d.nodes[0].API+"/snapshot?application=till&index=1&epoch=1&sha256=00"), "permission_denied")
	const heading = `{"application":"till"}`
	contains(t, "the answer to a stream", post(t, client, d.nodes[0].API+"/tidewater.v1.PublishService/Publish", "application/connect+json",
		strings.NewReader("\x00\x00\x00\x00"+string(rune(len(heading)))+heading)), "permission_denied")

	fails(t, "the name of each application", "", append(issue, "--renew", "--publish", "*")...)
	fails(t, "no application's name", "", append(issue, "--renew", "--publish", "a b")...)
	fails(t, "only a client's right", "", "issue", "--authority", d.dir, "receiver", "depot", "--no-publish")
}

func put(t *testing.T, client *http.Client, url string) string {
	response, err := client.Do(must(http.NewRequestWithContext(testContext(t), http.MethodPut, url, nil))(t))
	equal(t, "the error of a PUT", err, nil)
	defer func() { _ = response.Body.Close() }()
	return string(must(io.ReadAll(response.Body))(t))
}

func TestOlderCredentialsPublishAllButLeasesUntilTheyAreRenewed(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	dir := copyOfRelease(t, "format-4")
	file := devcluster.CredentialsFile(dir, "app")
	rights := func() [3]bool {
		self := must(identity.Load(file))(t).Self()
		return [3]bool{self.MayPublish("stock"), self.MayPublish(""), self.MayPublish(identity.Leases)}
	}
	equal(t, "the rights", rights(), [3]bool{true, true, false})
	renewal := finish(t, program(t, "issue", "--authority", dir, "--renew", "client", "app"), "")
	contains(t, "the notice", renewal.stderr, "tidewater issue --renew client app --publish APPLICATION")
	equal(t, "the rights after a renewal", rights(), [3]bool{})
	succeeds(t, "", "issue", "--authority", dir, "--renew", "client", "app", "--publish", "leases")
	equal(t, "the rights after the changelog's step", rights(), [3]bool{false, false, true})
}

func TestTakingARightAwayRevokesTheEarlierFile(t *testing.T) {
	dir := t.TempDir()
	folder := must(admin.CreateFolder(dir, "test", []string{"core-1"}))(t)
	issue := func(flags string) *identity.Credentials {
		succeeds(t, "", append([]string{"issue", "--authority", dir, "--renew", "client", "app"}, strings.Fields(flags)...)...)
		return must(identity.Load(folder.CredentialsFile("app")))(t)
	}
	earlier := issue("")
	for _, step := range []struct {
		flags   string
		revokes bool
	}{
		{"--allow east/7/", true}, {"--allow east/", false}, {"", false}, {"--allow west/", true}, {"--allow-all", false},
		{"--publish a,b", false}, {"--publish a", true}, {"--no-publish", true},
	} {
		later := issue(step.flags)
		must(later.AddRevocations(must(folder.Revocations())(t)))(t)
		equal(t, step.flags+" revokes the earlier file", later.CheckRevoked(earlier.Self()) != nil, step.revokes)
		equal(t, "the new file's revocation", later.CheckRevoked(later.Self()), nil)
		earlier = later
	}
	for _, allow := range []string{"--allow-all", "--allow east/", "--allow east/"} {
		equal(t, "taking the file out", os.Remove(folder.CredentialsFile("app")), nil)
		later := issue(allow)
		must(later.AddRevocations(must(folder.Revocations())(t)))(t)
		equal(t, allow+" revokes a file that was taken out", later.CheckRevoked(earlier.Self()) != nil, later.Self().Allowed != earlier.Self().Allowed)
		earlier = later
	}
}

func TestARenewalKeepsTheRightsOfAFileThatWasTakenOut(t *testing.T) {
	dir := t.TempDir()
	file := must(admin.CreateFolder(dir, "test", []string{"core-1"}))(t).CredentialsFile("app")
	issue := []string{"issue", "--authority", dir, "client", "app"}
	succeeds(t, "", append(issue, "--allow", "east/", "--publish", "maps")...)
	var last identity.Peer
	for range 2 {
		equal(t, "taking the file out", os.Remove(file), nil)
		succeeds(t, "", append(issue, "--renew")...)
		if last = must(identity.Load(file))(t).Self(); last.Allowed.Check("west/") == nil || !last.MayPublish("maps") {
			t.Errorf("the new file is that of %#v", last)
		}
	}

	equal(t, "blocking the file", errors.Join(os.Remove(file), os.MkdirAll(filepath.Join(file, "block"), 0o700)), nil)
	if must(admin.OpenFolder(dir))(t).Issue(identity.Request{Role: identity.Client, Allow: []string{}, Publish: []string{}}, []string{"app"}, true) == nil {
		t.Fatal("a file was written over a folder")
	}
	equal(t, "unblocking it", os.RemoveAll(file), nil)
	succeeds(t, "", append(issue, "--renew")...)
	equal(t, "the keys after an issue that failed", must(identity.Load(file))(t).Self().Allowed, last.Allowed)

	equal(t, "taking the file out", os.Remove(file), nil)
	succeeds(t, "", issue...)
	succeeds(t, "", append(issue, "--renew")...) // Each file carries the revocations before it.
	if must(identity.Load(file))(t).CheckRevoked(last) == nil {
		t.Error("a file that may publish outlasts one that may not")
	}
}

func TestARenewalKeepsTheHostsAndTheZoneOfAFileThatWasTakenOut(t *testing.T) {
	dir := t.TempDir()
	file := must(admin.CreateFolder(dir, "test", []string{"core-1"}))(t).CredentialsFile("depot")
	succeeds(t, "", "issue", "--authority", dir, "receiver", "depot", "--host", "depot.example", "--zone", "west")
	equal(t, "taking the file out", os.Remove(file), nil)
	succeeds(t, "", "issue", "--authority", dir, "--renew", "receiver", "depot")
	equal(t, "the zone", must(identity.Load(file))(t).Self().Zone, "west")
	equal(t, "the hosts", strings.Join(must(identity.FurtherHosts(must(os.ReadFile(file))(t)))(t), ","), "depot.example")
}

func TestAChangeOfRoleRevokesTheEarlierFile(t *testing.T) {
	dir := t.TempDir()
	folder := must(admin.CreateFolder(dir, "test", []string{"core-1"}))(t)
	succeeds(t, "", "issue", "--authority", dir, "operator", "bob")
	earlier := must(identity.Load(folder.CredentialsFile("bob")))(t)
	equal(t, "taking the file out", os.Remove(folder.CredentialsFile("bob")), nil)
	fails(t, "has the role operator", "", "issue", "--authority", dir, "monitor", "bob")
	succeeds(t, "", "issue", "--authority", dir, "--renew", "monitor", "bob")
	must(earlier.AddRevocations(must(folder.Revocations())(t)))(t)
	if earlier.CheckRevoked(earlier.Self()) == nil {
		t.Error("the operator's file outlasts the monitor's issue")
	}
}
