// Package admin is what an operator does to a cluster from outside: keep its
// authority, survey its nodes, and call them.
package admin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/vfs"
)

// Folder keeps a cluster's authority:
//
//	authority.pem         its secrets
//	ca.pem                its public certificate
//	revocations.pem       all that it has revoked
//	credentials/NAME.pem  what it last issued to each name
type Folder struct {
	*identity.Authority
	dir string
}

// FirstOperator is the name of the operator whose credentials CreateFolder issues.
const FirstOperator = "operator"

const (
	authorityFile   = "authority.pem"
	revocationsFile = "revocations.pem"
)

// CreateFolder founds a cluster, and issues credentials for its cores and one operator.
func CreateFolder(dir, name string, cores []string) (*Folder, error) {
	path := filepath.Join(dir, authorityFile)
	if _, err := os.Stat(path); err == nil {
		return nil, fmt.Errorf("%s already holds a cluster's authority; tidewater issue adds credentials to it", dir)
	}
	authority, err := identity.NewAuthority(name, cores)
	if err != nil {
		return nil, err
	}
	f := &Folder{authority, dir}
	secrets, err := authority.Marshal()
	if err != nil {
		return nil, err
	}
	if err := f.Issue(identity.Request{Role: identity.Operator}, []string{FirstOperator}, true); err != nil {
		return nil, err
	}
	if err := f.Issue(identity.Request{Role: identity.Core}, cores, true); err != nil {
		return nil, err
	}
	if err := vfs.WriteFile(filepath.Join(dir, "ca.pem"), authority.Certificate()); err != nil {
		return nil, err
	}
	return f, vfs.WriteFile(path, secrets) // last, so that a failed attempt can be repeated
}

// OpenFolder opens what CreateFolder made.
func OpenFolder(dir string) (*Folder, error) {
	authority, err := identity.LoadAuthority(filepath.Join(dir, authorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no %s; give the folder that tidewater init made", dir, authorityFile)
	}
	return &Folder{authority, dir}, err
}

// CredentialsFile returns where Issue puts a name's credentials.
func (f *Folder) CredentialsFile(name string) string {
	return filepath.Join(f.dir, "credentials", name+".pem")
}

// Issue writes credentials as in the request for each of the names. Unless it
// is to renew, it writes none if a name has some already. Each file carries the
// revocations so far, so that its holder knows of them from the start.
func (f *Folder) Issue(request identity.Request, names []string, renew bool) error {
	for _, name := range names {
		if err := f.CheckHolder(name, request.Role); err != nil {
			return err
		}
		if _, err := os.Stat(f.CredentialsFile(name)); err == nil && !renew {
			return fmt.Errorf("%s has credentials already, in %s; add --renew to issue new ones", name, f.CredentialsFile(name))
		}
	}
	revocations, err := f.Revocations()
	if err != nil {
		return err
	}
	if err := (vfs.OS{}).MakeDir(filepath.Dir(f.CredentialsFile(""))); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(16) // to overlap their waits for the disk
	for _, name := range names {
		r := request
		r.Name = name
		writers.Go(func() error {
			file, err := f.Authority.Issue(r)
			if err != nil {
				return err
			}
			return vfs.WriteFile(f.CredentialsFile(name), append(file, revocations...))
		})
	}
	return writers.Wait()
}

// Revocations returns all that the authority has revoked, in PEM.
func (f *Folder) Revocations() ([]byte, error) {
	pem, err := bounded.ReadFile(filepath.Join(f.dir, revocationsFile), bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return pem, err
}

// Revoke voids what was issued to the names, and returns all revocations so far.
// With keepLatest it spares the credentials that are in the folder. It refuses
// to void those of the operator, who has yet to tell the cluster.
func (f *Folder) Revoke(operator *identity.Credentials, names []string, keepLatest bool) ([]byte, error) {
	all, err := f.Revocations()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		upTo := time.Now()
		if keepLatest {
			latest, err := identity.Load(f.CredentialsFile(name))
			if err != nil {
				return nil, fmt.Errorf("there is nothing to keep for %s: %w", name, err)
			}
			upTo = latest.Self().Issued.Add(-time.Nanosecond)
		}
		revocation, err := f.Authority.Revoke(name, upTo)
		if err != nil {
			return nil, err
		}
		all = append(all, revocation...)
	}
	if _, err := operator.AddRevocations(all); err != nil {
		return nil, err
	}
	if operator.CheckRevoked(operator.Self()) != nil {
		return nil, fmt.Errorf("that would leave the credentials in use, those of %s, revoked; renew them, use the new file, and add --keep-latest", operator.Self())
	}
	all = operator.Revocations()
	return all, vfs.WriteFile(filepath.Join(f.dir, revocationsFile), all)
}
