package core_test

import (
	"testing"

	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/storage/store"
)

// beforeItsBlock returns a stopped core's folder as it was before it stored the first command's block.
func (c *cluster) beforeItsBlock(i int) faultfs.Snapshot {
	files, segments := c.disks[i].Snapshot(dataDir), c.segments(i)
	for last := segments[len(segments)-1]; ; files[last] = files[last][:len(files[last])-1] {
		c.disks[i].Replace(dataDir, files)
		report, err := store.Verify(c.disks[i], dataDir)
		if c.must(err); report.Last.NextIndex() > 1 {
			continue
		}
		if report.End.NextIndex() != 2 {
			c.t.Fatalf("core %d has no vote for the command", i)
		}
		return files
	}
}

// Formats 1 to 4 stored a checkpoint without waiting for a quorum to store its block.
func TestVotesMendABlockThatOnlyAConvertedCheckpointCovers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.submit(c.dial(), 1, 50)
		c.awaitStored(0)
		c.stop(0, 1, 2)
		whole, segments := c.disks[0].Snapshot(dataDir), c.segments(0)
		last := segments[len(segments)-1]
		whole[last] = whole[last][:len(c.beforeItsBlock(0)[last])+1] // It has decided nothing that the others did not vote for.
		c.disks[0].Replace(dataDir, whole)
		c.disks[0].PowerCut()
		id := store.Identity{Cluster: c.authority.Cluster(), Cores: 3}
		log, state, err := store.Open(store.Config{FS: c.disks[0], Dir: dataDir, MarkDir: markDir, Identity: id})
		c.must(err)
		seq, err := sequencer.Replay(sequencer.DefaultLimits, state, log.ReadBlock)
		c.must(err)
		c.must(log.AddCheckpoint(record.Checkpoint{Header: seq.Last(), Table: seq.Table}))
		c.must(log.Close())
		c.spoilCommand(0, 1, false)
		c.blackout(c.disks[0].Snapshot(dataDir), c.beforeItsBlock(1), c.beforeItsBlock(2))
		c.submit(c.dial(), 1, 10)
		for i := range c.cores {
			c.check(i, 1)
		}
	})
}
