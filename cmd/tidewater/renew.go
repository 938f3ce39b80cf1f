package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/network/identity"
)

type renewCommand struct {
	authorityFlag
	clusterFlags
	Names   nameList      `arg:"" name:"name" optional:"" help:"Whose certificates to renew. Default: all in the authority's folder that are neither revoked nor expired."`
	Valid   time.Duration `help:"How long they last from now. Default: as long as each did before."`
	Expired bool          `help:"Also renew all that have expired."`
}

func (c *renewCommand) Run(ctx context.Context) error {
	if c.Valid < 0 {
		return errors.New("--valid must be more than zero")
	}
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
	options := admin.RenewOptions{Names: c.Names, Validity: c.Valid, Expired: c.Expired}
	results, err := folder.Renew(options)
	if err != nil {
		return err
	}
	more, err := folder.RenewOtherMachines(results, options, client.Credentials)
	if err != nil {
		return err
	}
	renewals, failure := c.sortOut(append(results, more...))
	if len(renewals) == 0 {
		return errors.New("nothing was renewed")
	}
	first := slices.MinFunc(renewals, func(a, b identity.Certificate) int { return a.Expiry.Compare(b.Expiry) })
	fmt.Printf("%d certificates now last until %s or later\n", len(renewals), first.Expiry.Format(time.RFC3339))
	outcomes, enough := client.SpreadRenewals(ctx, cluster.cores, renewals)
	if printOutcomes(outcomes, "took %d renewals"); !enough {
		return errors.New("too few cores took the renewals for them to be safe; run this again")
	}
	return failure
}

// sortOut tells of the names that were left out, and returns an error unless all of those were meant to be.
func (c *renewCommand) sortOut(results []admin.Renewed) (renewals []identity.Certificate, failure error) {
	for _, r := range results {
		if r.Err == nil {
			renewals = append(renewals, r.Certificate)
			continue
		}
		fmt.Fprintf(os.Stderr, "%s was left out: %v\n", r.Name, r.Err)
		lapsed := errors.Is(r.Err, admin.ErrRevoked) || errors.Is(r.Err, admin.ErrExpired)
		if !lapsed || len(c.Names) > 0 {
			failure = errors.New("not all were renewed")
		}
	}
	return renewals, failure
}
