package core_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/lab/shape"
)

// BenchmarkPause reports the longest time between two acknowledgments at a client in each
// of three regions, which are 30, 40 and 70 ms apart. Each round has a cluster of its own.
func BenchmarkPause(b *testing.B) {
	stop := func(c *cluster, i int) { c.must(c.cores[i].Close()) }
	for _, scene := range []struct {
		name   string
		change func(*cluster)
	}{
		{"calm", func(*cluster) {}},
		{"remove the leader", func(c *cluster) { c.remove(c.leader()) }},
		{"remove a western core", func(c *cluster) { c.remove(6) }},
		{"stop the leader", func(c *cluster) { stop(c, c.leader()) }},
		{"stop a western core", func(c *cluster) { stop(c, 6) }},
		{"stop the west, core by core", func(c *cluster) { stop(c, 6); time.Sleep(time.Second); stop(c, 5) }},
	} {
		b.Run(scene.name, func(b *testing.B) {
			var longest [3]time.Duration
			for b.Loop() {
				pauses := pausesAround(b, scene.change)
				b.Log(pauses)
				for region, pause := range pauses {
					longest[region] = max(longest[region], pause)
				}
			}
			b.ReportMetric(0, "ns/op")
			for region, name := range []string{"east", "centre", "west"} {
				b.ReportMetric(float64(longest[region].Milliseconds()), name+"-ms")
			}
		})
	}
}

func pausesAround(b *testing.B, change func(*cluster)) (pauses [3]time.Duration) {
	b.Helper()
	const cores, sendEvery = 7, 2 * time.Millisecond
	table, err := shape.Create(filepath.Join(b.TempDir(), "table"), len(pauses), []int{0, 0, 0, 1, 1, 2, 2, 0, 1, 2})
	if err != nil {
		b.Fatal(err)
	}
	table.SetLink(0, 1, shape.Link{RTT: 30 * time.Millisecond})
	table.SetLink(1, 2, shape.Link{RTT: 40 * time.Millisecond})
	table.SetLink(0, 2, shape.Link{RTT: 70 * time.Millisecond})
	c := newClusterOn(b, cores, func(core int) transport.Network { return table.Network(shape.ID(core)) })
	ctx, cancel := context.WithCancel(c.ctx)
	from := time.Now().Add(5 * time.Second)
	var clients sync.WaitGroup
	for region := range pauses {
		client, err := submit.Start(submit.Config{
			Credentials: c.authority.File(identity.Client, fmt.Sprint("client-", region)), Cores: c.addresses, Network: table.Network(shape.ID(cores + region)),
		})
		c.must(err)
		last := from
		note := func(r submit.Result) {
			if r.Err != nil {
				b.Error(r.Err)
			} else if r.At.After(last) {
				pauses[region], last = max(pauses[region], r.At.Sub(last)), r.At
			}
		}
		clients.Go(func() {
			defer client.Close()
			for client.Send(ctx, dispatch.Noise(rand.Uint64(), 500), note) == nil {
				time.Sleep(sendEvery)
			}
			if err := client.Flush(c.ctx); err != nil {
				b.Error(err)
			}
		})
	}
	time.Sleep(time.Until(from))
	change(c)
	time.Sleep(time.Second)
	cancel()
	clients.Wait()
	for _, running := range c.cores {
		c.must(running.Close())
	}
	return pauses
}

// remove has another core propose the removal, and waits until that is done.
func (c *cluster) remove(i int) {
	list := metadata.Founders(c.authority.Core(0).Cluster(), c.authority.CoreNames()...)
	for place, address := range c.addresses {
		list.Seats[place].Address = address
	}
	list.Generation, list.Seats[record.Core(i)].Leaving = 1, true
	other := (i + 1) % len(c.cores)
	c.must(c.cores[other].Decide(c.ctx, metadata.Reseat{Cores: list}))
	c.await(other, "the core is removed", func(s *v1.NodeStatus) bool {
		return !slices.ContainsFunc(s.GetAgreement().GetCores(), func(p *v1.CorePeer) bool { return p.GetName() == list.Seats[i].Name })
	})
}
