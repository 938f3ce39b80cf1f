package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/storage/archive"
)

func TestRestoreRefusesAnEpochThatIsGivenAsToExport(t *testing.T) {
	s, to := newSite(t), filepath.Join(t.TempDir(), "archive")
	write := func() (epoch string) {
		succeeds(t, "", "archive", "--dir", s.Dir, "--to", to)
		return fmt.Sprint(must(archive.OpenHistory(s.ctx, archive.Folder(to), 0, nil))(t).Bootstrap.Epoch.Number)
	}
	s.submit("undone")
	undone := write()
	s.restoreAll()
	s.submit("b3")
	newest := write()
	restoring := func(flags ...string) []string {
		return append([]string{"restore", "--from", to, "--data-dir", filepath.Join(t.TempDir(), "data"),
			"--credentials", devcluster.CredentialsFile(s.Dir, s.Nodes[0].Name)}, flags...)
	}
	fails(t, "give --of-epoch "+undone, "", restoring("--epoch", undone)...)
	for _, flags := range [][]string{{"--of-epoch", undone}, {"--epoch", newest}, {"--epoch", "2"}} {
		succeeds(t, "", restoring(flags...)...)
	}
}
