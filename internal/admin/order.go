package admin

// A revocation voids what was issued up to a time, and a clock can be set back. So the clock is only the
// least of these times: a revocation covers all that its name was issued, and new credentials come after
// their name's earlier ones and its revocation.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
)

// issuesFile has each folded name's latest issue. It stands for files that were taken out of the folder.
const issuesFile = "issued.json"

// lastIssue is when a name was issued credentials, and with which rights.
type lastIssue struct {
	Time    time.Time     `json:"time"`
	Role    identity.Role `json:"role,omitempty"`
	Hosts   []string      `json:"hosts,omitempty"`
	Zone    *string       `json:"zone,omitempty"`
	Allow   []string      `json:"allow,omitempty"`
	Publish []string      `json:"publish,omitempty"`
	Spare   bool          `json:"spare,omitempty"`
	Former  formerFile    `json:"before_spare,omitzero"`
	// Narrowing is set while the earlier files are yet to be revoked.
	Narrowing narrowing `json:"narrowing,omitzero"`
}

// formerFile is when the last file before one spare's was issued. It says nothing of any other spare.
type formerFile struct {
	Issued     time.Time `json:"issued"`
	SpareSince uint64    `json:"spare_since"`
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

func (f *Folder) issues() (map[string]lastIssue, error) {
	path, noted := filepath.Join(f.dir, issuesFile), map[string]lastIssue{}
	text, err := bounded.ReadFile(path, bounded.Text)
	if err == nil {
		err = json.Unmarshal(text, &noted)
	}
	if noted == nil {
		err = errors.New("it is no JSON object")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; check this machine's clock, and delete that file", path, err)
	}
	return noted, nil
}

// issuedTo returns when a name was last issued credentials, or zero if that is not known.
func (f *Folder) issuedTo(name string, noted map[string]lastIssue) time.Time {
	_, certificate, _ := f.certificate(name)
	return latest(certificate.Issued, noted[identity.FoldName(name)].Time)
}

// revocationOf returns those of all that some names were issued so far.
func (f *Folder) revocationOf(names ...string) ([]byte, error) { return f.revocationUpTo(0, names...) }

// revocationForLater is revocationOf for a spare. It is off the millisecond, and so does not tell when it takes effect.
func (f *Folder) revocationForLater(name string) ([]byte, error) {
	return f.revocationUpTo(time.Nanosecond, name)
}

func (f *Folder) revocationUpTo(beyond time.Duration, names ...string) (all []byte, _ error) {
	noted, err := f.issues()
	for _, name := range names {
		revocation, failure := f.Authority.Revoke(name, identity.EffectiveAt(latest(time.Now(), f.issuedTo(name, noted))).Add(beyond))
		all, err = append(all, revocation...), errors.Join(err, failure)
	}
	return all, err
}

// revocationBeforeLatest spares each name's file in the folder.
func (f *Folder) revocationBeforeLatest(names ...string) (all []byte, _ error) {
	for _, name := range names {
		_, kept, err := f.certificate(name)
		if err != nil {
			return nil, fmt.Errorf("there is nothing to keep for %s: %w", name, err)
		}
		if kept.Role == identity.Core && f.spareWaits(kept) {
			return nil, fmt.Errorf("%s has an unused spare, whose later file would stay valid. Start that spare, which revokes all "+
				"earlier files, or run tidewater cores replace again and start the new one", name)
		}
		revocation, err := f.Authority.Revoke(name, kept.Issued.Add(-time.Nanosecond))
		if err != nil {
			return nil, err
		}
		all = append(all, revocation...)
	}
	return all, nil
}

// date gives requests their times of issue, and notes them. It needs the lock.
func (f *Folder) date(requests []identity.Request, revocations []byte) error {
	revoked, err := identity.ReadRevocations(revocations)
	if err != nil {
		return err
	}
	noted, err := f.issues()
	if err != nil {
		return err
	}
	for i := range requests {
		r := &requests[i]
		before := latest(f.issuedTo(r.Name, noted), time.Unix(0, revoked[identity.FoldName(r.Name)].UpTo))
		r.Issued = latest(time.Now(), before.Add(time.Nanosecond))
		if former, waits := f.beforeSpare(*r); waits {
			r.Issued, r.LastsFromNow = former, true
		}
		last := noted[identity.FoldName(r.Name)]
		last.Time = latest(last.Time, r.Issued).UTC()
		noted[identity.FoldName(r.Name)] = last
	}
	return f.saveIssues(noted)
}

// noteGranted notes what the files of some requests say, once those exist. It needs the lock.
func (f *Folder) noteGranted(signed []identity.Request) error {
	noted, err := f.issues()
	if err != nil {
		return err
	}
	for _, r := range signed {
		name := identity.FoldName(r.Name)
		last := noted[name]
		noted[name] = lastIssue{last.Time, r.Role, r.Hosts, r.Zone, r.Allow, r.Publish, r.Spare.Since != 0, last.Former, last.Narrowing}
	}
	return f.saveIssues(noted)
}

// keptIn returns a renewal with what it leaves unsaid filled in.
func (last lastIssue) keptIn(r identity.Request) identity.Request {
	if last.Role != r.Role {
		return r
	}
	if r.Allow == nil {
		r.Allow = last.Allow
	}
	if r.Publish == nil {
		r.Publish = last.Publish
	}
	r.Hosts, r.Zone = joinHosts(last.Hosts, r.Hosts), cmp.Or(r.Zone, last.Zone)
	if r.Role.IsNode() {
		r.Zone = cmp.Or(r.Zone, new(""))
	}
	return r
}

func joinHosts(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (f *Folder) saveIssues(noted map[string]lastIssue) error {
	text, err := json.Marshal(noted)
	if err != nil {
		return err
	}
	return vfs.WriteFile(filepath.Join(f.dir, issuesFile), text)
}
