package admin

// Which cores could go on with an earlier history, and never hear of a new one.

import (
	"context"
	"errors"
	"fmt"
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

// WhyNotSign says why a restore or a format must leave its signature to Found, which can ask the operator and tell the
// old cores. It returns "" only if no core can commit: the operator has given each one's present address, and none runs there.
//
// The list is the backup's. Cores may have moved since, so its addresses can only show that one runs. And cores may have
// been removed, so a single one may be a majority.
func (c Client) WhyNotSign(ctx context.Context, folder *Folder, list facts.Cores, present []string) (string, error) {
	cores, err := folder.addedCores(func(name string) bool {
		_, listed := list.Find(name)
		return listed
	})
	if err != nil {
		return "", err
	}
	present = slices.Compact(slices.Sorted(slices.Values(present)))
	var targets []Target
	for _, address := range present {
		targets = append(targets, Target{Role: identity.Core, Address: address})
	}
	for _, seat := range list.Seats {
		if seat.Role != "" {
			cores, targets = append(cores, seat.Name), append(targets, Target{Role: identity.Core, Address: seat.Address})
		}
	}
	if len(present) < len(cores) {
		slices.Sort(cores)
		return fmt.Sprintf("--cores does not have an address for each of %s, so cores may still run", strings.Join(cores, ", ")), nil
	}
	var running []string
	for _, a := range c.askAround(ctx, targets, false) {
		unfounded := a.status.GetAgreement() != nil && a.status.GetEpoch() == 0
		if !unfounded && !errors.Is(a.err, syscall.ECONNREFUSED) {
			running = append(running, Plain(a.Address))
		}
	}
	if len(running) > 0 {
		return fmt.Sprintf("the cores at %s still run, or do not answer", strings.Join(running, ", ")), nil
	}
	return "", nil
}
