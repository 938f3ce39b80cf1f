package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/s3"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
)

var errOtherEpoch = errors.New("only an archive has the history that --of-epoch names")

type restoreCommand struct {
	ownedDataFlags
	From       []string   `help:"An archive, a backup, or a stopped core's data folder. Repeat it to join them. Give every core the same." required:"" sep:"none" placeholder:"ARCHIVE"`
	UntilIndex *uint64    `help:"End the log with this command. In a group, it must be the last." placeholder:"N" xor:"until"`
	Until      *time.Time `help:"End the log before this time, as 2027-01-08T09:30:00Z." placeholder:"TIME" xor:"until"`
	OfEpoch    uint64     `help:"Take the history of this epoch in an archive, which a restore or a blackout has undone. Default: the newest." placeholder:"N"`
	OfCluster  string     `help:"The id of another cluster, whose log it is. The cores are then those that \"tidewater init\" named for this one." placeholder:"ID"`
	lossFlag
	Authority string `help:"The folder of the cluster's authority, if this machine has it, for the revocations by which an archive is checked. Default: the one that --credentials lies in, if any." type:"path" placeholder:"DIR" env:"TIDEWATER_AUTHORITY"`
	// Epoch is accepted and ignored, so that scripts written for the first release still run.
	Epoch uint64 `hidden:""`
}

// Help is the long text of the command.
func (restoreCommand) Help() string {
	return "This is for a cluster that has lost a majority of its disks, or must go back to before a mistake. " +
		"All that was committed after the restored log's end is lost. " +
		"Stop every core, move its data folder away, and restore each in the same way. " +
		"Then start them, and run \"tidewater found\" on the admin machine."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if c.UntilIndex != nil && *c.UntilIndex == 0 {
		return errors.New("--until-index 0: indexes start at 1")
	}
	credentials, id, err := c.owner()
	if err != nil {
		return err
	}
	err = interruptible(ctx, func() (store.Report, error) { return c.draft(ctx, credentials, id) })
	if errors.Is(err, store.ErrIdentity) {
		return fmt.Errorf("%w; to take over another cluster's history, give its id with --of-cluster", err)
	}
	if err != nil {
		return err
	}
	fmt.Println(foundNext)
	return nil
}

func (c *restoreCommand) draft(ctx context.Context, own *identity.Credentials, id store.Identity) (store.Report, error) {
	job := restore.Restore{
		Cluster: cmp.Or(c.OfCluster, id.Cluster), FS: vfs.OS{}, Dir: c.DataDir, ID: id,
		Consent: c.consent(ctx), Progress: showProgress("restored"), Replayed: showProgress("replayed"),
	}
	job.Until.Index = orZero(c.UntilIndex)
	if c.Until != nil {
		job.Until.Time = max(archive.NewQuery(0, time.Time{}, *c.Until).Until, 1)
	}
	var revocations []byte
	for _, location := range c.From {
		source, revoked, err := c.open(ctx, location, own)
		if err != nil {
			return store.Report{}, err
		}
		defer source.Close()
		job.From, revocations = append(job.From, source), append(revocations, revoked...)
	}
	report, err := job.Run(ctx)
	if err == nil && job.Cluster == id.Cluster { // Another cluster's revocations mean nothing here.
		err = revocation.Add(revocations, c.DataDir)
	}
	return report, err
}

// open returns a source, and its revocations.
func (c *restoreCommand) open(
	ctx context.Context, location string, own *identity.Credentials,
) (*restore.Source, []byte, error) {
	objects, err := s3.OrFolder(location)
	if err != nil {
		return nil, nil, err
	}
	if folder, local := objects.(archive.Folder); !local || folder.IsArchive() {
		return c.openArchive(ctx, objects, own)
	}
	revoked, err := revocation.Read(location)
	if err != nil {
		return nil, nil, err
	}
	source, err := restore.OpenFolder(patientDisk(), location, store.ViewOptions{})
	if err != nil {
		return nil, nil, err
	}
	epoch := max(source.Report.Bootstrap.Epoch.Number, source.Report.Last.Branch.Number)
	if c.OfEpoch != 0 && c.OfEpoch != epoch {
		source.Close()
		return nil, nil, fmt.Errorf("%s is of epoch %d, and %w", location, epoch, errOtherEpoch)
	}
	return source, revoked, nil
}

func (c *restoreCommand) openArchive(
	ctx context.Context, objects archive.Store, own *identity.Credentials,
) (*restore.Source, []byte, error) {
	a, err := archive.Open(ctx, objects)
	if err != nil {
		return nil, nil, err
	}
	history, err := a.History(ctx, c.OfEpoch)
	if err != nil {
		return nil, nil, err
	}
	revoked, err := a.Revocations(ctx)
	if _, damaged := errors.AsType[*archive.DamageError](err); damaged {
		fmt.Fprintf(os.Stderr, "tidewater: %v; the authority's signature will bring the revocations\n", err)
	} else if err != nil {
		return nil, nil, err
	}
	if len(history.Authority) > 0 && history.Cluster == own.Cluster() {
		if err := c.trust(ctx, history, own, revoked); err != nil {
			return nil, nil, err
		}
	}
	source, err := restore.OpenArchive(ctx, objects, history)
	return source, revoked, err
}

// trust asks about an end that only a revoked core has signed, since that may be the last copy of true commands.
func (c *restoreCommand) trust(ctx context.Context, history *archive.History, own *identity.Credentials, revoked []byte) error {
	_, _ = own.AddRevocations(revoked) // What the authority has not signed revokes nobody.
	if err := learnRevocations(own, cmp.Or(c.Authority, admin.FolderOf(c.Credentials))); err != nil {
		return err
	}
	err := history.Trust(ctx, own)
	if _, doubtful := errors.AsType[*archive.RevokedError](err); doubtful {
		return confirm(ctx, err.Error(), c.Yes)
	}
	return err
}
