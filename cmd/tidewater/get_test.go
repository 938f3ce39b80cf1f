package main

import (
	"encoding/json"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestLatestDocs(t *testing.T) { runConsoleBlocks(t, "latest.md", "--latest", "route/") }

func TestGetPrintsWhatTailDoes(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	d := startDev(t, t.TempDir(), "--cores", "1", "--receivers", "2", "--latest", "a,b/", "--latest=-")
	positionIn := func(line string) tidewater.Position {
		var fields struct{ Position string }
		if err := json.Unmarshal([]byte(line), &fields); err != nil {
			t.Fatal(line, err)
		}
		return must(tidewater.ParsePosition(fields.Position))(t)
	}
	o := finish(t, program(t, "get", "--dir", d.dir, "a,b/1", "--json"), "")
	if at := positionIn(o.stdout); o.status != 3 || at.Index != 1 || o.stdout != `{"position":"`+at.String()+`"}`+"\n" {
		t.Errorf("in an empty cluster: %+v", o)
	}

	succeeds(t, "", "submit", "--dir", d.dir, "--key", "a,b/\t\"é", "old", "two\nlines")
	succeeds(t, "", "submit", "--dir", d.dir, "--key", "other", "x")
	tail := succeeds(t, "", "tail", "--dir", d.dir, "--from", "2", "--count", "1", "--json")
	got := succeeds(t, "", "get", "--dir", d.dir, "--node", "receiver-2", "a,b/\t\"é", "--json")
	at := positionIn(got)
	equal(t, "get", got, strings.TrimSuffix(tail, "}\n")+`,"position":"`+at.String()+`"}`+"\n")
	equal(t, "the position", at.Index, 4)
	equal(t, "list --json", succeeds(t, "", "list", "--dir", d.dir, "a,b/", "--json"), tail+`{"position":"`+at.String()+`"}`+"\n")
	equal(t, "list", succeeds(t, "", "list", "--dir", d.dir, "a,b/"), `\a,b/\t"é`+"\t"+`\two\nlines`+"\n")

	for cause, args := range map[string][]string{
		"not within this receiver's --latest": {"other"},
		"a key is empty":                      {""},
		"of 256 bytes":                        {strings.Repeat("-k", 128)[1:] + "k"},
		"a receiver that runs with --latest":  {"a,b/1", "--node", "core-1"},
	} {
		o := finish(t, program(t, append([]string{"get", "--dir", d.dir, "--json", "--timeout", "1h"}, args...)...), "")
		if o.status != 1 || o.stdout != "" || !strings.Contains(o.stderr, cause) {
			t.Errorf("%s: %+v", cause, o)
		}
	}
	fails(t, "--latest needs --data-dir", "", "receiver", "--credentials", devcluster.CredentialsFile(d.dir, "receiver-1"),
		"--cores", d.nodes[0].Address(), "--latest", "a")
}
