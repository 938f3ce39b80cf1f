package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"os"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/stream"
	"tidewater.example/tidewater/internal/subscribe"
	"tidewater.example/tidewater/internal/vfs"
)

type exportCommand struct {
	dataFlag
	From uint64 `help:"The first index to print." default:"1"`
}

// Help is the long text of the command.
func (exportCommand) Help() string {
	return "It needs no running core. A core stores a block up to two seconds after its commands were acknowledged, so after a crash the last may be missing."
}

func (c *exportCommand) Run(ctx context.Context) error {
	if c.From == 0 {
		return errors.New("--from 0: indexes start at 1")
	}
	out, format := bufio.NewWriter(os.Stdout), new(jsonLines)
	err := store.Export(vfs.OS{}, c.DataDir, c.From, func(epoch stream.Epoch, block stream.Block) error {
		command := tidewater.Command{Epoch: epoch.NumberBefore(block.Branch, block.NextIndex()), Time: block.Time.UTC(), LeaseTime: block.Lease.Time.UTC()}
		command.Proof = subscribe.ProofText(block.Proof())
		for index, e := range block.Commands {
			if index < c.From {
				continue
			}
			command.Index, command.Client, command.Seq, command.Data = index, uint64(e.Client), e.Seq, e.Data
			command.Sender, command.Key = string(e.Sender), e.Key
			if _, err := out.Write(append(format.append(out.AvailableBuffer(), command), '\n')); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	return cmp.Or(out.Flush(), err)
}
