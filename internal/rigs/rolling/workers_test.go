package rolling

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/rigs/process"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

// awaitAnswer waits until the newer program's await of an index says a text.
func (c *cluster) awaitAnswer(index, text string, flags ...string) {
	c.Helper()
	c.await(func() []string {
		args := append([]string{"await", "--dir", c.Dir, "--index", index, "--name", "dispatch", "--timeout", "1s"}, flags...)
		stdout, stderr, _ := c.run(c.newer, args...)
		if !strings.Contains(stdout+stderr, text) {
			return []string{stdout + stderr}
		}
		return nil
	})
}

func TestWorkersGetTheirIDsBeforeFinalize(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format6)}, 1, 1)
	const core, receiver = 0, 1
	depot := c.Nodes[receiver].Name
	work := func(name, program string, flags ...string) *process.Process {
		return c.background(name, program, append([]string{"tail", "--node", depot, "--name", "dispatch"}, flags...)...)
	}
	submit := func() string {
		return strings.TrimSpace(c.succeeds(c.newer, "submit", "--dir", c.Dir, "--timeout", "1m", "a"))
	}
	first, second := work("first", c.older), work("second", c.older)
	index := submit()
	c.awaitAnswer(index, "is of v0.5.0")

	c.roll(c.newer, core)
	c.awaitAnswer(index, "shared")
	c.roll(c.newer, receiver)
	index = submit()
	c.awaitAnswer(index, "shared\t"+index) // Both read on.

	first.Stop()
	second.Stop()
	work("north", c.newer, "--worker", "north")
	south := work("south", c.newer, "--worker", "south")
	c.succeeds(c.newer, "retire", "--dir", c.Dir, depot+"/dispatch")
	c.await(func() []string {
		if stdout, _, _ := c.run(c.newer, "status", "--dir", c.Dir, "--json"); !strings.Contains(stdout, "dispatch/south") || !strings.Contains(stdout, "dispatch/north") {
			return []string{stdout}
		}
		return nil
	})
	c.awaitAnswer(index, "applied at 1 of 1")
	c.awaitUnready()

	// Neither an old core nor an old receiver takes one worker for both.
	south.Stop()
	index = submit()
	for _, node := range []int{core, receiver} {
		c.restart(node, c.older)
		c.awaitAnswer(index, "is not applied at 1 of 1", "--declared")
		c.restart(node, c.newer)
	}
}
