package main

import (
	"os"
	"path/filepath"
	"testing"
)

// Only a name's latest key is renewed, so a fleet would expire if its growth replaced the keys in the folder.
func TestALargerCountLeavesTheFleetsKeysAlone(t *testing.T) {
	dir := t.TempDir()
	run := func(args ...string) error {
		return must(newParser(t.Context(), &commandLine{}).Parse(append(args, "--authority", dir)))(t).Run()
	}
	file := func(name string) string {
		return string(must(os.ReadFile(filepath.Join(dir, "credentials", name+".pem")))(t))
	}
	equal(t, "init", run("init", "a"), nil)
	equal(t, "the first depot", run("issue", "receiver", "d", "--count", "1"), nil)
	first := file("d-0001")
	equal(t, "one more", run("issue", "receiver", "d", "--count", "2"), nil)
	equal(t, "the first file is as it was", file("d-0001") == first, true)
	file("d-0002")
	equal(t, "none more is an error", run("issue", "receiver", "d", "--count", "2") != nil, true)
}
