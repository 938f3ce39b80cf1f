package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// proofPatience is how long a running core has to prove its log current.
const proofPatience = 8 * stream.DeliveryDeadline

const backUpAnother = "back up a core that is ready or, to copy just what this folder has, give only --data-dir and --to"

type backupCommand struct {
	dataFlag
	To          string    `help:"A new or empty folder for the copy." type:"path" required:"" placeholder:"DIR"`
	Credentials string    `help:"Any credentials of the cluster. A stopped core is not backed up while others serve." type:"path" placeholder:"FILE" env:"TIDEWATER_CREDENTIALS"`
	Cores       addresses `help:"The cores' addresses, for the same." placeholder:"HOST:PORT,..." env:"TIDEWATER_CORES"`
	lossFlag
}

// Help is the long text of the command.
func (backupCommand) Help() string {
	return "It writes an archive. A running core must first prove that its log has all that was acknowledged, which takes a majority. " +
		"If no majority is left, stop the core, and back up what it has."
}

func (c *backupCommand) Run(ctx context.Context) error {
	return interruptible(ctx, func() (store.Report, error) {
		job, err := c.learnEnd(ctx)
		if err != nil {
			return store.Report{}, err
		}
		job.Revocations, err = revocation.Read(c.DataDir)
		if err != nil {
			return store.Report{}, err
		}
		checkEnd := job.Check
		job.Check = func(r store.Report) error {
			if err := checkEnd(r); err != nil || !isShort(r) {
				return err
			}
			return confirm(ctx, shortText(r)+"; back up a core that has them, unless this is the best that is left", c.Yes)
		}
		job.FS, job.Dir, job.To, job.Consent = patientDisk(), c.DataDir, uncached{archive.Folder(c.To)}, c.consent(ctx)
		job.Progress, job.Checked = showProgress("copied"), showProgress("checked")
		return job.Run(ctx)
	})
}

// uncached is an archive whose objects are read from the disk itself.
type uncached struct{ archive.Folder }

func (u uncached) Get(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	if file, err := (vfs.OS{}).Open(filepath.Join(u.String(), name)); err == nil { // Else Get fails too.
		file.Evict(0, 0)
		_ = file.Close() // It was only read.
	}
	return u.Folder.Get(ctx, name)
}

// isShort reports whether a log lacks commands that its cluster keeps, as one may after an upgrade.
func isShort(r store.Report) bool { return 0 < r.TrimPoint && r.TrimPoint < r.Oldest.FirstIndex }

func shortText(r store.Report) string {
	return fmt.Sprintf("this log lacks the commands %d to %d, which other cores keep", r.TrimPoint, r.Oldest.FirstIndex-1)
}

// learnEnd finds out how far the copy must reach.
func (c *backupCommand) learnEnd(ctx context.Context) (restore.Backup, error) {
	waiting, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	switch block, err := store.AwaitCurrent(waiting, vfs.OS{}, c.DataDir); {
	case err == nil:
		return restore.Backup{ViewOptions: store.ViewOptions{Current: true}, Check: func(r store.Report) error {
			if r.Last.Number < block {
				return fmt.Errorf("the copy ends at block %d, and the core had %d before it began; check its disk, and back up another core", r.Last.Number, block)
			}
			return nil
		}}, nil
	case errors.Is(err, context.DeadlineExceeded):
		return restore.Backup{}, fmt.Errorf("the core has not proved in %v that its log has all that was acknowledged: it is behind, cut off from a majority, its disk hangs, "+
			"or it has deleted commands that a snapshot needs; "+
			"back up another core or, if no majority is left, stop this one and back up what it has", proofPatience)
	case !errors.Is(err, store.ErrStopped):
		return restore.Backup{}, err
	default:
		cluster, serving, refusal := c.servingCore(ctx)
		if refusal != nil {
			return restore.Backup{}, fmt.Errorf("the other cores cannot be asked whether they have gone on: %w; %s", refusal, backUpAnother)
		}
		// No comparison of the two logs proves that this one lacks nothing: the same indexes may hold other commands.
		return restore.Backup{Check: func(r store.Report) error {
			if serving == "" || r.Identity.Cluster != cluster {
				return nil
			}
			return fmt.Errorf("this folder's core is stopped while %s serves, so it may lack what was acknowledged; %s", serving, backUpAnother)
		}}, nil
	}
}

// servingCore returns the name of a core that serves, if any answers.
// It fails if the credentials cannot be read, or if one refuses them, as it does those of a core that was removed or replaced.
func (c *backupCommand) servingCore(ctx context.Context) (cluster, serving string, _ error) {
	if c.Credentials == "" || len(c.Cores) == 0 {
		return "", "", nil
	}
	credentials, err := identity.Load(c.Credentials)
	if err != nil {
		return "", "", err
	}
	var targets []admin.Target
	for _, address := range c.Cores {
		targets = append(targets, admin.Target{Role: identity.Core, Address: address})
	}
	for _, n := range (admin.Client{Credentials: credentials}).Survey(ctx, targets, false).Nodes {
		if n.Refuses {
			return "", "", fmt.Errorf("%s: %s", admin.Plain(n.Name), admin.Plain(n.Error))
		}
		if n.Detail.NodeStatus != nil && n.Detail.GetWaitingFor() == "" {
			serving = admin.Plain(n.Name)
		}
	}
	return credentials.Cluster(), serving, nil
}
