package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater.example/tidewater/internal/admin"
)

type revokeCommand struct {
	authorityFlag
	clusterFlags
	Names      []string `arg:"" name:"name" optional:"" help:"Whose credentials to revoke: all that were issued to them so far. With no name, the earlier revocations are sent again."`
	KeepLatest bool     `help:"Spare the credentials that were issued last, so that a holder can be renewed first and never stop."`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	cluster, client, err := c.adminClient()
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	folder, err := admin.OpenFolder(c.Authority)
	if err != nil {
		return err
	}
	names, err := folder.Spelled(c.Names)
	if err != nil {
		return err
	}
	revocations, err := folder.Revoke(client.Credentials, names, c.KeepLatest)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, err := os.Stat(folder.CredentialsFile(name)); err != nil {
			fmt.Fprintf(os.Stderr, "%s is revoked, but the folder holds no credentials of that name: check its spelling\n", name)
		}
	}
	// One core is enough, since nodes pass revocations on.
	if printOutcomes(client.Revoke(ctx, cluster.cores, revocations), "holds %d revocations") == len(cluster.cores) {
		return errors.New("the revocation is on record, but no core took it; run tidewater revoke with no name to send it again")
	}
	return nil
}
