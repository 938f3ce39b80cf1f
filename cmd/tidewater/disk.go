package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/restore"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// dataFlag names the folder that an offline command works on.
type dataFlag struct {
	DataDir string `help:"The core's data folder." type:"path" required:"" placeholder:"DIR" env:"TIDEWATER_DATA_DIR"`
}

// ownedDataFlags also say which core the folder is for.
type ownedDataFlags struct {
	dataFlag
	Credentials string `help:"The core's credentials file." type:"path" required:"" placeholder:"FILE" env:"TIDEWATER_CREDENTIALS"`
}

func (f ownedDataFlags) owner() (credentials *identity.Credentials, id store.Identity, err error) {
	credentials, err = identity.Load(f.Credentials)
	if err != nil {
		return nil, id, err
	}
	self := credentials.Self()
	if self.Role != identity.Core {
		return nil, id, fmt.Errorf("%s is for the role %s, not for a core", f.Credentials, self.Role)
	}
	return credentials, store.Identity{Cluster: credentials.Cluster(), Core: self.Core, Cores: credentials.Cores()}, nil
}

// interruptible stops waiting for long work on files when ctx ends. The store
// takes the end of the process at any point as it takes a crash.
func interruptible(ctx context.Context, work func() (store.Report, error)) error {
	done := make(chan error, 1)
	go func() {
		report, err := work()
		if report.Identity != (store.Identity{}) {
			printReport(os.Stdout, report)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return errors.New("interrupted; remove any unfinished copy before trying again")
	}
}

func printReport(w io.Writer, r store.Report) {
	if fmt.Fprintf(w, "log of    %v\n", r.Identity); r.Bootstrap.Stage == record.Founded {
		fmt.Fprintf(w, "epoch     %d\n", r.Bootstrap.Epoch.Number)
	} else {
		fmt.Fprintln(w, "epoch     none yet; 'tidewater found' sets it")
	}
	if next := r.End.NextIndex(); next > r.Oldest.FirstIndex {
		fmt.Fprintf(w, "commands  %d to %d\n", r.Oldest.FirstIndex, next-1)
	} else {
		fmt.Fprintf(w, "commands  none; the next is %d\n", next)
	}
	if first, next := r.Last.NextIndex(), r.End.NextIndex(); first < next {
		fmt.Fprintf(w, "accepted  %d to %d are in no block yet. A restore keeps them, though this disk cannot tell "+
			"which were acknowledged\n", first, next-1)
	}
	if end := r.End.Time.UTC(); !end.IsZero() {
		fmt.Fprintf(w, "ends      at %s, %v ago by this machine's clock\n", end.Format(time.RFC3339), time.Since(end).Round(time.Second))
	} else if r.End.NextIndex() > 1 {
		fmt.Fprintln(w, "ends      at an unknown time: v0.1.0 stored none")
	}
	for _, s := range r.Snapshots {
		fmt.Fprintf(w, "snapshot  at index %d, %d bytes, in %s\n", s.Index, s.Size, metadata.LineName(s.Application))
	}
	fmt.Fprintf(w, "size      %.1f MB\n", float64(r.Bytes)/1e6)
	if r.Torn {
		fmt.Fprintln(w, "note      the last write is incomplete, as after a power cut or in a copy of a running core; "+
			"it is ignored. If the file was cut short later, acknowledged commands may have gone with it")
	}
	if isShort(r) {
		fmt.Fprintf(w, "warning   %s\n", shortText(r))
	} else if r.Leftover {
		fmt.Fprintf(w, "note      the commands before %d are a leftover from before an upgrade: export prints them, but no reader gets them\n", r.TrimPoint)
	}
	for _, s := range r.Stranded {
		fmt.Fprintf(w, "warning   the log begins at %d, so no new depot can start from the snapshot at index %d\n", r.Oldest.FirstIndex, s.Index)
	}
	switch {
	case r.Err() != nil: // It holds less than it was made with.
	case isShort(r):
	case r.Current && r.Oldest.FirstIndex > 1:
		fmt.Fprintf(w, "holds     all that was acknowledged before the backup began, from index %d on; the core had trimmed the rest\n", r.Oldest.FirstIndex)
	case r.Current:
		fmt.Fprintln(w, "holds     all that was acknowledged before the backup began")
	case r.Bounded:
		fmt.Fprintln(w, "note      it may lack commands that were acknowledged before it began: no proof of that can be had while the core is stopped, or from v0.2.0 and earlier")
	case r.Backup || r.Version == 1:
		fmt.Fprintln(w, "unchecked a backup from before v0.3.0 does not record its end or its snapshot, so their loss cannot be seen; compare this with what backup printed")
	}
	if !r.Whole {
		fmt.Fprintln(w, "note      the core had not finished refilling this log from its peers")
	}
	for _, damage := range r.Damaged {
		fmt.Fprintf(w, "damage    %v\n", damage)
	}
	printLosses(w, r)
}

type formatCommand struct {
	ownedDataFlags
}

// Help is the long text of the command.
func (formatCommand) Help() string {
	return "Run it once on every core of a new cluster, start the cores, and run \"tidewater found\". Never run it for a core that has lost its disk: " +
		"start that one on an empty folder, and it refills from its peers."
}

func (c *formatCommand) Run() error {
	credentials, id, err := c.owner()
	if err != nil {
		return err
	}
	if credentials.Self().Ticket != 0 {
		return fmt.Errorf("%s was added to a running cluster, and needs no format: start it on an empty folder", credentials.Self().Name)
	}
	var parent uint64
	if credentials.OfFirstRelease() { // Its applications may hold positions in that release's epoch.
		parent = stream.FirstEpoch
	}
	if err := store.FormatAfter(vfs.OS{}, c.DataDir, id, parent); err != nil {
		return err
	}
	fmt.Printf("made the log of %s in %s\n%s\n", credentials.Self().Name, c.DataDir, foundNext)
	return nil
}

type verifyCommand struct {
	storedFlags
	Cores addresses `help:"The cores' addresses, to check that a registered archive has all that they count on. It needs an operator's credentials." placeholder:"HOST:PORT,..."`
}

func (c *verifyCommand) Run(ctx context.Context, line *kong.Context) error {
	if meantForArchive(line, "cores") {
		if err := c.verifyReach(ctx); err != nil {
			return err
		}
	}
	backup := archive.Folder(c.Archive)
	if c.Archive != "" && (c.Credentials != "" || !restore.IsBackup(ctx, backup)) {
		return c.verifyArchive(ctx)
	}
	verify := func() (store.Report, error) { return store.Verify(patientDisk(), c.DataDir) }
	if c.Archive != "" {
		verify = func() (store.Report, error) {
			return restore.VerifyBackup(ctx, uncached{backup}, showProgress("checked"))
		}
	}
	return interruptible(ctx, func() (store.Report, error) {
		report, err := verify()
		if err == nil && report.Backup {
			err = report.Err()
		} else if err == nil && report.Err() != nil {
			err = fmt.Errorf("%w; a core that is started on this folder repairs it from its peers", report.Err())
		}
		return report, err
	})
}
