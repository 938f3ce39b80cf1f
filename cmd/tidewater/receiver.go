package main

import (
	"context"
	"log/slog"
	"os"

	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/receiver"
)

// nodeFlags are what any node needs.
type nodeFlags struct {
	Credentials  string     `help:"The node's credentials file. A renewal of it is picked up without a restart." required:"" type:"path" placeholder:"FILE" env:"TIDEWATER_CREDENTIALS"`
	Cores        addresses  `help:"The cores' addresses. A core needs all, in the order given to \"tidewater init\"; a receiver needs any." required:"" placeholder:"HOST:PORT,..." env:"TIDEWATER_CORES"`
	Listen       string     `help:"Where to listen. Default: all interfaces, on a core's port in --cores or a receiver's 7400." placeholder:"HOST:PORT" env:"TIDEWATER_LISTEN"`
	Advertise    string     `help:"Where others reach the node. Default: a core's address in --cores, or a receiver's own address on its route to them." placeholder:"HOST:PORT" env:"TIDEWATER_ADVERTISE"`
	HealthListen string     `help:"Also answer /healthz and /readyz here, in plain HTTP and to anyone. Default: nowhere." placeholder:"HOST:PORT" env:"TIDEWATER_HEALTH_LISTEN"`
	LogLevel     slog.Level `help:"debug, info, warn or error." default:"info" env:"TIDEWATER_LOG_LEVEL"`
	LogFormat    string     `help:"text or json." enum:"text,json" default:"text" env:"TIDEWATER_LOG_FORMAT"`
}

func (f nodeFlags) config(dataDir string) (node.Config, error) {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if f.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	credentials, err := identity.Load(f.Credentials)
	return node.Config{Credentials: credentials, Listen: f.Listen, Advertise: f.Advertise, DataDir: dataDir, Logger: slog.New(handler)}, err
}

type receiverCommand struct {
	nodeFlags
	DataDir string `help:"A folder in which to keep revocations across restarts. A receiver needs none." type:"path" placeholder:"DIR" env:"TIDEWATER_DATA_DIR"`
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
	server, err := receiver.Start(ctx, receiver.Config{Node: config, Seeds: c.Cores})
	if err != nil {
		return err
	}
	probes.follow(server.Status)
	<-ctx.Done()
	return server.Close()
}
