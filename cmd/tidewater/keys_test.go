package main

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/rigs/devcluster"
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

func TestTailChoosesCommandsByTime(t *testing.T) {
	dir := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "1").dir
	var times []string
	for _, index := range []string{"1", "2", "3"} { // Each gets a block, and so a time, of its own.
		succeeds(t, "", "submit", "--dir", dir, index)
		var line struct{ Time string }
		printed := succeeds(t, "", "tail", "--dir", dir, "--json", "--from", index, "--count", "1")
		equal(t, "the error of decoding", json.Unmarshal([]byte(printed), &line), nil)
		times = append(times, line.Time)
	}
	equal(t, "a span", succeeds(t, "", "tail", "--dir", dir, "--since", times[1], "--until", times[2]), "2\n")
	equal(t, "with --from", succeeds(t, "", "tail", "--dir", dir, "--from", "2", "--since", times[2], "--count", "1"), "3\n")
	equal(t, "another key", succeeds(t, "", "tail", "--dir", dir, "--key", "k", "--until", times[2]), "")
	fails(t, "before --since", "", "tail", "--dir", dir, "--since", times[1], "--until", times[0])
	fails(t, "goes with neither", "", "tail", "--dir", dir, "--new", "--from", "2")

	printed := make(chan []byte, 1)
	tail := program(t, "tail", "--dir", dir, "--new", "--count", "1")
	go func() {
		out, _ := tail.CombinedOutput() // which tells of a failure
		printed <- out
	}()
	for len(printed) == 0 {
		succeeds(t, "", "submit", "--dir", dir, "new")
	}
	equal(t, "what came next", string(<-printed), "new\n")
}
