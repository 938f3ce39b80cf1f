package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater.example/tidewater/internal/apps/commands"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

type exportCommand struct {
	storedFlags
	spanFlags
	From  *uint64  `help:"The first index to print. Default: 1, or the oldest in an archive." placeholder:"N"`
	Key   []string `help:"Only commands whose key starts so. It may be repeated." sep:"none" placeholder:"PREFIX"`
	Epoch uint64   `help:"Read the history of this epoch in an archive, which a restore or a blackout has undone. Default: the newest." placeholder:"N"`

	Accepted bool `help:"Also print the last commands of a stopped core, or of its backup, that it had only accepted. They may never have been committed."`
	Yes      bool `help:"Do not fail if the log may end too soon. \"tidewater verify\" shows why it may."`
}

// Help is the long text of the command.
func (exportCommand) Help() string {
	return "It needs no running core. It prints only committed commands. It then fails if a core had accepted later ones " +
		"when it stopped, or if its log may end too soon."
}

func (c *exportCommand) Run(ctx context.Context) error {
	switch {
	case c.From != nil && *c.From == 0:
		return errors.New("--from 0: indexes start at 1")
	case c.Epoch != 0 && c.Archive == "":
		return errors.New("--epoch is only for an archive")
	}
	if err := c.checkSpan(); err != nil {
		return err
	}
	query := archive.NewQuery(orZero(c.From), c.Since, c.Until)
	out, format := bufio.NewWriterSize(os.Stdout, 256<<10), new(jsonLines)
	filter := commands.Filter{From: query.From, Keys: c.Key}
	printBlock := func(epoch stream.Epoch, block stream.Block) error {
		for _, command := range filter.Of(epoch, block) {
			if _, err := out.Write(append(format.append(out.AvailableBuffer(), command), '\n')); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	export := c.exportFolder
	if c.Archive != "" {
		export = c.exportArchive
	}
	err := export(ctx, query, printBlock)
	if undecided, ok := errors.AsType[*store.UndecidedError](err); ok {
		if err := c.exportAccepted(undecided, query, filter, printBlock); err != nil {
			return cmp.Or(out.Flush(), err)
		}
		err = undecided.After
	}
	if errors.Is(err, store.ErrInDoubt) {
		if c.Yes {
			return out.Flush()
		}
		err = fmt.Errorf("%w; give --yes if this is the best that is left", err)
	}
	return cmp.Or(out.Flush(), err)
}

// exportAccepted fails if the undecided end of a log has commands that were asked for, unless those are wanted too.
func (c *exportCommand) exportAccepted(end *store.UndecidedError, q archive.Query, filter commands.Filter,
	visit func(stream.Epoch, stream.Block) error) error {
	for _, block := range end.Blocks {
		if !q.Selects(block.Header) || len(filter.Of(end.Epoch, block)) == 0 {
			continue
		}
		if !c.Accepted {
			return fmt.Errorf("%w; read them from a running core with \"tidewater tail\", or print them with --accepted", end)
		}
		if err := visit(end.Epoch, block); err != nil {
			return err
		}
	}
	return nil
}

func (c *exportCommand) exportFolder(ctx context.Context, q archive.Query, visit func(stream.Epoch, stream.Block) error,
) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	visits, ended := make(chan func() error, 4), make(chan error, 1)
	go func() { // It reads and decompresses while earlier blocks are printed.
		defer close(visits)
		ended <- store.Export(patientDisk(), c.DataDir, max(q.From, 1), func(epoch stream.Epoch, block stream.Block) error {
			if q.Selects(block.Header) {
				visits <- func() error { return visit(epoch, block) }
			}
			return ctx.Err()
		})
	}()
	var err error
	for next := range visits {
		if err == nil {
			err = next()
		}
		if err != nil {
			stop()
		}
	}
	return cmp.Or(err, <-ended)
}

func (c *exportCommand) exportArchive(ctx context.Context, q archive.Query,
	visit func(stream.Epoch, stream.Block) error) error {
	objects, credentials, err := c.open()
	if err != nil {
		return err
	}
	h, err := archive.OpenHistory(ctx, objects, c.Epoch, credentials)
	if err != nil {
		return err
	}
	if q.From > h.End.NextIndex {
		return fmt.Errorf("index %d is beyond the log in this archive, whose last is %d", q.From, h.End.NextIndex-1)
	}
	if q.From == 0 && q.Since == 0 && h.Oldest.NextIndex > 1 {
		fmt.Fprintf(os.Stderr, "tidewater: the archive begins at index %d\n", h.Oldest.NextIndex)
	}
	committed, err := restore.OpenCommitted(ctx, objects, h)
	if err != nil {
		return err
	}
	for block, err := range committed.Read(ctx, q) {
		if err == nil {
			err = visit(h.Bootstrap.Epoch, block)
		}
		if err != nil {
			return err
		}
	}
	if max(q.Since, q.Until) > h.End.Time {
		fmt.Fprintf(os.Stderr, "tidewater: the archive ends at %s\n", h.End.Time.UTC().Format(subscribe.TimeLayout))
	}
	return nil
}

func orZero[T any](given *T) (value T) {
	if given != nil {
		value = *given
	}
	return value
}
