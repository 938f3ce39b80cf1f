package rolling

import (
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestTrimsBesideAnArchiveRollForthAndBack(t *testing.T) {
	forEachUpgrade(t, processtest.SmallCluster, func(t *testing.T, u upgrade) {
		c := startCluster(t, u, 3, 0)
		trim := func(before string) {
			c.succeeds(c.older, "submit", "--dir", c.Dir, "a", "b", "c")
			c.succeeds(c.newer, "archive", "--dir", c.Dir, "--to", c.archive(), "--register", "main")
			c.succeeds(c.newer, "trim", "--dir", c.Dir, "--before", before, "--yes")
		}
		c.roll(c.newer, 1, 2)
		trim("2")
		c.roll(c.newer, 0)
		trim("5")
		c.roll(c.older) // These replay the question and its answer.
		trim("8")
	})
}
