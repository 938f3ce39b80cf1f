package admin

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
)

// Replace issues the credentials of a spare at an address. It calls no node: the file carries the revocation of the
// core's earlier ones, and the spare tells the others. No other file does, since this one may never be used.
func (f *Folder) Replace(request identity.Request, address string) error {
	if err := CheckCoreAddress(address); err != nil {
		return err
	}
	return f.issueSpare(request, address)
}

// issueSpare is Replace for any address, and for none.
func (f *Folder) issueSpare(request identity.Request, address string) error {
	if !f.issuedCore(request.Name) {
		return fmt.Errorf("%s is none of the founders %v, and %s is not the file of an added core; "+
			"if that was taken out, put it back", request.Name, f.CoreNames(), f.CredentialsFile(request.Name))
	}
	lock, err := f.lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // which the end of the process does too

	now := time.Now()
	request.Role, request.Seat = identity.Core, f.seatOf(request.Name)
	since := max(uint64(now.UnixNano()), f.spareOf(request.Name).Since+1)
	request.Spare = record.Spare{Ticket: request.Seat.Ticket, Since: since, Address: address}
	request, err = f.prepare(request, true)
	if err != nil {
		return err
	}
	earlier, err := f.Revocations()
	if err == nil {
		err = f.checkNotRemoved(request.Name, earlier)
	}
	if err != nil {
		return err
	}
	revocation, err := f.revocationForLater(request.Name)
	if err != nil {
		return err
	}
	revocations := slices.Concat(earlier, revocation)
	if err := f.noteFormer(request.Name, since); err != nil {
		return err
	}
	dated := []identity.Request{request}
	if err := f.date(dated, revocations); err != nil {
		return err
	}
	if err := f.keepMachine(request.Name); err != nil {
		return err
	}
	if err := f.sign(dated[0], revocations); err != nil {
		return err
	}
	return f.noteGranted(dated)
}

// formerRevocation returns the revocation of a name's earlier machines that its spare's file carries, if any.
func (f *Folder) formerRevocation(r identity.Request) []byte {
	if revocation, found := f.carriedRevocation(r.Name); found && r.Spare.Since != 0 {
		return revocation.PEM()
	}
	return nil
}

// carriedRevocation returns the latest of a name in its own file.
func (f *Folder) carriedRevocation(name string) (_ identity.Revocation, found bool) {
	file, _ := bounded.ReadFile(f.CredentialsFile(name), bounded.Text) // Without that file, the name has no spare.
	carried, _ := identity.ReadRevocations(file)
	revocation, found := carried[identity.FoldName(name)]
	return revocation, found
}

// spareOf returns the spare in a name's credentials, or none if they cannot be read.
func (f *Folder) spareOf(name string) record.Spare {
	file, _ := bounded.ReadFile(f.CredentialsFile(name), bounded.Text)
	spare, _ := identity.SpareOf(file)
	return spare
}
