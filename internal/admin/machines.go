package admin

// A spare that was prepared may never start, so the folder alone cannot tell which machine runs a core. It keeps the
// file of each that may. A renewal extends them all, and a new key is made only for one that is known to run.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
)

// machine is the file of one that may run a core.
type machine struct {
	identity.Certificate
	path string
	file []byte
}

func (f *Folder) machinesDir(core string) string {
	return filepath.Join(f.dir, "machines", identity.FoldName(core))
}

// keepMachine saves a core's file before another machine's takes its place. It needs the lock.
func (f *Folder) keepMachine(core string) error {
	file, c, _ := f.certificate(core)
	if file == nil { // it is missing or damaged
		return nil
	}
	if err := (vfs.OS{}).MakeDir(f.machinesDir(core)); err != nil {
		return err
	}
	return vfs.WriteFile(filepath.Join(f.machinesDir(core), fmt.Sprintf("%d.pem", c.Spare.Since)), file)
}

// otherMachines returns those beside the one in a core's own file, unless some credentials know them as revoked.
func (f *Folder) otherMachines(core string, knowing *identity.Credentials) (others []machine, _ error) {
	entries, err := os.ReadDir(f.machinesDir(core))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_, own, unreadable := f.certificate(core)
	for _, entry := range slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return filepath.Ext(e.Name()) != ".pem" }) {
		m := machine{path: filepath.Join(f.machinesDir(core), entry.Name())}
		if m.file, err = bounded.ReadFile(m.path, bounded.Text); err == nil {
			m.Certificate, err = f.CertificateOf(m.file)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w; delete it, unless that machine still runs %s", m.path, err, core)
		}
		if knowing.CheckRevoked(m.Peer) == nil && (unreadable != nil || (m.Spare != own.Spare && m.Ticket == own.Ticket)) {
			others = append(others, m)
		}
	}
	return others, nil
}

// asker returns credentials that exist only in memory, and know the folder's revocations.
func (f *Folder) asker() (*identity.Credentials, error) {
	file, err := f.Authority.Issue(identity.Request{Name: "tidewater-authority", Role: identity.Monitor})
	revocations, failure := f.Revocations()
	if err := errors.Join(err, failure); err != nil {
		return nil, err
	}
	return identity.Parse(append(file, revocations...))
}

// beforeSpare returns the time of issue for a machine's new key, if a spare waits to replace that machine. It is just
// after the old key's, so that the revocation in the spare's file covers it. A revocation of all before it has no date.
func (f *Folder) beforeSpare(r identity.Request) (issued time.Time, waits bool) {
	_, own, err := f.certificate(r.Name)
	if r.Role != identity.Core || err != nil || own.Spare != r.Spare || own.Ticket != r.Seat.Ticket {
		return issued, false
	}
	return identity.EffectiveAt(own.Issued).Add(2 * time.Nanosecond), f.spareWaits(own)
}

// spareWaits reports whether one has been prepared to replace a machine that is not revoked.
func (f *Folder) spareWaits(own identity.Certificate) bool {
	asker, err := f.asker()
	if err != nil || asker.CheckRevoked(own.Peer) != nil {
		return false
	}
	others, _ := f.otherMachines(own.Name, asker) // FindMachine reports it
	return slices.ContainsFunc(others, func(m machine) bool { return m.Spare.Since > own.Spare.Since })
}

// noteFormer is for a core whose file is about to give way to a spare's. It needs the lock.
func (f *Folder) noteFormer(core string, spareSince uint64) error {
	noted, err := f.issues()
	if err != nil {
		return err
	}
	last := noted[identity.FoldName(core)]
	last.Former = formerFile{} // The record alone may be old, since v0.4.0 does not keep it.
	if _, _, err := f.certificate(core); err == nil {
		last.Former = formerFile{f.issuedTo(core, noted).UTC(), spareSince}
	}
	noted[identity.FoldName(core)] = last
	return f.saveIssues(noted)
}

// isUnusedSpare reports whether a core's file is a spare's, unless the folder or some credentials know all earlier machines
// as revoked. If their last issue is not on record, that takes the revocation which the spare brings.
func (f *Folder) isUnusedSpare(core string, knowing *identity.Credentials) bool {
	since := f.spareOf(core).Since
	if since == 0 {
		return false
	}
	noted, _ := f.issues() // Without it, the spare's revocation decides.
	file := noted[identity.FoldName(core)].Former
	former := identity.Peer{Name: core, Issued: file.Issued}
	if file.SpareSince != since {
		brought, _ := f.carriedRevocation(core)
		former.Issued = time.Unix(0, cmp.Or(brought.UpTo, math.MaxInt64))
	}
	asker, err := f.asker()
	return knowing.CheckRevoked(former) == nil && (err != nil || asker.CheckRevoked(former) == nil)
}

// RenewOtherMachines is Renew for those of the cores in its results. knowing has the cluster's revocations.
func (f *Folder) RenewOtherMachines(renewed []Renewed, o RenewOptions, knowing *identity.Credentials) (more []Renewed, _ error) {
	lock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	for _, r := range renewed {
		if r.Certificate.Role != identity.Core {
			continue
		}
		others, err := f.otherMachines(r.Name, knowing)
		if err != nil {
			more = append(more, Renewed{Name: r.Name, Err: err})
		}
		for _, m := range others {
			c, err := f.renewFile(m.path, m.file, m.Certificate, o)
			more = append(more, Renewed{"another machine of " + r.Name, c, err})
		}
	}
	return more, nil
}

// FindMachine makes a core's file that of the machine which runs it, and reports whether that is another. If
// several may, it asks at the spares' addresses and at those of some cores, and fails unless that settles it.
func (f *Folder) FindMachine(ctx context.Context, core string, cores []string) (changed bool, _ error) {
	lock, err := f.lock()
	if err != nil {
		return false, err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too
	asker, err := f.asker()
	if err != nil {
		return false, err
	}
	if noted, _ := f.issues(); !f.Has(core) && noted[identity.FoldName(core)].Spare { // Issue reports a failure
		return false, fmt.Errorf("%s was a spare's file: put it back, or run tidewater cores replace again", f.CredentialsFile(core))
	}
	others, err := f.otherMachines(core, asker)
	if len(others) == 0 {
		return false, err
	}
	_, own, _ := f.certificate(core) // without it, only another machine can be found
	addresses := append(slices.Clone(cores), own.Spare.Address)
	for _, m := range others {
		addresses = append(addresses, m.Spare.Address)
	}
	running, answered := Client{Credentials: asker}.latestMachine(ctx, core, addresses)
	others = slices.DeleteFunc(others, func(m machine) bool {
		gone := asker.CheckRevoked(m.Peer) != nil || m.Spare.Since < running.Spare.Since
		if gone {
			_ = os.Remove(m.path) // if it stays, the next run asks again
		}
		return gone
	})
	if len(others) == 0 || (answered && running.Spare == own.Spare) {
		return false, nil
	}
	i := slices.IndexFunc(others, func(m machine) bool { return answered && m.Spare == running.Spare })
	if i < 0 {
		return false, fmt.Errorf("a spare was prepared for %s, and it is not known which machine runs that core, since "+
			"none has answered; start it, and give --cores", core)
	}
	if own.Spare.Since > running.Spare.Since { // that spare may yet start
		err = f.keepMachine(core)
	}
	if err == nil {
		err = vfs.WriteFile(f.CredentialsFile(core), others[i].file)
	}
	if err == nil {
		err = os.Remove(others[i].path)
	}
	return true, err
}

// latestMachine returns the latest of those that answer as a core, at some addresses or those that are named there.
func (c Client) latestMachine(ctx context.Context, core string, addresses []string) (latest identity.Peer, answered bool) {
	var targets []Target
	for _, address := range addresses {
		targets = append(targets, Target{Role: identity.Core, Address: address})
	}
	c.AsksForRevocations, c.findsCores = true, true
	for _, a := range c.askAround(ctx, targets, false) {
		if a.err == nil && a.peer.Name == core && a.peer.Spare.Since >= latest.Spare.Since {
			latest, answered = a.peer, true
		}
	}
	return latest, answered
}
