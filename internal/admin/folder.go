// Package admin is what an operator does to a cluster from outside: keep its
// authority, survey its nodes, and call them.
package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
)

// Folder keeps a cluster's authority:
//
//	authority.pem         its secrets
//	ca.pem                its public certificate
//	revocations.pem       all that it has revoked
//	issued.json           when it last issued credentials to each name, and with which rights
//	manifest.pem          the last history that it has allowed
//	found-at.txt          where it last found the cores
//	outranking.txt        what it knows of histories that outrank a plain format
//	restores              what it knows of the cluster's restores
//	credentials/NAME.pem  what it last issued to each name
//	machines/CORE/N.pem   the files of other machines that may run a core
//	signed/HASH           a mark for each request that it has signed
type Folder struct {
	*identity.Authority
	dir string
	// These are set by UseRequests.
	requested    identity.RequestedKeys
	signedBefore map[string]bool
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
	f := &Folder{Authority: authority, dir: dir}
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
	return &Folder{Authority: authority, dir: dir}, err
}

// CredentialsFile returns where Issue puts a name's credentials.
func (f *Folder) CredentialsFile(name string) string {
	return filepath.Join(f.dir, "credentials", name+".pem")
}

// Has reports whether a name has a file. A failure to tell would also fail the write.
func (f *Folder) Has(name string) bool {
	_, err := os.Stat(f.CredentialsFile(name))
	return err == nil
}

// Spelled returns the names, each once, and as the folder spells those that it
// knows in another case.
func (f *Folder) Spelled(names []string) (spelled []string, err error) {
	files, err := os.ReadDir(filepath.Dir(f.CredentialsFile("")))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	known, exact, seen := map[string]string{}, map[string]bool{}, map[string]bool{}
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), ".pem"); ok {
			known[identity.FoldName(name)], exact[name] = name, true
		}
	}
	for _, name := range names {
		folded := identity.FoldName(name)
		if !exact[name] {
			name = cmp.Or(known[folded], name)
		}
		if !seen[folded] {
			seen[folded], spelled = true, append(spelled, name)
		}
	}
	return spelled, nil
}

// RightLapses reports whether a client may publish by credentials that name no application, which a renewal ends.
func (f *Folder) RightLapses(name string) bool {
	file, _ := bounded.ReadFile(f.CredentialsFile(name), bounded.Text) // a new name has none, and Issue reports the rest
	_, lapses, _ := identity.RightsToRenew(file)
	return lapses
}

// complete checks a request, and adds to a renewal the hosts, the rights and the spare that the name has.
// A Publish that is empty, and not nil, takes the rights away.
func (f *Folder) complete(r identity.Request, renew bool) (identity.Request, error) {
	path := f.CredentialsFile(r.Name)
	if err := f.CheckRequest(r); err != nil {
		return r, err
	}
	if !f.Has(r.Name) {
		return r, nil
	}
	if !renew {
		return r, fmt.Errorf("%s has credentials already, in %s; add --renew to issue new ones", r.Name, path)
	}
	if _, old, err := f.certificate(r.Name); err == nil && old.Role != r.Role { // A damaged file has no role to keep.
		return r, fmt.Errorf("%s has the role %s, which a renewal keeps; to change it to %s, delete %s and run this again, which revokes that file",
			r.Name, old.Role, r.Role, path)
	}
	if !r.Role.IsNode() && (r.Role != identity.Client || (r.Publish != nil && r.Allow != nil)) {
		return r, nil
	}
	old, err := bounded.ReadFile(path, bounded.Text)
	if err != nil {
		return r, err
	}
	if r.Role == identity.Client {
		if r.Publish == nil {
			r.Publish, _, err = identity.RightsToRenew(old)
		}
		if r.Allow == nil && err == nil {
			r.Allow, err = identity.AllowToRenew(old)
		}
		if err != nil {
			return r, fmt.Errorf("cannot keep the rights in %s: %w; "+
				"add --publish or --no-publish, and --allow or --allow-all", path, err)
		}
		return r, nil
	}
	hosts, err := identity.FurtherHosts(old)
	if err == nil {
		r.Hosts = joinHosts(hosts, r.Hosts)
		err = f.CheckRequest(r)
	}
	if err != nil {
		return r, fmt.Errorf("cannot keep the host names in %s: %w; delete that file to issue anew", path, err)
	}
	if spare := f.spareOf(r.Name); r.Spare.Since == 0 && spare.Ticket == r.Seat.Ticket {
		r.Spare = spare
	}
	if r.Zone == nil {
		r.Zone, err = identity.ZoneToRenew(old)
	}
	return r, err
}

// Issue writes credentials as in the request for each of the names. Unless it
// is to renew, it writes none if a name has some already. Each file carries the
// revocations so far, so that its holder knows of them from the start.
func (f *Folder) Issue(request identity.Request, names []string, renew bool) error {
	_, err := f.IssueAndNarrow(request, names, renew, nil)
	return err
}

func (f *Folder) issue(request identity.Request, names []string, renew bool, seatOf func(name string) identity.Seat) error {
	names, err := f.Spelled(names)
	if err != nil {
		return err
	}
	noted, err := f.issues()
	if err != nil {
		return err
	}
	requests := make([]identity.Request, len(names))
	for i, name := range names {
		r := request
		r.Name, r.Seat = name, seatOf(name)
		if renew && !f.Has(name) {
			r = noted[identity.FoldName(name)].keptIn(r)
		}
		if requests[i], err = f.prepare(r, renew); err != nil {
			return err
		}
	}
	if err := checkZones(requests); err != nil {
		return err
	}
	revocations, err := f.Revocations()
	if err != nil {
		return err
	}
	if err := (vfs.OS{}).MakeDir(filepath.Dir(f.CredentialsFile(""))); err != nil {
		return err
	}
	if err := f.date(requests, revocations); err != nil {
		return err
	}
	return f.signAll(requests, revocations)
}

func (f *Folder) signAll(requests []identity.Request, revocations []byte) error {
	var writers errgroup.Group
	writers.SetLimit(16) // to overlap their waits for the disk
	signed := make([]identity.Request, len(requests))
	for i, r := range requests {
		writers.Go(func() error {
			err := f.sign(r, slices.Concat(revocations, f.formerRevocation(r)))
			if err == nil {
				signed[i] = r
			}
			return err
		})
	}
	err := writers.Wait()
	return errors.Join(err, f.noteGranted(slices.DeleteFunc(signed, func(r identity.Request) bool { return r.Name == "" })))
}

// prepare returns a request as it is to be signed, and changes nothing.
func (f *Folder) prepare(r identity.Request, renew bool) (_ identity.Request, err error) {
	r.Key, err = f.requestedKey(r.Name)
	if err != nil {
		return r, err
	}
	return f.complete(r, renew)
}

// sign writes the credentials for a prepared request.
func (f *Folder) sign(r identity.Request, revocations []byte) error {
	file, err := f.Authority.Issue(r)
	if err == nil {
		err = f.noteSigned(r)
	}
	if err != nil {
		return err
	}
	return vfs.WriteFile(f.CredentialsFile(r.Name), append(file, revocations...))
}

// checkZones refuses to leave a new name without a zone by oversight, beside names that keep theirs.
func checkZones(requests []identity.Request) error {
	unsaid := slices.IndexFunc(requests, func(r identity.Request) bool { return r.Zone == nil })
	zoned := slices.IndexFunc(requests, func(r identity.Request) bool { return r.Zone != nil && *r.Zone != "" })
	if unsaid < 0 || zoned < 0 {
		return nil
	}
	return fmt.Errorf("%s is new and would have no zone, while %s is in %q: "+
		"give --zone for all, or issue the new names first",
		requests[unsaid].Name, requests[zoned].Name, *requests[zoned].Zone)
}

// Revocations returns all that the authority has revoked, in PEM.
func (f *Folder) Revocations() ([]byte, error) {
	pem, err := bounded.ReadFile(filepath.Join(f.dir, revocationsFile), bounded.Text)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return f.withEndings(pem)
}

// Revoked returns those of the names that were revoked, and have not been issued again since.
func (f *Folder) Revoked(names []string) (map[string]bool, error) {
	pem, err := f.Revocations()
	if err != nil {
		return nil, err
	}
	revocations, err := identity.ReadRevocations(pem)
	if err != nil {
		return nil, err
	}
	revoked := map[string]bool{}
	for _, name := range names {
		if r, found := revocations[identity.FoldName(name)]; found {
			latest, err := bounded.ReadFile(f.CredentialsFile(name), bounded.Text)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			revoked[name] = !r.Spares(latest)
		}
	}
	return revoked, nil
}

// lock waits for its turn, so that no revocation is lost, and no renewal puts a replaced key back. The
// lock is on the folder of credentials, since a local cluster holds that of the authority's.
func (f *Folder) lock() (io.Closer, error) {
	dir := filepath.Dir(f.CredentialsFile(""))
	if err := (vfs.OS{}).MakeDir(dir); err != nil {
		return nil, err
	}
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		lock, err := vfs.OS{}.Lock(dir)
		if err == nil {
			removeUnfinished(dir)
		}
		if !errors.Is(err, vfs.ErrLocked) || time.Since(start) > callTimeout {
			return lock, err
		}
	}
}

// unfinished matches the names that vfs.WriteFile gives to credentials while it writes them.
var unfinished = regexp.MustCompile(`^\..+\.pem\.\d+$`)

// removeUnfinished deletes the copies of keys that a killed run has left. It needs the lock.
func removeUnfinished(dir string) {
	files, _ := os.ReadDir(dir) // After any failure, the next run tries again.
	for _, file := range files {
		if unfinished.MatchString(file.Name()) {
			_ = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
}

// Revoke voids what was issued to the names, and returns all revocations so far.
// With keepLatest it spares the credentials that are in the folder. It refuses
// to void those of the operator, who has yet to tell the cluster.
func (f *Folder) Revoke(operator *identity.Credentials, names []string, keepLatest bool) ([]byte, error) {
	revoke := f.revocationOf
	if keepLatest {
		revoke = f.revocationBeforeLatest
	}
	return f.record(operator, func() ([]byte, error) {
		if i := slices.IndexFunc(names, func(name string) bool { return keepLatest && f.isUnusedSpare(name, operator) }); i >= 0 {
			return nil, fmt.Errorf("the latest file of %s is that of an unused spare, as far as is known, so this would revoke the machine that runs. "+
				"Start that spare, which revokes all earlier files", names[i])
		}
		return revoke(names...)
	})
}

// record is Revoke for the revocations that a function signs.
func (f *Folder) record(operator *identity.Credentials, sign func() ([]byte, error)) ([]byte, error) {
	lock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	if _, err := f.finishNarrowing(); err != nil {
		return nil, err
	}
	all, err := f.Revocations()
	if err != nil {
		return nil, err
	}
	added, err := sign()
	if err == nil {
		added, err = f.withEndings(added)
	}
	if err != nil {
		return nil, err
	}
	all = append(all, added...)
	if _, err := operator.AddRevocations(all); err != nil {
		return nil, err
	}
	if operator.CheckRevoked(operator.Self()) != nil {
		return nil, fmt.Errorf("that would leave the credentials in use, those of %s, revoked; renew them, use the new file, and add --keep-latest", operator.Self())
	}
	all = operator.Revocations()
	return all, vfs.WriteFile(filepath.Join(f.dir, revocationsFile), all)
}

// Narrows reports whether a request would give a name fewer rights, if the folder knows those that it has.
func (f *Folder) Narrows(request identity.Request, name string) (narrows, known bool) {
	if _, old, err := f.certificate(name); err == nil {
		return request.Narrows(old.Peer), true
	}
	noted, _ := f.issues() // Issue reports it
	last, known := noted[identity.FoldName(name)]
	known = known && last.Role != "" // or else nothing was signed
	earlier := identity.Request{Role: last.Role, Allow: last.Allow, Publish: last.Publish}
	return known && request.Narrows(earlier.Rights()), known
}

// LastRole returns that in which a name was last issued credentials, or "" if that is not on record.
func (f *Folder) LastRole(name string) identity.Role {
	noted, _ := f.issues() // Issue reports it
	return noted[identity.FoldName(name)].Role
}

// FolderOf returns the authority's folder if a credentials file lies where that has put it, or else "".
func FolderOf(credentialsFile string) string {
	f := Folder{dir: filepath.Dir(filepath.Dir(credentialsFile))}
	_, err := os.Stat(filepath.Join(f.dir, authorityFile))
	if err != nil || filepath.Dir(f.CredentialsFile("")) != filepath.Dir(credentialsFile) {
		return ""
	}
	return f.dir
}
