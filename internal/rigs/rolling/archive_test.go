package rolling

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
)

func TestTrimsBesideAnArchiveRollForthAndBack(t *testing.T) {
	forEachUpgrade(t, processtest.SmallCluster, func(t *testing.T, u upgrade) {
		c := startCluster(t, u, 3, 0)
		write := func(writer string) {
			c.succeeds(writer, "archive", "--dir", c.Dir, "--to", c.archive(), "--register", "main")
		}
		// The trim of v0.5.0 opens the store itself. A later one waits for the writer.
		trim := func(program, writer string, before uint64) {
			c.succeeds(c.older, "submit", "--dir", c.Dir, "a", "b", "c")
			write(writer)
			_, stderr, err := c.run(program, "trim", "--dir", c.Dir, "--before", fmt.Sprint(before), "--yes")
			if err != nil && !strings.Contains(stderr, "nothing is trimmed yet") {
				t.Fatal(stderr)
			}
			if err != nil {
				write(writer)
			}
			c.await(func() (untrimmed []string) {
				for _, n := range c.survey().Nodes {
					if n.Detail.GetOldestIndex() < before-2 { // A block has up to three commands.
						untrimmed = append(untrimmed, n.Name+" has not trimmed")
					}
				}
				return untrimmed
			})
		}
		c.succeeds(c.older, "submit", "--dir", c.Dir, "a", "b", "c")
		c.roll(c.newer, 1, 2)
		trim(c.newer, c.newer, 5) // The writer calls the old core.
		c.roll(c.newer, 0)
		trim(c.newer, c.older, 8)
		trim(c.older, c.newer, 11)
		c.roll(c.older) // These replay the questions and their answers.
		trim(c.older, c.newer, 14)
	})
}
