package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/loopback"
)

// The receiver knows the cores only from its data folder.
func TestALeaseServiceStartsAfterAllGivenCoresHaveMoved(t *testing.T) {
	site := newSite(t)
	former, release, err := loopback.Reserve(1, 0)
	equal(t, "the error of reserving an address", err, nil)
	t.Cleanup(release)
	dir, argv := site.Nodes[3].DataDir, site.Nodes[3].Argv
	cores := &argv[slices.Index(argv, "--cores")+1]
	equal(t, "the error of saving the cores", os.WriteFile(filepath.Join(dir, "cores.txt"), []byte(strings.ReplaceAll(*cores, ",", "\n")), 0o600), nil)
	*cores = former[0]
	must(serveLeases(site).acquire("ada"))(t)
}
