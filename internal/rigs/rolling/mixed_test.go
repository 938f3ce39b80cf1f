package rolling

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/agreement/record"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/storage/vfs"
	"tidewater.example/tidewater/internal/stream"
)

func TestBothReleasesRestoreABackupAlike(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format5)}, 1, 0)
	core := c.Nodes[0]
	restore := func(program, from, to string, flags ...string) record.Charter {
		c.succeeds(program, append([]string{"restore", "--yes", "--from", from, "--data-dir", to, "--credentials", c.credentials(core.Name)}, flags...)...)
		report, err := store.Verify(vfs.OS{}, to)
		c.must(err)
		return report.Charter
	}
	backUp := func() string {
		c.succeeds(c.older, "submit", "--dir", c.Dir, "a command")
		backup := filepath.Join(t.TempDir(), "backup")
		c.await(func() []string { // A command that is only accepted would count as the next epoch's own.
			c.must(os.RemoveAll(backup))
			report, stderr, err := c.run(c.older, "backup", "--data-dir", core.DataDir, "--to", backup)
			if err != nil || strings.Contains(report, "accepted") || !strings.Contains(report, "holds     all") {
				return []string{report, stderr}
			}
			return nil
		})
		c.Processes[0].Stop()
		return backup
	}
	goBack := func(backup string, flags ...string) {
		c.must(os.RemoveAll(core.DataDir))
		restore(c.older, backup, core.DataDir, flags...)
		c.restart(0, c.older)
		c.awaitHealth()
	}
	goBack(backUp())
	backup := backUp()
	var first struct{ Time string } // The block that registered its client is earlier.
	c.must(json.NewDecoder(strings.NewReader(c.succeeds(c.older, "export", "--data-dir", backup))).Decode(&first))
	goBack(backup, "--until", first.Time)
	backup = backUp()
	var failure error
	if !restore(c.older, backup, t.TempDir()).DraftedLike(restore(c.newer, backup, t.TempDir())) {
		failure = errors.New("the two logs cannot found one history")
	}
	knownbug.Always(t, "Cores that were restored by different releases may not meet", failure)
}
