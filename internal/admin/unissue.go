package admin

import (
	"errors"
	"io/fs"
	"os"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
)

// issueOnTrial is Issue for a core whose seat the cluster may refuse. takeBack leaves the folder as it was, unless the
// name has been issued another seat since.
func (f *Folder) issueOnTrial(r identity.Request) (takeBack func() error, _ error) {
	file, err := bounded.ReadFile(f.CredentialsFile(r.Name), bounded.Text)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	noted, err := f.issues()
	if err != nil {
		return nil, err
	}
	takeBack = func() error { return f.putBack(r, file, noted[identity.FoldName(r.Name)]) }
	return takeBack, f.Issue(r, []string{r.Name}, true)
}

func (f *Folder) putBack(r identity.Request, file []byte, last lastIssue) error {
	lock, err := f.lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	noted, err := f.issues()
	if err != nil || f.seatOf(r.Name) != r.Seat {
		return err
	}
	if file == nil {
		err = os.Remove(f.CredentialsFile(r.Name))
	} else {
		err = vfs.WriteFile(f.CredentialsFile(r.Name), file)
	}
	if key := f.requested[identity.FoldName(r.Name)]; err == nil && key != nil { // The request can then be used again.
		err = os.Remove(f.signedFile(key))
	}
	if err != nil {
		return err
	}
	if noted[identity.FoldName(r.Name)] = last; last.Time.IsZero() {
		delete(noted, identity.FoldName(r.Name))
	}
	return f.saveIssues(noted)
}
