package core_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/tidewater"
	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/identity/identitytest"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/dispatch"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/core/coretest"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream/compress"
)

const dataDir, markDir = "/data", "/marks"

// cluster runs cores in this process, on disks in memory. Most tests run it in virtual time.
type cluster struct {
	t         testing.TB
	ctx       context.Context
	authority *identitytest.Cluster
	addresses []string
	// net is the test's own network, and network gives each core's, which may wrap it.
	net         transport.Network
	network     func(core int) transport.Network
	disks       []*faultfs.Memory
	cores       []*core.Core
	compression func(compress.Site) compress.Policy
	// founding says that an operator founds a history as soon as the cores allow it.
	founding bool
	// committed is what the clients were told, by index.
	committed map[uint64]string
}

func newCluster(t *testing.T, size int) *cluster {
	return newClusterOn(t, size, func(int) transport.Network { return virtual.Network(t) })
}

func newClusterOn(t testing.TB, size int, network func(core int) transport.Network) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, authority: identitytest.New(t, size), cores: make([]*core.Core, size), committed: map[uint64]string{}}
	c.net, c.network = virtual.Network(t), network
	for i := range size {
		// An address of its own keeps the port free while the core is down.
		listener, err := c.net.Listen(fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(250), rand.IntN(250), 1+i))
		c.must(err)
		c.addresses = append(c.addresses, listener.Addr().String())
		c.must(listener.Close())
		c.disks = append(c.disks, faultfs.NewMemory(rand.New(rand.NewPCG(1, uint64(i)))))
		id := store.Identity{Cluster: c.authority.Core(i).Cluster(), Core: record.Core(i), Cores: size}
		c.must(store.Format(c.disks[i], dataDir, id))
	}
	for i := range size {
		c.start(i)
	}
	c.must(coretest.Found(c.authority, c.cores...))
	t.Cleanup(func() {
		var group sync.WaitGroup
		for _, running := range c.cores {
			group.Go(func() { _ = running.Close() })
		}
		group.Wait()
	})
	for i := range size {
		c.awaitReady(i)
	}
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) config(i int) core.Config {
	return core.Config{
		// The node's own files do not go through FS, and would land in the real dataDir.
		Node:  node.Config{Credentials: c.authority.Core(i), Network: c.network(i), DataDir: c.t.TempDir()},
		Cores: c.addresses, DataDir: dataDir, MarkDir: markDir, FS: c.disks[i], Compression: c.compression,
	}
}

func (c *cluster) start(i int) {
	c.t.Helper()
	config := c.config(i)
	config.Node.Listen = c.addresses[i]
	started, err := core.Start(c.ctx, config)
	c.must(err)
	c.cores[i] = started
	c.tryFounding()
}

func (c *cluster) tryFounding() {
	if c.founding {
		started := slices.DeleteFunc(slices.Clone(c.cores), func(running *core.Core) bool { return running == nil })
		c.founding = coretest.Found(c.authority, started...) != nil
	}
}

func (c *cluster) await(i int, what string, ok func(*v1.NodeStatus) bool) {
	c.t.Helper()
	for !ok(c.cores[i].Status()) {
		if c.ctx.Err() != nil {
			c.t.Fatalf("core %d: waited in vain until %s: %v", i, what, c.cores[i].Status())
		}
		c.tryFounding()
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *cluster) awaitReady(i int) {
	c.t.Helper()
	c.await(i, "it is ready", func(s *v1.NodeStatus) bool { return s.GetWaitingFor() == "" })
}

func (c *cluster) awaitWaiting(i int, text string) {
	c.t.Helper()
	c.await(i, "it waits for "+text, func(s *v1.NodeStatus) bool { return strings.Contains(s.GetWaitingFor(), text) })
}

func (c *cluster) leader() int {
	for i := 0; c.ctx.Err() == nil; i = (i + 1) % len(c.cores) {
		if c.cores[i].Status().GetAgreement().GetLeading() {
			return i
		}
		time.Sleep(time.Millisecond)
	}
	c.t.Fatal("no core leads")
	return 0
}

func (c *cluster) dial() *tidewater.Client {
	c.t.Helper()
	client, err := tidewater.Dial(c.ctx, c.authority.File(identity.Client, "client"), c.addresses, coretest.ClientOn(c.net))
	c.must(err)
	c.t.Cleanup(client.Close)
	return client
}

// submit commits count distinct commands of about size bytes, which do not compress.
func (c *cluster) submit(client *tidewater.Client, count, size int) {
	c.t.Helper()
	commands := make([]string, count)
	for i := range commands {
		number := len(c.committed) + i
		commands[i] = fmt.Sprint(number, string(dispatch.Noise(uint64(number), size)))
	}
	c.submitAll(client, commands)
}

func (c *cluster) submitAll(client *tidewater.Client, commands []string) {
	c.t.Helper()
	results := make([]tidewater.Result, len(commands))
	for i, command := range commands {
		c.must(client.Send(c.ctx, []byte(command), func(r tidewater.Result) { results[i] = r }))
	}
	c.must(client.Flush(c.ctx))
	for i, r := range results {
		c.must(r.Err)
		if _, taken := c.committed[r.Index]; taken {
			c.t.Fatalf("index %d was given out twice", r.Index)
		}
		c.committed[r.Index] = commands[i]
	}
}

// check reads one core's history, and compares it with what the clients were told.
func (c *cluster) check(i int, from uint64) {
	c.t.Helper()
	c.checkNode(c.addresses[i], from)
}

func (c *cluster) checkNode(address string, from uint64) {
	c.t.Helper()
	subscriber, err := tidewater.NewSubscriber(tidewater.SubscriberConfig{
		Credentials: c.authority.File(identity.Operator, "reader"), Addresses: []string{address},
	}, coretest.SubscriberOn(c.net))
	c.must(err)
	defer func() { c.must(subscriber.Close()) }()
	for command, err := range subscriber.Subscribe(c.ctx, tidewater.From(from)) {
		c.must(err)
		if command.Index != from || string(command.Data) != c.committed[from] {
			c.t.Fatalf("%s has %.20q at index %d, want %.20q at %d", address, command.Data, command.Index, c.committed[from], from)
		}
		if from++; from > uint64(len(c.committed)) {
			return
		}
	}
}
