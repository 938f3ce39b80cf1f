package main

import (
	"context"
	"errors"
	"fmt"
	"os"
)

type archivesCommand struct {
	List    listArchivesCommand   `cmd:"" default:"withargs" help:"List the registered archives, and how far each reaches."`
	Release releaseArchiveCommand `cmd:"" help:"Let go of an archive, so that the cores may delete what it lacks."`
}

type listArchivesCommand struct{ clusterFlags }

func (c *listArchivesCommand) Run(ctx context.Context) error {
	report, err := c.survey(ctx)
	if err != nil {
		return err
	}
	if report.Voting == 0 {
		return errors.New("no core that votes has answered; see tidewater status")
	}
	if len(report.Archives) == 0 {
		fmt.Println("no archive is registered")
	}
	report.WriteArchives(os.Stdout)
	return nil
}

type releaseArchiveCommand struct {
	clusterFlags
	Name string `arg:"" help:"The name under which it was registered."`
}

func (c *releaseArchiveCommand) Run(ctx context.Context) error {
	cores, err := c.remote(ctx)
	if err == nil {
		err = cores.Release(ctx, c.Name)
	}
	if err == nil {
		fmt.Printf("the cores no longer keep what the archive %s lacks; its objects stay where they are\n", c.Name)
	}
	return err
}
