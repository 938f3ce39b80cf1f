package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/admin"
)

type revokeCommand struct {
	authorityFlag
	clusterFlags
	Names      nameList `arg:"" name:"name" optional:"" help:"Whose credentials to revoke: all that were issued to them so far. With no name, the earlier revocations are sent again."`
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
	// One core is enough, since nodes pass revocations on.
	if printOutcomes(client.Revoke(ctx, cluster.cores, revocations), "holds %d revocations") == len(cluster.cores) {
		return errors.New("the revocation is on record, but no core took it; run tidewater revoke with no name to send it again")
	}
	// They are revoked all the same, since a holder's file may have been taken out of the folder.
	unknown := slices.DeleteFunc(names, func(name string) bool {
		_, err := os.Stat(folder.CredentialsFile(name))
		return err == nil
	})
	if len(unknown) > 0 {
		return fmt.Errorf("all names are revoked, but the folder holds no credentials of %s: "+
			"check the spelling, or the holder that you meant still has access", strings.Join(unknown, ", "))
	}
	return nil
}
