package core_test

// What a core of another history can still do to this one.

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// heldScrub holds a core's first check of its disk back, which begins with the second reading of meta.
type heldScrub struct {
	vfs.OS
	readings atomic.Int32
	until    <-chan struct{}
}

func (h *heldScrub) Open(name string) (vfs.File, error) {
	if filepath.Base(name) == "meta" && h.readings.Add(1) > 1 {
		<-h.until
	}
	return h.OS.Open(name)
}

func TestADamagedBlockIsNotRepairedFromAnotherHistory(t *testing.T) {
	virtual.Test(t, testADamagedBlockIsNotRepairedFromAnotherHistory)
}

func testADamagedBlockIsNotRepairedFromAnotherHistory(t *testing.T) {
	realDir := t.TempDir() // made before the cluster, so that it is removed after the cores have stopped
	c := newCluster(t, 3)
	c.submit(c.dial(), 1, 100)
	c.check(0, 1)
	c.await(0, "it has stored the command", func(s *v1.NodeStatus) bool { return s.GetLastBlock() > 0 && c.storedBlock(0).Count > 0 })
	for _, running := range c.cores {
		c.must(running.Close())
	}
	block, config := c.storedBlock(0), c.config(0)

	// The block rots under a running core, which takes real files. Alone, it serves no reader, so only that check finds it.
	rotting, rotten := context.WithCancel(c.ctx)
	defer rotten()
	config.FS, config.DataDir, config.MarkDir = &heldScrub{until: rotting.Done()}, realDir, filepath.Join(t.TempDir(), "marks")
	for name, content := range c.disks[0].Snapshot(dataDir) {
		c.must(os.WriteFile(filepath.Join(config.DataDir, name), content, 0o600))
	}
	var err error
	c.cores[0], err = core.Start(c.ctx, config)
	c.must(err)
	segments, err := filepath.Glob(filepath.Join(config.DataDir, "*.log"))
	c.must(err)
	for _, name := range segments { // The start may have written the block again.
		content, err := os.ReadFile(name)
		c.must(err)
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		c.must(err)
		_, err = file.Write(bytes.ReplaceAll(content, []byte(c.committed[1]), bytes.Repeat([]byte("?"), len(c.committed[1]))))
		c.must(errors.Join(err, file.Close()))
	}
	rotten()
	warns := func(text string) func(*v1.NodeStatus) bool {
		return func(s *v1.NodeStatus) bool { return strings.Contains(strings.Join(s.GetWarnings(), " "), text) }
	}
	c.await(0, "it finds the damage", func(s *v1.NodeStatus) bool { return c.read(0) != nil && warns("damaged blocks")(s) })

	// The second core, in another history, answers. Its status shows that the block was dealt with.
	stranger, err := node.Dial(c.ctx, c.authority.Core(1), c.net, c.addresses[0], node.Payload)
	c.must(err)
	block.Body = bytes.ReplaceAll(block.Body, []byte("."), []byte("!"))
	stranger.Send(paxos.Block{Block: block, Epoch: 7}.Append(nil), block.Body)
	stranger.Send((&paxos.Status{From: 1, Run: 1, Seq: 1, Epoch: stream.Epoch{Number: 7}}).Append(nil))
	c.await(0, "it hears of the other history", warns("another epoch"))
	stranger.Close()

	c.start(1)
	c.start(2)
	c.awaitReady(0)
	c.check(0, 1)
}

// storedBlock returns the block of the first command from a copy of a core's disk, if it is there.
func (c *cluster) storedBlock(i int) (block stream.Block) {
	disk := faultfs.NewMemory(rand.New(rand.NewPCG(1, 1)))
	disk.Replace(dataDir, c.disks[i].Snapshot(dataDir))
	id := store.Identity{Cluster: c.authority.Core(i).Cluster(), Core: record.Core(i), Cores: len(c.cores)}
	log, _, err := store.Open(store.Config{FS: disk, Dir: dataDir, MarkDir: markDir, Identity: id})
	c.must(err)
	if number, err := log.FindBlock(1); err == nil {
		block, err = log.ReadBlock(number)
		c.must(err)
	}
	c.must(log.Close())
	return block
}
