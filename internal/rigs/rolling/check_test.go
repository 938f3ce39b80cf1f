package rolling

import (
	"fmt"
	"strings"
	"testing"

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
