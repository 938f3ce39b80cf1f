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
	c := startCluster(t, u, cores, receivers+1, retentionFlags...)
	deadDepot := cores + receivers
	c.dead = c.Nodes[deadDepot].Name
	c.succeeds(c.older, "expect", "--dir", c.Dir, c.dead)
	c.Processes[deadDepot].Kill()
	l := c.startServices(8, rate)
	for _, pass := range []pass{
		{program: c.newer, asInTheGuide: true},
		{program: c.older, asInTheGuide: true, depotsFirst: true},
		{program: c.newer, depotsFirst: true},
	} {
		l.rollAndCheck(pass)
		l.restartPrograms(pass.program)
		c.succeeds(pass.program, "archive", "--dir", c.Dir, "--to", c.archive())
		c.hasFormat(u.format)
	}
	l.checkAwait(c.newer)
	c.succeeds(c.older, "verify", "--archive", c.archive())
	c.awaitUnready(c.dead + " may not: it is silent")
	c.succeeds(c.newer, "finalize", "--dir", c.Dir, "--yes")
	c.hasFormat(u.format + 1)
	l.awaitMore(100)

	c.roll(c.newer, 0, cores) // The new format is read from a disk, and as history.
	c.Processes[1].Stop()
	c.must(os.RemoveAll(c.Nodes[1].DataDir))
	c.roll(c.newer, 1) // A refill crosses the change.
	l.checkReads(c.newer)
	l.checkLeases()
	l.checkAwait(c.newer)
	l.checkRetention()

	c.restart(deadDepot, c.older)
	c.stopsAsTooOld(c.Processes[deadDepot])
	c.dead = ""
	c.roll(c.newer, deadDepot)

	gap, lag := l.finish()
	t.Logf("%d commands; the longest gap between commits was %v, wait for a commit %v, and wait from there to a delivery %v",
		len(l.acked), gap, l.longestWait, lag)
	if *timedRate > 0 && (gap > maxCommitGap || lag > stream.DeliveryDeadline) {
		t.Errorf("the limits are %v for a gap, and %v for a delivery", maxCommitGap, stream.DeliveryDeadline)
	}
	c.must(l.writer.Exited())
	c.succeeds(c.newer, "archive", "--dir", c.Dir, "--to", c.archive())
	l.compare("the archive", c.export("--archive", c.archive()))
	c.Processes[1].Stop()
	c.fails(c.tooOld(), c.older, "verify", "--data-dir", c.Nodes[1].DataDir)
	c.succeeds(c.newer, "verify", "--data-dir", c.Nodes[1].DataDir)
}

// export returns the commands of the load, and checks their bytes.
func (c *cluster) export(flags ...string) (commands []event) {
	c.Helper()
	for line := range strings.Lines(c.succeeds(c.newer, append([]string{"export"}, flags...)...)) {
		var command struct {
			Index, Client, Seq uint64
			Key                string
			Data               []byte
		}
		c.must(json.Unmarshal([]byte(line), &command))
		if command.Key != "" {
			continue
		}
		if string(command.Data) != string(payload(command.Client, command.Seq)) {
			c.Fatalf("index %d has other bytes", command.Index)
		}
		commands = append(commands, event{index: command.Index, client: command.Client, seq: command.Seq})
	}
	return commands
}
