package main

import "testing"

func TestALocalClusterLosesACoreAndReopens(t *testing.T) {
	d := startDev(t, t.TempDir(), "--cores", "3", "--receivers", "1")
	succeeds(t, "", "cores", "remove", "core-3", "--dir", d.dir)
	fails(t, "core-2 is a core already", "", "cores", "add", "core-2", "127.0.0.1:1", "--dir", d.dir)
	fails(t, "another role", "", "cores", "add", "receiver-1", "127.0.0.1:1", "--dir", d.dir)
	fails(t, "that others can dial", "", "cores", "add", "core-4", ":7400", "--dir", d.dir)
	d.stop(t)
	d = startDev(t, d.dir)
	equal(t, "nodes after reopening", len(d.nodes), 3)
	equal(t, "a commit of the other two", succeeds(t, "", "submit", "--dir", d.dir, "a"), "1\n")
}
