package rolling

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestANewWritersReportHidesNoOldWriterFromTheCheck(t *testing.T) {
	forEachUpgrade(t, processtest.SmallCluster, func(t *testing.T, u upgrade) {
		c := startCluster(t, u, 1, 0)
		c.roll(c.newer)
		c.succeeds(c.newer, "submit", "--dir", c.Dir, "--timeout", "1m", "a")
		isOld := fmt.Sprint(" reads up to format ", u.format)
		old := c.follow(c.older)
		c.awaitUnready("the writer of the archive main" + isOld)
		c.await(func() []string {
			if c.survey().Nodes[0].Detail.GetAgreement().GetWritersReadFormat() != u.format {
				return []string{"the old writer has not asked for blocks"}
			}
			return nil
		})
		c.await(func() []string { // A report of the old writer may yet follow the first run's.
			c.succeeds(c.newer, "archive", "--dir", c.Dir, "--to", c.archive(), "--register", "main")
			_, stderr, err := c.run(c.newer, "finalize", "--dir", c.Dir, "--check")
			if err == nil {
				t.Fatal("the check passes beside an old writer")
			}
			if !strings.Contains(stderr, "an archive's writer that is connected to core-1"+isOld) {
				return []string{stderr}
			}
			return nil
		})
		old.Stop()
		c.follow(c.newer)
		c.awaitUnready()
	})
}

func TestANewWritersReportHidesNoStoppedOldWriterFromTheCheck(t *testing.T) {
	forEachUpgrade(t, processtest.SmallCluster, func(t *testing.T, u upgrade) {
		c := startCluster(t, u, 1, 0)
		c.roll(c.newer)
		write := func(program string) {
			c.succeeds(c.newer, "submit", "--dir", c.Dir, "--timeout", "1m", "a")
			c.succeeds(program, "archive", "--dir", c.Dir, "--to", c.archive(), "--register", "main")
		}
		isOld := fmt.Sprint("the writer of the archive main reads up to format ", u.format)
		write(c.older)
		c.awaitUnready(isOld)
		write(c.newer)
		c.await(func() []string {
			if archives := c.survey().Archives; len(archives) != 1 || archives[0].ReadsFormat <= u.format {
				return []string{"the status lacks the new writer's report"}
			}
			return nil
		})
		var failure error
		c.await(func() []string {
			_, stderr, err := c.run(c.newer, "finalize", "--dir", c.Dir, "--check")
			if err == nil {
				failure = errors.New("the check passes, although an old writer takes turns with the new one")
			} else if !strings.Contains(stderr, isOld) {
				return []string{stderr}
			}
			return nil
		})
		knownbug.Always(t, "`finalize --check` can miss an old writer that is stopped",
			"the check passes, although an old writer takes turns with the new one", failure)
	})
}
