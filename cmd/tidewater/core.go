package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tidewater.example/tidewater/internal/server/core"
	"tidewater.example/tidewater/internal/storage/store"
)

// markFlag says where a core keeps the proof that its data folder is current.
type markFlag struct {
	MarkDir string `help:"A private folder in memory, for the proof that the data folder is current. The systemd unit uses /run/tidewater. Default: /dev/shm/tidewater-UID." type:"path" placeholder:"DIR" env:"TIDEWATER_MARK_DIR"`
}

type coreCommand struct {
	nodeFlags
	DataDir string `help:"The folder of the core's log. In a new cluster, run \"tidewater format\" on it first." required:"" type:"path" placeholder:"DIR" env:"TIDEWATER_DATA_DIR"`
	markFlag
	retentionFlags
}

func (c *coreCommand) Run(ctx context.Context) error {
	config, err := c.config(c.DataDir)
	if err != nil {
		return err
	}
	probes, err := serveProbes(c.HealthListen)
	if err != nil {
		return err
	}
	defer probes.close()
	for {
		err := runCore(ctx, probes, core.Config{
			Node: config, Cores: c.Cores, AllInterfaces: true, DataDir: c.DataDir, MarkDir: c.MarkDir,
			Retain: store.Retention{Bytes: int64(c.RetainSize), Age: time.Duration(c.RetainAge)}, RetainPastSnapshot: c.RetainPastSnapshot,
		})
		if !errors.Is(err, core.ErrMisplaced) {
			return err
		}
	}
}

func runCore(ctx context.Context, probes *probes, config core.Config) error {
	server, err := core.Start(ctx, config)
	if err != nil {
		return err
	}
	probes.follow(server.Status)
	failed := make(chan error, 1)
	go func() { failed <- server.Wait() }()
	select {
	case <-ctx.Done():
	case err = <-failed:
	}
	return cmp.Or(err, server.Close())
}
