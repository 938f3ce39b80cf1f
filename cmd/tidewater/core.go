package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"tidewater.example/tidewater/internal/core"
	"tidewater.example/tidewater/internal/store"
)

// retentionFlags let a core delete old commands.
type retentionFlags struct {
	RetainSize         byteSize      `help:"Delete the oldest commands beyond this size of log, such as 500GB. Default: keep all." placeholder:"SIZE" env:"TIDEWATER_RETAIN_SIZE"`
	RetainAge          time.Duration `help:"Delete commands older than this, such as 3d or 12h. Default: keep all." placeholder:"AGE" env:"TIDEWATER_RETAIN_AGE"`
	RetainPastSnapshot bool          `help:"Let those two delete even commands after the newest snapshot. New depots then cannot start until there is a newer one." env:"TIDEWATER_RETAIN_PAST_SNAPSHOT"`
}

// Validate is called by the parser.
func (f retentionFlags) Validate() error {
	if f.RetainAge < 0 {
		return errors.New("--retain-age cannot be negative")
	}
	if f.RetainSize > 0 && f.RetainSize < 1e6 {
		return fmt.Errorf("--retain-size would keep only %d bytes; give 1MB or more, with its unit", f.RetainSize)
	}
	return nil
}

// arguments returns the flags that are set, as they stand on a command line.
func (f retentionFlags) arguments() (arguments []string) {
	if f.RetainSize != 0 {
		arguments = append(arguments, fmt.Sprintf("--retain-size=%d", f.RetainSize))
	}
	if f.RetainAge != 0 {
		arguments = append(arguments, fmt.Sprintf("--retain-age=%v", f.RetainAge))
	}
	if f.RetainPastSnapshot {
		arguments = append(arguments, "--retain-past-snapshot")
	}
	return arguments
}

// byteSize is a flag such as 1024, 64KiB or 500GB.
type byteSize int64

// UnmarshalText is called by the parser.
func (s *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if *s = byteSize(n); err != nil || *s < 0 || bytes.ContainsRune(text, ',') {
		return fmt.Errorf("%q is not a size such as 1024, 64KiB or 1.5TB", text)
	}
	return nil
}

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
			Retain: store.Retention{Bytes: int64(c.RetainSize), Age: c.RetainAge}, RetainPastSnapshot: c.RetainPastSnapshot,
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
