package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/devcluster"
	"tidewater.example/tidewater/internal/publish"
	"tidewater.example/tidewater/internal/subscribe"
	"tidewater.example/tidewater/internal/vfs"
)

type publishCommand struct {
	clusterFlags
	File        string        `arg:"" help:"The state, of up to 4 GiB, or - for standard input. Prefer a file: a pipe that breaks early looks like a whole state." type:"path"`
	Application string        `help:"Whose state it is. Only readers that give this name load it. Without it, the snapshot goes to the unnamed line, which no replica loads." placeholder:"NAME"`
	Index       uint64        `help:"The last command that the state includes." required:"" placeholder:"N"`
	Epoch       uint64        `help:"That command's epoch, as \"tidewater tail --json\" prints it." required:"" placeholder:"N"`
	Proof       string        `help:"That command's proof, likewise. With it, the snapshot is taken in any history that has the same commands, and in no other."`
	AllowEmpty  bool          `help:"Publish a state of 0 bytes, which is otherwise taken for a failed export."`
	Timeout     time.Duration `help:"How long to keep trying." default:"1h"`
}

func (c *publishCommand) Run(ctx context.Context) error {
	cluster, err := c.resolve(devcluster.Client)
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	state := os.Stdin
	if c.File != "-" {
		if state, err = os.Open(c.File); err != nil {
			return err
		}
		defer func() { _ = state.Close() }()
		if info, err := state.Stat(); err == nil && info.IsDir() {
			return fmt.Errorf("%s is a folder; pack it into one file", c.File)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	publisher := publish.Publisher{Credentials: cluster.credentials, Cores: cluster.cores, Logger: stderrLogger(), RefuseEmpty: !c.AllowEmpty}
	s, err := publisher.Publish(ctx, c.Application, subscribe.Position{Index: min(c.Index, 1<<63) + 1, Epoch: c.Epoch, Proof: c.Proof}, state)
	if errors.Is(err, publish.ErrEmpty) {
		return fmt.Errorf("%w; see whether its export has failed, or add --allow-empty", err)
	} else if err != nil {
		return err
	}
	fmt.Printf("published the snapshot at index %d: %d bytes, SHA-256 %x\n", s.Index, s.Size, s.Hash)
	return nil
}

// snapshotFlags let tail put a snapshot in place of commands.
type snapshotFlags struct {
	FromSnapshot      string `help:"Start from the newest snapshot, if it includes --from: write it to this file, and print the commands after it." type:"path" placeholder:"FILE" xor:"snapshot"`
	SnapshotIfTrimmed string `help:"Do so only when the next command is trimmed." type:"path" placeholder:"FILE" xor:"snapshot"`
	Application       string `help:"Whose snapshots to load. Without it, those of the unnamed line." placeholder:"NAME"`
}

// apply returns the ways to subscribe that the flags ask for. loaded is called when the file is whole.
func (f snapshotFlags) apply(from tidewater.Reader, loaded func(s tidewater.Snapshot, file string) error) tidewater.Reader {
	if f.Application != "" {
		from = from.ForApplication(f.Application)
	}
	use, file := from.FromSnapshot, f.FromSnapshot
	if file == "" {
		use, file = from.SnapshotIfTrimmed, f.SnapshotIfTrimmed
	}
	if file == "" {
		return from
	}
	return use(func(s tidewater.Snapshot, state io.Reader) error {
		if info, err := os.Stat(file); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a plain file", file)
		}
		if err := vfs.WriteFileFrom(file, state); err != nil {
			return err
		}
		return loaded(s, file)
	})
}
