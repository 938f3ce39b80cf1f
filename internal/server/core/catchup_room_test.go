package core_test

import (
	"crypto/rand"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// roomForHalf is the size of a disk that is low once it has half of what submitRandom gives.
const roomForHalf = (512 + 8) << 20

func (c *cluster) submitRandom(client *tidewater.Client) {
	for range 32 {
		data := make([]byte, 512<<10)
		_, _ = rand.Read(data) // It never fails.
		index, err := client.Submit(c.ctx, data)
		c.must(err)
		c.committed[index] = string(data)
	}
}

func TestNoLearnerVotesWhoseDiskFillsAsItCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		g := grown{cluster: newCluster(t, 1)}
		client := g.dial()
		g.submitRandom(client)
		g.seat(1)
		g.disks[1].SetCapacity(roomForHalf)
		g.cores = append(g.cores, g.startAdded(1))
		time.Sleep(15 * time.Second)
		if !g.cores[1].Status().GetAgreement().GetDiskLow() {
			t.Fatal("the new core has room")
		}
		g.submit(client, 1, 10)
	})
}

func TestNoRemovalRestsOnACoreWhoseDiskFillsAsItCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		client := c.dial()
		c.awaitReady(2)
		c.stop(2)
		c.submitRandom(client)
		c.disks[2].SetCapacity(roomForHalf)
		c.start(2)
		for start := time.Now(); time.Since(start) < 5*time.Second && c.cores[0].Remove(c.ctx, "core-2", false) != nil; {
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(15 * time.Second)
		if !c.cores[2].Status().GetAgreement().GetDiskLow() {
			t.Fatal("the core that was away has room")
		}
		c.submit(client, 1, 10)
	})
}
