package main

import (
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/devcluster"
	"tidewater.example/tidewater/lease"
)

func TestKeysDocs(t *testing.T) { runConsoleBlocks(t, "keys.md") }

// sendersAndKeys returns those in what tail --json printed.
func sendersAndKeys(printed string) string {
	var all []string
	for _, found := range regexp.MustCompile(`"sender":"(.*?)","key":"(.*?)"`).FindAllStringSubmatch(printed, -1) {
		all = append(all, found[1]+":"+found[2])
	}
	return strings.Join(all, " ")
}

func TestKeysOnTheCommandLine(t *testing.T) {
	s := newSite(t)
	succeeds(t, "", "issue", "--authority", s.Dir, "client", "east", "--allow", "east/", "--allow", lease.Key("e,"))
	succeeds(t, "", "issue", "--authority", s.Dir, "client", "east", "--renew", "--no-publish")
	fails(t, "every key", "", "issue", "--authority", s.Dir, "client", "any", "--allow", "")
	fails(t, "only a client's", "", "issue", "--authority", s.Dir, "operator", "boss", "--allow", "east/")
	east := func(more ...string) []string {
		core := strings.TrimPrefix(s.Nodes[0].API, "https://")
		return append([]string{"submit", "--credentials", devcluster.CredentialsFile(s.Dir, "east"), "--cores", core}, more...)
	}
	first := succeeds(t, "a\n", east("--key", "east/å", "--session", "s")...)
	fails(t, "has other commands", "a\n", east("--key", "east/b", "--session", "s")...)
	fails(t, "do not allow", "a\n", east("--key", "west/1")...)
	fails(t, "has none", "a\n", east()...)
	fails(t, "255 bytes", "a\n", east("--key", strings.Repeat("k", 256))...)
	succeeds(t, `{"data":"","key":"east/2"}`+"\n"+`{"data":""}`, east("--json", "--key", "east/3")...)

	printed := succeeds(t, "", "tail", "--dir", s.Dir, "--json", "--from", strings.TrimSpace(first), "--count", "3")
	equal(t, "the commands", sendersAndKeys(printed), "east:east/å east:east/2 east:east/3")
	copies := succeeds(t, printed, "submit", "--dir", s.Dir, "--json")
	printed = succeeds(t, "", "tail", "--dir", s.Dir, "--json", "--from", strings.Fields(copies)[0], "--count", "3")
	equal(t, "their copies", sendersAndKeys(printed), "client:east/å client:east/2 client:east/3")

	acquire := func(name string) error {
		request := &v1.AcquireRequest{Name: name, Holder: "ada", Id: "1", Ttl: anHour}
		_, err := s.leaseClient("east").Acquire(s.ctx, connect.NewRequest(request))
		return err
	}
	serveLeases(s).until(func() error { return acquire("e,1") })
	equal(t, "the answer for another lease", connect.CodeOf(acquire("west")), connect.CodePermissionDenied)

	succeeds(t, "", "issue", "--authority", s.Dir, "client", "east", "--renew", "--allow-all")
	succeeds(t, "a\n", east()...)
}
