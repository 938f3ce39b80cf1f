package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/apps/gateway"
	"tidewater.example/tidewater/internal/apps/latest"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/forced"
	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/server/relay"
	"tidewater.example/tidewater/internal/storage/store"
)

// nodeCommand is the product's server, with what its own program does not offer.
type nodeCommand struct {
	Credentials string            `required:"" help:"A core's or a receiver's credentials."`
	Cores       []string          `required:"" help:"The cores' addresses."`
	Listen      string            `required:""`
	Advertise   string            `required:""`
	DataDir     string            `help:"A core's log, or a receiver's folder."`
	SpoolBytes  int64             `help:"The most that a receiver's spool takes."`
	SubmitAs    string            `help:"A client's credentials, with which a receiver takes submits, and keeps and publishes the hot keys."`
	Zone        string            `help:"The name of the node's place."`
	RetainAge   time.Duration     `help:"A core's retention."`
	Via         map[string]string `help:"Addresses to dial in place of others."`
	SyncDelay   time.Duration     `help:"Slow each sync by this, and note what is synced, so that a power cut can drop the rest."`
	RandomUntil int64             `help:"Draw all tuning at random until this Unix time."`
	Seed        uint64            `help:"Seeds the random tuning."`
	Supervised  bool              `help:"Die when standard input ends."`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	if c.Supervised {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // any end means that the parent is gone
			os.Exit(1)
		}()
	}
	credentials, err := identity.Load(c.Credentials)
	if err != nil {
		return err
	}
	config := core.Config{
		Node: node.Config{
			Credentials: credentials, Listen: c.Listen, Advertise: c.Advertise, Zone: c.Zone,
			Network: detour{via: c.Via}, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		},
		Cores: c.Cores, DataDir: c.DataDir, Retain: store.Retention{Age: c.RetainAge}, Clock: wallClock(ctx, c.DataDir),
	}
	if left := time.Until(time.Unix(c.RandomUntil, 0)); left > 0 {
		settings := forced.Settings{Mode: forced.Random, ChangeEvery: 300 * time.Millisecond}
		agreement := forced.Agreement(settings, rand.New(rand.NewPCG(c.Seed, 1)))
		gossip := forced.Gossip(settings, rand.New(rand.NewPCG(c.Seed, 2)))
		config.Policy, config.Gossip = agreement, gossip
		time.AfterFunc(left, func() {
			agreement.Set(forced.Settings{})
			gossip.Set(forced.Settings{})
		})
	}
	if credentials.Self().Role == identity.Receiver {
		config.Node.DataDir = c.DataDir
		go rotWhileAiling(ctx, c.DataDir)
		return c.runReceiver(ctx, receiver.Config{
			Node: config.Node, Seeds: c.Cores, Policy: config.Gossip, Spool: relay.SpoolConfig{Dir: c.DataDir, Bytes: c.SpoolBytes},
		})
	}
	if c.SyncDelay > 0 {
		disk := faultfs.NewDisk(c.DataDir)
		disk.SetSyncDelay(c.SyncDelay)
		config.FS = ailingDisk{disk, c.DataDir}
	}
	server, err := core.Start(ctx, config)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Wait has the error
	return server.Wait()
}

func (c *nodeCommand) runReceiver(ctx context.Context, config receiver.Config) (err error) {
	var view *latest.Server
	if c.SubmitAs != "" {
		view, err = latest.New(latest.Config{
			Prefixes: []string{hotKeys}, Dir: viewDir(c.DataDir), Application: latest.Name,
			Credentials: c.SubmitAs, PublishEvery: time.Second, Logger: config.Node.Logger,
		})
		if err != nil {
			return err
		}
		submits := gateway.New(c.SubmitAs)
		defer submits.Close()
		config.Services = []receiver.Service{submits, view}
	}
	server, err := tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{Credentials: c.Credentials}, func(to *receiver.Config) { *to = config })
	if err != nil {
		return err
	}
	if view != nil {
		view.Run(ctx, server)
	}
	<-ctx.Done()
	return server.Close()
}

func viewDir(dataDir string) string { return filepath.Join(dataDir, latest.Name) }

// detour is the real network, with some addresses reached through others.
type detour struct {
	transport.TCP
	via map[string]string
}

func (d detour) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return d.TCP.Dial(ctx, cmp.Or(d.via[addr], addr))
}

// Listen prints the address, since the port may have been left to the system.
func (d detour) Listen(addr string) (net.Listener, error) {
	listener, err := d.TCP.Listen(addr)
	if err == nil {
		fmt.Println(listener.Addr())
	}
	return listener, err
}
