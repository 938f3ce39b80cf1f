package admin

// A revocation voids what was issued up to a time, and a clock can be set back. So the clock is only the
// least of these times: a revocation covers all that the folder has issued, and new credentials come after
// their name's earlier ones and its revocation.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/vfs"
)

// lastIssueFile stands for the files that were taken out of the folder.
const lastIssueFile = "last-issue.txt"

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// lastIssue returns the latest time of issue, or zero in a folder that has not noted one.
func (f *Folder) lastIssue() (last time.Time, _ error) {
	path := filepath.Join(f.dir, lastIssueFile)
	text, err := bounded.ReadFile(path, bounded.Text)
	if err == nil {
		err = last.UnmarshalText(bytes.TrimSpace(text))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return last, fmt.Errorf("%s: %w; check this machine's clock, and delete that file", path, err)
	}
	return last, nil
}

// issuedTo returns when a name's file was issued, or zero if that cannot be read.
func (f *Folder) issuedTo(name string) time.Time {
	_, certificate, _ := f.certificate(name)
	return certificate.Issued
}

// revocationOf returns one of all that a name was issued so far.
func (f *Folder) revocationOf(name string) ([]byte, error) {
	last, err := f.lastIssue()
	if err != nil {
		return nil, err
	}
	return f.Authority.Revoke(name, latest(time.Now(), last, f.issuedTo(name)))
}

// revocationBeforeLatest spares the name's file in the folder.
func (f *Folder) revocationBeforeLatest(name string) ([]byte, error) {
	_, kept, err := f.certificate(name)
	if err != nil {
		return nil, fmt.Errorf("there is nothing to keep for %s: %w", name, err)
	}
	return f.Authority.Revoke(name, kept.Issued.Add(-time.Nanosecond))
}

// date gives requests their times of issue, and notes the latest. It needs the lock.
func (f *Folder) date(requests []identity.Request, revocations []byte) error {
	revoked, err := identity.ReadRevocations(revocations)
	if err != nil {
		return err
	}
	last, err := f.lastIssue()
	if err != nil {
		return err
	}
	for i := range requests {
		r := &requests[i]
		before := latest(f.issuedTo(r.Name), time.Unix(0, revoked[identity.FoldName(r.Name)].UpTo))
		r.Issued = latest(time.Now(), before.Add(time.Nanosecond))
		last = latest(last, r.Issued)
	}
	return vfs.WriteFile(filepath.Join(f.dir, lastIssueFile), fmt.Appendln(nil, last.UTC().Format(time.RFC3339Nano)))
}
