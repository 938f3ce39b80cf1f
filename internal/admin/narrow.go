package admin

// Rights are in the file, so to take one away is to revoke the earlier files. An issue can be cut short between the two.
// So it first notes which names it narrows, and whoever next issues or revokes does what is left.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
)

// IssueAndNarrow is Issue, and puts on record that the earlier files of some of the names are void. It tells no node.
// It returns the names whose files it has revoked, even with an error.
func (f *Folder) IssueAndNarrow(request identity.Request, names []string, renew bool, narrowed []string) (revoked []string, _ error) {
	lock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	left, err := f.finishNarrowing()
	if err == nil {
		err = f.beginNarrowing(narrowed)
	}
	if err != nil {
		return left, err
	}
	err = f.issue(request, names, renew, func(name string) identity.Seat { return cmp.Or(request.Seat, f.seatOf(name)) })
	revoked, failure := f.finishNarrowing()
	return append(left, revoked...), errors.Join(err, failure)
}

// beginNarrowing needs the lock.
func (f *Folder) beginNarrowing(names []string) error {
	noted, err := f.issues()
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		last := noted[identity.FoldName(name)]
		last.Narrowing = narrowing{name, f.issuedTo(name, noted).UTC()}
		noted[identity.FoldName(name)] = last
	}
	return f.saveIssues(noted)
}

// narrowing says that the first file which a name is issued after a time has fewer rights.
type narrowing struct {
	Name  string    `json:"name"`
	After time.Time `json:"after"`
}

// finishNarrowing revokes the earlier files of the names that have got their narrow one, and forgets the others. It needs the lock.
func (f *Folder) finishNarrowing() (revoked []string, _ error) {
	noted, err := f.issues()
	if err != nil {
		return nil, err
	}
	var begun bool
	for _, folded := range slices.Sorted(maps.Keys(noted)) {
		last := noted[folded]
		if last.Narrowing.Name == "" {
			continue
		}
		if _, c, err := f.certificate(last.Narrowing.Name); err == nil && c.Issued.After(last.Narrowing.After) {
			revoked = append(revoked, last.Narrowing.Name)
		}
		last.Narrowing, begun = narrowing{}, true
		noted[folded] = last
	}
	if !begun {
		return nil, nil
	}
	all, err := f.Revocations()
	added, failure := f.revocationBeforeLatest(revoked...)
	if err = errors.Join(err, failure); err == nil && len(added) > 0 {
		err = vfs.WriteFile(filepath.Join(f.dir, revocationsFile), append(all, added...))
	}
	if err != nil {
		return nil, fmt.Errorf("the earlier files of %s keep their rights until you run this again: %w", someOf(revoked), err)
	}
	return revoked, f.saveIssues(noted)
}
