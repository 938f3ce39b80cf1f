package admin

// The folder's part in identity.Ending.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/network/identity"
)

// withEndings adds one to some revocations for each core that an operator has revoked. It may learn only later that
// a name is a core's, when a file is put back.
func (f *Folder) withEndings(pem []byte) ([]byte, error) {
	revocations, err := identity.ReadRevocations(pem)
	noted, _ := f.issues() // whoever needs it reports it
	for name, r := range revocations {
		upTo, dated := r.Effective()
		if !dated || r.IsEnding() || !f.isCore(r.Name(), noted) || identity.EndingOf(revocations, name, upTo) != (identity.Ending{}) {
			continue
		}
		ending, failure := f.EndAsRevoked(r)
		pem, err = append(pem, ending...), errors.Join(err, failure)
	}
	return pem, err
}

func (f *Folder) isCore(name string, noted map[string]lastIssue) bool {
	if slices.ContainsFunc(f.CoreNames(), func(core string) bool { return strings.EqualFold(core, name) }) {
		return true
	}
	if role := noted[identity.FoldName(name)].Role; role != "" {
		return role == identity.Core
	}
	return f.issuedCore(name)
}

// removalOf returns the revocation of a core that has left the list, with its ending.
func (f *Folder) removalOf(core string) ([]byte, error) {
	pem, err := f.revocationOf(core)
	if err != nil {
		return nil, err
	}
	revocations, err := identity.ReadRevocations(pem)
	ending, failure := f.EndAsRemoved(revocations[identity.FoldName(core)])
	return slices.Concat(ending, pem), errors.Join(err, failure)
}

// checkNotRemoved refuses a core that has been issued nothing since its removal.
func (f *Folder) checkNotRemoved(core string, pem []byte) error {
	revocations, err := identity.ReadRevocations(pem)
	noted, failure := f.issues()
	if err := errors.Join(err, failure); err != nil {
		return err
	}
	if identity.EndingOf(revocations, core, f.issuedTo(core, noted)).Removed.IsZero() {
		return nil
	}
	return fmt.Errorf("%s was removed, so it has no place for a spare to take; run tidewater cores add. "+
		"If a restore has undone its removal, first run tidewater issue --renew core %[1]s", core)
}
