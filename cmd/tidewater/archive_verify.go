package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/network/revocation"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/storage/archive/s3"
)

// storedFlags name what an offline command reads: a data folder, a backup or an archive.
type storedFlags struct {
	DataDir     string `help:"The data folder of a stopped core, or a backup." type:"path" placeholder:"DIR" env:"TIDEWATER_DATA_DIR"`
	Archive     string `help:"An archive: a folder, or s3://BUCKET/PREFIX." placeholder:"ARCHIVE"`
	Credentials string `help:"Any credentials of the cluster, whose cores must then have signed the archive." type:"path" placeholder:"FILE"`
}

// AfterApply is called by the parser. What a core's environment or file sets is not meant for an archive.
func (f *storedFlags) AfterApply(line *kong.Context) error {
	dataDir, archived := sourceOf(line, "data-dir"), sourceOf(line, "archive")
	if dataDir < archived {
		f.DataDir = ""
	}
	if sourceOf(line, "credentials") < fromCommandLine {
		f.Credentials = ""
	}
	if (f.DataDir == "") == (f.Archive == "") {
		return errors.New("give either --data-dir or --archive")
	}
	if f.DataDir != "" && archive.Folder(f.DataDir).IsArchive() {
		f.Archive = f.DataDir
	}
	if f.Archive == "" && f.Credentials != "" {
		return errors.New("--credentials is only for an archive")
	}
	return nil
}

// open returns the archive's store, and the credentials or nil.
func (f storedFlags) open() (archive.Store, *identity.Credentials, error) {
	store, err := s3.OrFolder(f.Archive)
	if err != nil || f.Credentials == "" {
		return store, nil, err
	}
	credentials, err := identity.Load(f.Credentials)
	if err == nil {
		err = learnRevocations(credentials, admin.FolderOf(f.Credentials))
	}
	return store, credentials, err
}

// learnRevocations adds those of the authority's folder, if one is at hand. A file has only those from before its issue.
func learnRevocations(credentials *identity.Credentials, authority string) error {
	if authority == "" {
		return nil
	}
	revoked, err := revocation.Read(authority)
	if err == nil {
		_, err = credentials.AddRevocations(revoked)
	}
	return err
}

func (f storedFlags) verifyArchive(ctx context.Context) error {
	store, credentials, err := f.open()
	if err != nil {
		return err
	}
	a, err := archive.Open(ctx, store)
	if err != nil {
		return err
	}
	report, err := a.Verify(ctx, showProgress("checked"))
	if err != nil {
		return err
	}
	printArchive(os.Stdout, report)
	for _, doubt := range report.Doubts {
		fmt.Println(doubt)
	}
	if credentials != nil && len(report.Epochs) > 0 { // All have one authority.
		if err := report.Epochs[0].CheckAuthority(credentials); err != nil {
			return err
		}
	}
	if err := report.Err(); err != nil {
		return fmt.Errorf("%w; 'tidewater archive --repair' replaces what the cores still have", err)
	}
	if credentials != nil {
		_, err = archive.OpenHistory(ctx, store, 0, credentials)
	}
	return err
}

// verifyReach finds an archive that was put back to an earlier copy, which is sound in itself.
func (c *verifyCommand) verifyReach(ctx context.Context) error {
	if c.Archive == "" || c.Credentials == "" {
		return errors.New("--cores needs --archive and an operator's --credentials")
	}
	cores, err := clusterFlags{Credentials: c.Credentials, Cores: c.Cores}.remote(ctx)
	if err != nil {
		return err
	}
	store, err := s3.OrFolder(c.Archive)
	if err != nil {
		return err
	}
	return cores.CheckReach(ctx, store)
}

func printArchive(w io.Writer, r archive.Report) {
	for _, e := range r.Epochs {
		fmt.Fprintf(w, "cluster   %s\n", admin.Plain(e.Cluster))
		fmt.Fprintf(w, "epoch     %d\n", e.Lines[0].Epoch)
		if restored := e.Bootstrap.Epoch; restored.FirstIndex > 1 {
			fmt.Fprintf(w, "restored  from epoch %d, up to index %d\n", e.RestoredFrom, restored.FirstIndex-1)
		}
		fmt.Fprintf(w, "commands  %s\n", commandsText(e.Lines[0].Gap))
		if end := e.Lines[0].End.Time.UTC(); !end.IsZero() {
			fmt.Fprintf(w, "ends      at %s, %v ago by this machine's clock\n", end.Format(time.RFC3339),
				time.Since(end).Round(time.Second))
		}
		for _, undone := range e.Lines[1:] {
			fmt.Fprintf(w, "undone    by a blackout, in epoch %d: %s\n", undone.Epoch, commandsText(undone.Gap))
		}
		for _, gap := range e.Accepted {
			fmt.Fprintf(w, "given up  %v\n", gap)
		}
		for _, s := range e.Snapshots {
			fmt.Fprintf(w, "snapshot  at index %d, %d bytes, in %s\n", s.Index, s.Size,
				admin.Plain(metadata.LineName(s.Application)))
		}
		fmt.Fprintf(w, "size      %.1f MB decompressed; checkpoints: %d\n", float64(e.Bytes)/1e6, len(e.Checkpoints))
		if len(e.Signers) > 0 {
			fmt.Fprintf(w, "signed    by %s\n", strings.Join(e.Signers, ", "))
		} else if len(e.Authority) == 0 {
			fmt.Fprintln(w, "unsigned  it was made from a data folder, so only checksums guard it")
		}
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(w, "damage    %s\n", admin.Plain(problem.Error()))
	}
}

func commandsText(g archive.Gap) string {
	if g.End.NextIndex <= g.After.NextIndex {
		return fmt.Sprintf("none; the next is %d", g.After.NextIndex)
	}
	return fmt.Sprintf("%d to %d", g.After.NextIndex, g.End.NextIndex-1)
}

// showProgress returns a function that says, every few seconds, how far long work on an archive has come.
func showProgress(verb string) func(done, end archive.Point) {
	const every = 5 * time.Second
	shownAt := time.Now()
	return func(done, end archive.Point) {
		if done.Block < end.Block && time.Since(shownAt) >= every {
			fmt.Fprintf(os.Stderr, "tidewater: %s up to index %d of %d\n", verb, done.NextIndex-1, end.NextIndex-1)
			shownAt = time.Now()
		}
	}
}
