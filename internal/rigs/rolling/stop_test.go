package rolling

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/process"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/stream"
)

func (u upgrade) tooOld() string {
	return fmt.Sprint("this version of tidewater is too old: the cluster has finalized format ", u.format+1)
}

// stopsAsTooOld waits for a process to end by itself.
func (c *cluster) stopsAsTooOld(p *process.Process) {
	c.Helper()
	select {
	case <-p.Done():
	case <-c.ctx.Done():
		c.Fatal("an old program runs on")
	}
	if p.ExitCode() != 1 || !strings.Contains(p.Exited().Error(), c.tooOld()) {
		c.Fatal(p.Exited())
	}
}

// leavesAlone fails the test if some work changes a folder.
func (c *cluster) leavesAlone(dir string, work func()) {
	c.Helper()
	read := func() map[string]string {
		files, folder := map[string]string{}, os.DirFS(dir)
		c.must(fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := fs.ReadFile(folder, path)
			files[path] = string(content)
			return err
		}))
		return files
	}
	before := read()
	work()
	if !maps.Equal(before, read()) {
		c.Errorf("an old program has changed %s", dir)
	}
}

func (c *cluster) allDeliver(want string, program string) {
	c.Helper()
	count := strconv.Itoa(strings.Count(want, "\n"))
	for _, n := range c.Nodes {
		if got := c.succeeds(program, "tail", "--dir", c.Dir, "--node", n.Name, "--count", count); got != want {
			c.Errorf("%s delivers %q", n.Name, got)
		}
	}
}

func TestOldProgramsAreNamedFirstAndThenStopWithoutHarm(t *testing.T) {
	forEachUpgrade(t, processtest.SmallCluster, finalizeBesideOldPrograms)
}

func finalizeBesideOldPrograms(t *testing.T, u upgrade) {
	const oldCore, newReceiver, oldReceiver = 2, 3, 4
	c := startCluster(t, u, 3, 2)
	c.succeeds(c.older, "submit", "--dir", c.Dir, "before")
	c.roll(c.newer, 0, 1, newReceiver)
	writer := c.follow(c.older)
	reader := c.background("reader", c.older, "tail", "--node", "receiver-1", "--name", "billing")
	c.background("newer-reader", c.newer, "tail", "--node", "receiver-1", "--name", "billing")
	isOld := fmt.Sprint(" reads up to format ", u.format)
	unready := []string{
		"receiver-2" + isOld,
		"the subscription receiver-1/billing" + isOld,
		"the writer of the archive main" + isOld,
	}
	c.awaitUnready(append(unready, "core-3"+isOld)...)
	c.fails(fmt.Sprintf("format %d would stop core-3", u.format+1), c.newer, "finalize", "--dir", c.Dir, "--yes")
	c.Processes[oldCore].Stop()
	c.awaitUnready(append(unready, "core-3 may not: it is down")...)
	c.fails("nothing was done", c.newer, "finalize", "--dir", c.Dir)
	c.fails(fmt.Sprintf("format %d would stop", u.format+2), c.newer, "finalize", "--dir", c.Dir, "--yes", "--format", fmt.Sprint(u.format+2))

	c.succeeds(c.newer, "finalize", "--dir", c.Dir, "--yes")
	c.succeeds(c.older, "submit", "--dir", c.Dir, "after")
	c.restart(oldCore, c.older) // Its folder is still of the earlier format.
	for _, p := range []*process.Process{c.Processes[oldCore], c.Processes[oldReceiver], reader, writer} {
		c.stopsAsTooOld(p)
	}
	if u.format == uint32(stream.Latest) {
		c.embeddedReceiverStops(c.Nodes[oldReceiver].Name)
	}
	// Two processes without ids have shared that name, which from format 7 on makes their receiver unhealthy.
	c.succeeds(c.newer, "retire", "--dir", c.Dir, "receiver-1/billing")
	c.restart(oldCore, c.newer)
	c.roll(c.newer, oldReceiver)
	c.allDeliver("before\nafter\n", c.newer)

	c.succeeds(c.newer, "archive", "--dir", c.Dir, "--to", c.archive())
	c.leavesAlone(c.archive(), func() {
		c.fails(c.tooOld(), c.older, "archive", "--dir", c.Dir, "--to", c.archive(), "--repair")
		c.fails(c.tooOld(), c.older, "verify", "--archive", c.archive())
		c.fails(c.tooOld(), c.older, "export", "--archive", c.archive())
		c.fails(c.tooOld(), c.older, "restore", "--from", c.archive(), "--data-dir", t.TempDir(),
			"--credentials", c.credentials("core-1"))
	})
	c.succeeds(c.newer, "verify", "--archive", c.archive())

	c.Processes[0].Stop()
	data := c.Nodes[0].DataDir
	c.leavesAlone(data, func() {
		c.restart(0, c.older)
		c.stopsAsTooOld(c.Processes[0])
		c.fails(c.tooOld(), c.older, "export", "--data-dir", data)
		c.fails(c.tooOld(), c.older, "backup", "--data-dir", data, "--to", t.TempDir())
	})
	c.must(os.RemoveAll(data))
	c.restart(0, c.older)
	c.stopsAsTooOld(c.Processes[0])
	c.roll(c.newer, 0)
	c.allDeliver("before\nafter\n", c.newer)
}

// embeddedReceiverStops runs one of this process, which is of the older release.
func (c *cluster) embeddedReceiverStops(name string) {
	c.Helper()
	receiver, err := tidewater.StartReceiver(c.ctx, tidewater.ReceiverConfig{
		Credentials: c.credentials(name), Seeds: c.Nodes.Addresses(identity.Core), Listen: "127.0.0.1:0",
	})
	c.must(err)
	for command, err := range receiver.Subscribe(c.ctx, tidewater.From(2)) {
		if !errors.Is(err, tidewater.ErrLaterFormat) {
			c.Errorf("an embedded receiver yields %+v and %v", command, err)
		}
	}
	if waiting := receiver.Status().GetWaitingFor(); !strings.Contains(waiting, c.tooOld()) {
		c.Errorf("its status says %q", waiting)
	}
	c.must(receiver.Close())
}

func TestARestoreHasTheFormatOfItsMoment(t *testing.T) {
	forEachUpgrade(t, processtest.SmallCluster, restoreToEitherFormat)
}

func restoreToEitherFormat(t *testing.T, u upgrade) {
	c := startCluster(t, u, 1, 0)
	core := c.Nodes[0]
	c.roll(c.newer)
	c.succeeds(c.newer, "submit", "--dir", c.Dir, "before")
	c.succeeds(c.newer, "finalize", "--dir", c.Dir)
	c.succeeds(c.newer, "submit", "--dir", c.Dir, "after")
	c.succeeds(c.newer, "archive", "--dir", c.Dir, "--to", c.archive())
	for _, to := range []struct {
		index, program, commands string
		format                   uint32
	}{{"2", c.newer, "before\nafter\n", u.format + 1}, {"1", c.older, "before\n", u.format}} {
		c.Processes[0].Stop()
		c.must(os.RemoveAll(core.DataDir))
		c.succeeds(c.newer, "restore", "--from", c.archive(), "--until-index", to.index, "--data-dir", core.DataDir,
			"--credentials", c.credentials(core.Name))
		c.restart(0, c.newer)
		c.succeeds(c.newer, "found", "--dir", c.Dir)
		c.roll(to.program)
		c.succeeds(to.program, "submit", "--dir", c.Dir, "restored")
		c.allDeliver(to.commands+"restored\n", to.program)
		c.hasFormat(to.format)
	}
}
