package rolling

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/process/processtest"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/stream"
)

// untilWaiting is a log that ends a start which has decided to wait for its disk.
type untilWaiting struct{ giveUp func() }

func (u untilWaiting) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "waiting until the log can be read") {
		u.giveUp()
	}
	return len(line), nil
}

func TestAHalfUpgradedClusterOutlastsABlackoutAndABadSector(t *testing.T) {
	processtest.Parallel(t, processtest.SmallCluster)
	c := startCluster(t, upgrade{processtest.LastRelease(t), processtest.Program(t), uint32(stream.Format6)}, 3, 0)
	c.roll(c.newer, 0)
	c.succeeds(c.newer, "submit", "--dir", c.Dir, "before")
	for _, p := range c.Processes {
		p.Kill()
	}
	upgraded := c.Nodes[0]
	marks := upgraded.Argv[slices.Index(upgraded.Argv, "--mark-dir")+1]
	c.must(os.RemoveAll(marks))
	c.restart(1, c.older)
	c.restart(2, c.older)
	c.await(func() (problems []string) {
		for _, n := range c.survey().Nodes {
			if n.Name != upgraded.Name && !strings.HasPrefix(n.Detail.GetWaitingFor(), "recovery") {
				problems = append(problems, n.Name+" does not recover")
			}
		}
		return problems
	})

	segments, err := filepath.Glob(filepath.Join(upgraded.DataDir, "*.log"))
	c.must(err)
	worn := &faultfs.Worn{FS: vfs.OS{}}
	worn.FailReads(slices.Max(segments), syscall.EIO)
	credentials, err := identity.Load(c.credentials(upgraded.Name))
	c.must(err)
	ctx, giveUp := context.WithCancel(c.ctx)
	defer giveUp()
	started, err := core.Start(ctx, core.Config{
		Node:  node.Config{Credentials: credentials, Logger: slog.New(slog.NewTextHandler(untilWaiting{giveUp}, nil))},
		Cores: c.Nodes.Addresses(identity.Core), DataDir: upgraded.DataDir, MarkDir: marks, FS: worn,
	})
	c.must(err)
	defer func() { c.must(started.Close()) }()
	c.succeeds(c.newer, "submit", "--dir", c.Dir, "after")
}
