package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/client/subscribe"
	"tidewater.example/tidewater/internal/network/identity"
)

type snapshotsCommand struct {
	List     listSnapshotsCommand    `cmd:"" default:"withargs" help:"List each application's snapshots, and which hold back trims."`
	Withdraw withdrawSnapshotCommand `cmd:"" help:"Take back a wrong snapshot, so that readers get the one before."`
	Retire   retireLineCommand       `cmd:"" help:"Delete the snapshots of an application that has gone, so that they hold back no trim."`
	Name     nameLineCommand         `cmd:"" help:"Give the unnamed snapshots to the application whose state they are."`
}

type listSnapshotsCommand struct{ clusterFlags }

// survey asks the cores for their status.
func (f clusterFlags) survey(ctx context.Context) (admin.Report, error) {
	cluster, client, err := f.adminClient()
	if err != nil {
		return admin.Report{}, err
	}
	targets, err := cluster.targets(nil)
	if err != nil {
		return admin.Report{}, err
	}
	return client.Survey(ctx, targets, false), nil
}

func (c *listSnapshotsCommand) Run(ctx context.Context) error {
	report, err := c.survey(ctx)
	if err != nil {
		return err
	}
	if report.Voting == 0 {
		return errors.New("no core that votes has answered; see tidewater status")
	}
	return report.WriteSnapshots(os.Stdout)
}

// lineFlags choose a line. The unnamed one must be asked for, lest an empty variable choose it.
type lineFlags struct {
	Application string `help:"Whose snapshots." placeholder:"NAME"`
	Unnamed     bool   `help:"Those of the unnamed line."`
	Yes         bool   `help:"Go on even if the log cannot stand in for what is deleted. Without it, a terminal is asked, and a script fails."`
}

// confirmLoss asks whether to go on, if something would be lost.
func (f lineFlags) confirmLoss(ctx context.Context, cluster clusterFlags, lost func(admin.Report) string) error {
	report, err := cluster.survey(ctx)
	if err != nil {
		return err
	}
	if warning := lost(report); warning != "" {
		return confirm(ctx, warning, f.Yes)
	}
	return nil
}

// Validate is called by the parser.
func (f lineFlags) Validate() error {
	if f.Unnamed == (f.Application != "") {
		return errors.New("give either --application or --unnamed")
	}
	if f.Unnamed {
		return nil
	}
	return identity.CheckName(f.Application)
}

type snapshotAdmin = tidewaterv1connect.SnapshotAdminServiceClient

// changeSnapshots makes a call, and prints done if the cluster has agreed to it.
func changeSnapshots[Request, Response any](ctx context.Context, f clusterFlags, done string, request *Request,
	call func(snapshotAdmin, context.Context, *connect.Request[Request]) (Response, error),
) error {
	cluster, client, err := f.adminClient()
	if err != nil {
		return err
	}
	if len(cluster.cores) == 0 {
		return errors.New("give --cores")
	}
	err = client.ChangeSnapshots(ctx, cluster.cores, func(ctx context.Context, core snapshotAdmin) error {
		_, err := call(core, ctx, connect.NewRequest(request))
		return err
	})
	if err == nil {
		fmt.Println(done)
	}
	return err
}

type withdrawSnapshotCommand struct {
	clusterFlags
	lineFlags
	Index uint64 `help:"The snapshot's index." required:"" placeholder:"N"`
}

func (c *withdrawSnapshotCommand) Run(ctx context.Context) error {
	lost := func(r admin.Report) string { return r.LostByWithdrawing(c.Application, c.Index) }
	if err := c.confirmLoss(ctx, c.clusterFlags, lost); err != nil {
		return err
	}
	err := changeSnapshots(ctx, c.clusterFlags, fmt.Sprintf("withdrew the snapshot at index %d; restart the replicas that have loaded it", c.Index),
		&v1.WithdrawSnapshotRequest{Application: c.Application, Index: c.Index}, snapshotAdmin.WithdrawSnapshot)
	if err == nil {
		_ = wake.After(ctx, subscribe.OfferLapses) // it is withdrawn even if the wait is cut short
	}
	return err
}

type retireLineCommand struct {
	clusterFlags
	lineFlags
}

func (c *retireLineCommand) Run(ctx context.Context) error {
	lost := func(r admin.Report) string { return r.LostByRetiring(c.Application) }
	if err := c.confirmLoss(ctx, c.clusterFlags, lost); err != nil {
		return err
	}
	return changeSnapshots(ctx, c.clusterFlags, "retired the line; publishing to it starts it anew",
		&v1.RetireLineRequest{Application: c.Application}, snapshotAdmin.RetireLine)
}

type nameLineCommand struct {
	clusterFlags
	Application string `help:"The application's name." required:"" placeholder:"NAME"`
}

func (c *nameLineCommand) Run(ctx context.Context) error {
	if err := identity.CheckName(c.Application); err != nil {
		return err
	}
	return changeSnapshots(ctx, c.clusterFlags, "the unnamed snapshots are now those of "+c.Application,
		&v1.NameLineRequest{Application: c.Application}, snapshotAdmin.NameLine)
}
