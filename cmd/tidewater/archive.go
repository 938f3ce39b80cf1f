package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewater.example/tidewater/internal/client/remote"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/s3"
	"tidewater.example/tidewater/internal/stream"
)

type archiveCommand struct {
	clusterFlags
	To         string        `help:"The archive: a folder, or s3://BUCKET/PREFIX. It is made if there is none." required:"" placeholder:"ARCHIVE"`
	Follow     bool          `help:"Keep it up with the cluster, until interrupted."`
	Register   *string       `help:"Register it under this name, as the cluster's one archive. The cores then delete nothing that it lacks, until \"tidewater archives release\"." placeholder:"NAME"`
	Replace    bool          `help:"Let --register take the name from another archive, such as one that is lost. The cores keep all meanwhile. After a restore, say that this store is the archive, and no outdated clone."`
	Retain     *age          `help:"Delete from the archive what is older than this, such as 30d. The longest that any writer was given holds. Default: keep all." placeholder:"AGE"`
	Shorten    bool          `help:"Let --retain replace a longer retention that the archive has." name:"shorten-retention"`
	Repair     bool          `help:"Also read what it has, and replace what is damaged while the cores still have that."`
	AcceptGaps bool          `help:"Give up commands that neither the archive nor the cores have, and go on after them."`
	Timeout    time.Duration `help:"Without --follow, how long to keep trying while nothing can be stored." default:"1m"`
}

// Help is the long text of the command.
func (archiveCommand) Help() string {
	return "It needs an operator's credentials. Without --follow it ends once the archive has all that was " +
		"acknowledged before it began. It is safe to kill, and to run twice at once. " +
		"A bucket's server and keys come from AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."
}

// Validate is called by the parser.
func (c *archiveCommand) Validate() error {
	if c.Retain != nil && time.Duration(*c.Retain) < stream.DeliveryDeadline {
		return fmt.Errorf("--retain would keep commands for only %v; to keep all, leave it out", c.Retain)
	}
	if c.AcceptGaps && c.Follow {
		return errors.New("with --follow, --accept-gaps would hide every later loss; run it once without --follow")
	}
	if c.Shorten && (c.Follow || c.Retain == nil) {
		return errors.New("give --shorten-retention to one run with --retain, and without --follow")
	}
	if c.Replace && (c.Follow || c.Register == nil) {
		return errors.New("give --replace to one run with --register, and without --follow")
	}
	if c.Register != nil {
		return identity.CheckName(*c.Register)
	}
	return nil
}

// remote returns the cores, as an operator calls them about archives.
func (f clusterFlags) remote(ctx context.Context) (*remote.Cluster, error) {
	cluster, client, err := f.adminClient()
	if err != nil {
		return nil, err
	}
	if len(cluster.cores) == 0 {
		return nil, errors.New("give --cores")
	}
	return remote.New(ctx, client.Credentials, nil, cluster.cores), nil
}

func (c *archiveCommand) Run(ctx context.Context) error {
	store, err := s3.OrFolder(c.To)
	if err != nil {
		return err
	}
	cores, err := c.remote(ctx)
	if err != nil {
		return err
	}
	writer := archive.Writer{
		Store: store, Source: cores,
		Registry: &remote.Registry{Cluster: cores, Location: store.String(), Name: orZero(c.Register), Replace: c.Replace, Open: s3.OrFolder},
		Retain:   time.Duration(orZero(c.Retain)), AcceptGap: c.acceptGap, Repair: c.Repair, Patience: c.Timeout,
		Shorten: c.Shorten, Progress: showProgress("archived"), Logger: stderrLogger(),
	}
	if c.Follow {
		return writer.Follow(ctx)
	}
	end, err := writer.Once(ctx)
	switch {
	case err == nil:
		fmt.Printf("%s reaches index %d\n", store, end.NextIndex-1)
	case ctx.Err() != nil:
		err = errors.New("interrupted; run it again to add the rest")
	}
	return err
}

func (c *archiveCommand) acceptGap(gap archive.Gap, why *archive.LackError) error {
	if !c.AcceptGaps {
		flags := "--accept-gaps"
		if c.Replace { // This run has not taken the other copy's place.
			flags = "--register " + *c.Register + " --replace " + flags
		}
		return fmt.Errorf("the archive lacks %v, and on every core %s; put back its objects from a copy or, "+
			"to give them up, run 'tidewater archive' once with %s", gap, why.Error(), flags)
	}
	fmt.Fprintf(os.Stderr, "tidewater: giving up %v\n", gap)
	return nil
}
