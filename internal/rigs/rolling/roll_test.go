package rolling

import (
	"encoding/json"
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

var timedRate = flag.Int("timed", 0,
	"roll seven cores at so many commands a second, and hold the waits to their limits; the machine must be idle")

const maxCommitGap = 200 * time.Millisecond

func TestAnUpgradeRollsForwardAndBackUnderLoad(t *testing.T) {
	forEachUpgrade(t, processtest.LargeCluster, rollForwardAndBack)
}

func rollForwardAndBack(t *testing.T, u upgrade) {
	cores, receivers, rate := 3, 2, 200
	if *timedRate > 0 {
		cores, receivers, rate = 7, 6, *timedRate
	}
	c := startCluster(t, u, cores, receivers)
	l, writer := c.startLoad(8, rate), c.follow(c.older)
	for _, program := range []string{c.newer, c.older, c.newer} {
		c.roll(program)
		c.must(writer.Exited())
		writer.Stop()
		writer = c.follow(program)
		l.awaitMore(100)
		c.succeeds(program, "archive", "--dir", c.Dir, "--to", c.archive())
		c.hasFormat(u.format)
	}
	c.succeeds(c.older, "verify", "--archive", c.archive())
	c.awaitUnready()
	c.succeeds(c.newer, "finalize", "--dir", c.Dir)
	c.hasFormat(u.format + 1)
	l.awaitMore(100)

	c.roll(c.newer, 0, cores) // The new format is read from a disk, and as history.
	c.Processes[1].Stop()
	c.must(os.RemoveAll(c.Nodes[1].DataDir))
	c.roll(c.newer, 1) // A refill crosses the change.
	l.awaitMore(100)

	gap, lag := l.finish()
	t.Logf("%d commands; the longest gap between commits was %v, wait for a commit %v, and wait from there to a delivery %v",
		len(l.acked), gap, l.longestWait, lag)
	if *timedRate > 0 && (gap > maxCommitGap || lag > stream.Promise) {
		t.Errorf("the limits are %v for a gap, and %v for a delivery", maxCommitGap, stream.Promise)
	}
	c.must(writer.Exited())
	c.succeeds(c.newer, "archive", "--dir", c.Dir, "--to", c.archive())
	l.compare("the archive", c.export("--archive", c.archive()))
	c.Processes[1].Stop()
	c.fails(c.tooOld(), c.older, "verify", "--data-dir", c.Nodes[1].DataDir)
	c.succeeds(c.newer, "verify", "--data-dir", c.Nodes[1].DataDir)
}

// export checks the bytes of each command.
func (c *cluster) export(flags ...string) (commands []event) {
	c.Helper()
	for line := range strings.Lines(c.succeeds(c.newer, append([]string{"export"}, flags...)...)) {
		var command struct {
			Index, Client, Seq uint64
			Data               []byte
		}
		c.must(json.Unmarshal([]byte(line), &command))
		if string(command.Data) != string(payload(command.Client, command.Seq)) {
			c.Fatalf("index %d has other bytes", command.Index)
		}
		commands = append(commands, event{index: command.Index, client: command.Client, seq: command.Seq})
	}
	return commands
}
