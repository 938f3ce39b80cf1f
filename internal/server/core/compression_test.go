package core_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/stream/compress"
)

// submitDispatch commits dispatch commands, and returns their bytes.
func (c *cluster) submitDispatch(count int) (bytes uint64) {
	g, commands := dispatch.New(uint64(len(c.committed)), dispatch.Typical), make([]string, count)
	for i := range commands {
		commands[i] = string(g.Next())
		bytes += uint64(len(commands[i]))
	}
	client := c.dial()
	for some := range slices.Chunk(commands, 200) {
		c.submitAll(client, some)
	}
	return bytes
}

// refillEmpty starts a core again on an empty disk, and waits until all cores have everything.
func (c *cluster) refillEmpty(core int) {
	c.must(c.cores[core].Close())
	c.disks[core] = faultfs.NewMemory(rand.New(rand.NewPCG(2, 0)))
	c.start(core)
	for i := range c.cores {
		c.awaitReady(i)
		c.check(i, 1)
	}
}

func TestCommandsStayCompressedBetweenCoresAndOnEveryDisk(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		sent := func() (bytes uint64) {
			for _, core := range c.cores {
				bytes += core.Status().GetCounters().GetWireBytesOut()
			}
			return bytes
		}
		before := sent()
		plain := c.submitDispatch(20_000)
		if sent := sent() - before; sent > plain {
			t.Errorf("two copies of %d bytes took %d", plain, sent)
		}
		c.refillEmpty(2)
		if taken := c.cores[2].Status().GetCounters().GetWireBytesIn(); taken > plain/2 {
			t.Errorf("a refill of %d bytes took %d", plain, taken)
		}
		for i, core := range c.cores {
			c.await(i, "it has measured its disk", func(s *v1.NodeStatus) bool {
				return s.GetAgreement().GetDiskUsedBytes() > plain/5
			})
			if used := core.Status().GetAgreement().GetDiskUsedBytes(); used > plain/3 {
				t.Errorf("core %d stores %d bytes in %d", i, plain, used)
			}
		}
	})
}

func TestCoresThatCompressAtRandomAgree(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.compression = func(site compress.Site) compress.Policy {
			settings := forced.Settings{Mode: forced.Random, ChangeEvery: 1}
			return forced.Compression(site, settings, rand.New(rand.NewPCG(rand.Uint64(), 0)))
		}
		for i := range c.cores {
			c.must(c.cores[i].Close())
			c.submitDispatch(1000)
			c.start(i)
			c.submit(c.dial(), 100, 1000)
			c.awaitReady(i)
		}
		c.refillEmpty(0)
	})
}
