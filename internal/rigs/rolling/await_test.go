package rolling

import (
	"testing"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

func TestAwaitWorksAfterGoingBackWithANameAtACore(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format5)}, 1, 1)
	c.restart(0, c.newer)
	c.succeeds(c.newer, "submit", "--dir", c.Dir, "--timeout", "1m", "a")
	for _, n := range c.Nodes {
		c.succeeds(c.newer, "tail", "--dir", c.Dir, "--node", n.Name, "--name", "dispatch", "--from", "1", "--count", "1")
	}
	await := []string{"await", "--dir", c.Dir, "--index", "1", "--name", "dispatch", "--timeout", "1m"}
	c.succeeds(c.newer, "expect", "--dir", c.Dir, c.Nodes[1].Name+"/dispatch")
	c.succeeds(c.newer, await...) // which puts the core's name in the roster
	c.restart(0, c.older)
	c.succeeds(c.older, await...)
}
