package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/base/vfs"
)

// snapshotFlags let tail put a snapshot in place of commands.
type snapshotFlags struct {
	FromSnapshot      string `help:"Start from the newest snapshot, if it includes --from and is from before --until: write it to this file, and print the commands after it." type:"path" placeholder:"FILE" xor:"snapshot"`
	SnapshotIfTrimmed string `help:"Do so only when the next command is trimmed." type:"path" placeholder:"FILE" xor:"snapshot"`
	Application       string `help:"Whose snapshots to load. Without it, those of the unnamed line." placeholder:"NAME"`
}

// apply returns the ways to subscribe that the flags ask for. loaded is called when the file is whole.
func (f snapshotFlags) apply(ctx context.Context, from tidewater.Reader, span spanFlags, loaded func(s tidewater.Snapshot, file string) error) tidewater.Reader {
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
		if err := span.checkSnapshot(ctx, from, s); err != nil {
			return err
		}
		if info, err := os.Stat(file); err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a plain file", file)
		}
		if err := vfs.WriteFileFrom(file, state); err != nil {
			return err
		}
		return loaded(s, file)
	})
}
