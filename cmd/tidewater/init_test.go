package main

import (
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestInitAndIssue(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	for _, test := range []struct {
		lines      []string
		name, want string // whose credentials should result, and a part of their description
		failure    string // or else a part of the last line's error
	}{
		{lines: []string{"init"}, name: "core-7", want: "core core-7 of core-1 core-2"},
		{lines: []string{"init a,b c"}, name: "operator", want: "operator operator of a b c"},
		{lines: []string{"init a", "issue receiver depot --count 12"}, name: "depot-0012", want: "receiver depot-0012"},
		{lines: []string{"init a", "issue --renew core a"}, name: "a", want: "core a"},
		{lines: []string{"init a", "issue client App", "issue --renew client app"}, name: "App", want: "client App"},
		{lines: []string{"init a", "issue client App", "issue client app"}, failure: "App has credentials already"},
		{lines: []string{"init a", "issue receiver A"}, failure: "the name of a core"},
		{lines: []string{"init a A b"}, failure: "two cores are named A"},
		{lines: []string{"init a", "issue receiver Core.tidewater.internal"}, failure: "could pass for core.tidewater.internal"},
		{lines: []string{"init a", "issue receiver d --host *.Tidewater.internal."}, failure: "could pass for core.tidewater.internal"},
		{lines: []string{"init a b c", "issue --renew core a --host B"}, failure: "could pass for b"},
		{lines: []string{"init a", "issue receiver d --host d.example:7400"}, failure: "no host name"},
		{lines: []string{"init a", "issue client app --host app.example"}, failure: "only cores and receivers"},
		{lines: []string{"init a b"}, failure: "1, 3, 5 or 7"},
		{lines: []string{"init operator"}, failure: "the name of a core"},
		{lines: []string{"issue client app"}, failure: "tidewater init"},
		{lines: []string{"init a", "issue client ../app"}, failure: "no valid name"},
		{lines: []string{"init a", "issue client app --count=-1"}, failure: "--count"},
		{lines: []string{"init a", "issue client app --valid=0s"}, failure: "--valid"},
	} {
		dir := t.TempDir()
		var err error
		for _, line := range test.lines {
			command, parseErr := newParser(t.Context(), &commandLine{}).Parse(append(strings.Fields(line), "--authority", dir))
			if parseErr != nil {
				t.Fatal(parseErr)
			}
			err = command.Run()
		}
		if test.failure != "" || err != nil {
			if test.failure == "" || err == nil || !strings.Contains(err.Error(), test.failure) {
				t.Errorf("%q: got %v, want an error with %q", test.lines, err, test.failure)
			}
			continue
		}
		c, err := identity.Load(filepath.Join(dir, "credentials", test.name+".pem"))
		if err != nil {
			t.Fatal(err)
		}
		if got := c.Self().String() + " of " + strings.Join(c.CoreNames(), " "); !strings.Contains(got, test.want) {
			t.Errorf("%q: got %q, want %q", test.lines, got, test.want)
		}
	}
}
