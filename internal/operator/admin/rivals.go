package admin

// Which cores could go on with an earlier history, and never hear of a new one.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
)

// addedCores returns the names of the cores that were added and not revoked, other than those that a backup lists.
func (f *Folder) addedCores(listed func(name string) bool) ([]string, error) {
	return f.holders(func(c identity.Certificate) bool { return c.Role == identity.Core && c.Ticket != 0 && !listed(c.Name) })
}

// OldCores is what is known of where the cores of the present history run.
type OldCores struct {
	// List is the backup's. Founders has the addresses of one that has none, by place.
	List     facts.Cores
	Founders []string
	// Given are the operator's.
	Given []string
}

// addresses returns each once.
func (o OldCores) addresses() []string {
	var all []string
	for _, seat := range o.List.Seats {
		if seat.Role != "" && seat.Address != "" {
			all = append(all, seat.Address)
		}
	}
	return distinct(slices.Concat(all, o.Founders, o.Given))
}

// isStopped reports whether an answer shows that no old core runs at its address. A core's configuration may
// lead through a forwarder, which cannot refuse for another machine, and hangs up instead.
func (o OldCores) isStopped(a answer) bool {
	unfounded := a.status.GetAgreement() != nil && a.status.GetEpoch() == 0
	hungUp := a.peer.Name == "" && (errors.Is(a.err, io.ErrUnexpectedEOF) || errors.Is(a.err, syscall.ECONNRESET))
	configured := slices.Contains(o.Founders, a.Address) && !slices.Contains(o.Given, a.Address)
	return unfounded || errors.Is(a.err, syscall.ECONNREFUSED) || hungUp && configured
}

func distinct(all []string) []string { return slices.Compact(slices.Sorted(slices.Values(all))) }

// locatesAll reports whether there is an address for every core. The backup has none for a later core or spare.
func (f *Folder) locatesAll(o OldCores) (bool, error) {
	cores, err := f.addedCores(func(name string) bool {
		_, listed := o.List.Find(name)
		return listed
	})
	if err != nil {
		return false, err
	}
	asker, err := f.asker()
	if err != nil {
		return false, err
	}
	replaced := 0
	for _, seat := range o.List.Seats {
		if seat.Role == "" {
			continue
		}
		cores = append(cores, seat.Name)
		_, own, _ := f.certificate(seat.Name) // A folder that was rebuilt may have no credentials.
		others, unreadable := f.otherMachines(seat.Name, asker)
		readded := own.Ticket != 0 && own.Ticket != seat.Ticket
		if readded || own.Spare.Since > seat.Since || len(others) > 0 || unreadable != nil {
			replaced++
		}
	}
	return len(distinct(o.Given)) >= len(cores) || len(o.addresses()) >= len(cores)+replaced, nil
}

// WhyNotSign says why a restore must leave its signature to Found, which can ask the operator and tell the
// old cores. It returns "" only if each core's address is known, and none runs there. Cores may have been removed since
// the backup, so a single one may be a majority.
func (c Client) WhyNotSign(ctx context.Context, folder *Folder, old OldCores) (string, error) {
	if slices.ContainsFunc(old.List.Seats[:], func(s facts.Seat) bool { return s.Address != "" }) {
		old.Founders = nil
	}
	located, err := folder.locatesAll(old)
	if err != nil {
		return "", err
	}
	if !located {
		return "neither the sources nor --cores have every core's address, so cores may still run", nil
	}
	foundAt, err := folder.foundAt()
	if err != nil {
		return "", err
	}
	var targets []Target
	for _, address := range slices.Concat(old.addresses(), foundAt) {
		targets = append(targets, Target{Role: identity.Core, Address: address})
	}
	var running []string
	for _, a := range c.askAround(ctx, targets, false) {
		if !old.isStopped(a) {
			running = append(running, Plain(a.Address))
		}
	}
	if len(running) > 0 {
		return fmt.Sprintf("the cores at %s still run, or do not answer", strings.Join(running, ", ")), nil
	}
	return "", nil
}
