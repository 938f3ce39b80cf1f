package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/threads"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/server/receiver"
	"tidewater.example/tidewater/internal/server/relay"
)

// nodeFlags are what any node needs.
type nodeFlags struct {
	Credentials  string    `help:"The node's credentials file. A renewal of it is picked up without a restart." required:"" type:"path" placeholder:"FILE" env:"TIDEWATER_CREDENTIALS"`
	Cores        addresses `help:"The cores' addresses. A core needs all, in the order given to \"tidewater init\"; a receiver needs any." required:"" placeholder:"HOST:PORT,..." env:"TIDEWATER_CORES"`
	Listen       string    `help:"Where to listen. Default: all interfaces, on a core's port in --cores or a receiver's 7400." placeholder:"HOST:PORT" env:"TIDEWATER_LISTEN"`
	Advertise    string    `help:"Where others reach the node. Default: a core's address in --cores, or a receiver's own address on its route to them." placeholder:"HOST:PORT" env:"TIDEWATER_ADVERTISE"`
	Zone         string    `help:"A name for the place where the node is, such as its region. The same name on all nodes there. Default: the one in its credentials, or else it is inferred." placeholder:"NAME" env:"TIDEWATER_ZONE"`
	HealthListen string    `help:"Also answer /healthz and /readyz here, in plain HTTP and to anyone. Default: nowhere." placeholder:"HOST:PORT" env:"TIDEWATER_HEALTH_LISTEN"`
	LogLevel     logLevel  `help:"debug, info, warn or error." default:"info" env:"TIDEWATER_LOG_LEVEL"`
	LogFormat    anyCase   `help:"text or json." enum:"text,json" default:"text" env:"TIDEWATER_LOG_FORMAT"`
}

func (f nodeFlags) config(dataDir string) (node.Config, error) {
	options := &slog.HandlerOptions{Level: slog.Level(f.LogLevel)}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if f.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	credentials, err := identity.Load(f.Credentials)
	return node.Config{Credentials: credentials, Listen: f.Listen, Advertise: f.Advertise, Zone: f.Zone, DataDir: dataDir, Logger: slog.New(handler)}, err
}

type receiverCommand struct {
	nodeFlags
	DataDir  string `help:"A folder in which to keep revocations, and the stream for applications and receivers that return. A receiver needs none." type:"path" placeholder:"DIR" env:"TIDEWATER_DATA_DIR"`
	SpoolMiB uint32 `name:"spool-mib" help:"How much of the data folder the stream may take. With 0, none is kept." default:"1024" placeholder:"MIB" env:"TIDEWATER_SPOOL_MIB"`
	leaseFlags
	gatewayFlags
	latestFlags
}

func (c *receiverCommand) Run(ctx context.Context) error {
	config, err := c.config(c.DataDir)
	if err != nil {
		return err
	}
	if config.Listen == "" {
		config.Listen = ":7400"
	}
	probes, err := serveProbes(c.HealthListen)
	if err != nil {
		return err
	}
	defer probes.close()
	full := receiver.Config{Node: config, Seeds: c.Cores, Spool: relay.SpoolConfig{Dir: c.DataDir, Bytes: int64(c.SpoolMiB) << 20}}
	ctx, full.Ended = context.WithCancelCause(ctx)
	closeGateway, err := c.addGateway(&full)
	if err != nil {
		return err
	}
	defer closeGateway()
	leases, err := c.leaseServer(&full)
	if err != nil {
		return err
	}
	view, err := c.latestServer(&full, c.SubmitAs)
	if err != nil {
		return err
	}
	server, err := tidewater.StartReceiver(ctx, tidewater.ReceiverConfig{Credentials: c.Credentials}, func(to *receiver.Config) { *to = full })
	if err != nil {
		return err
	}
	probes.follow(server.Status)
	go threads.Fit(ctx)
	var viewing sync.WaitGroup
	if view != nil {
		viewing.Go(func() { view.Run(ctx, server) })
	}
	if leases != nil {
		leases.Run(ctx, server)
	}
	<-ctx.Done()
	viewing.Wait()
	if cause := context.Cause(ctx); errors.Is(cause, tidewater.ErrLaterFormat) {
		return errors.Join(cause, server.Close())
	}
	return server.Close()
}
