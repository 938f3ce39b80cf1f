package admin

// Which cores could go on with an earlier history, and never hear of a new one.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"tidewater.example/tidewater/internal/agreement/facts"
	"tidewater.example/tidewater/internal/network/identity"
)

// addedCores returns the names of the cores that were added and not revoked, other than those that a backup lists.
func (f *Folder) addedCores(listed func(name string) bool) ([]string, error) {
	return f.holders(func(c identity.Certificate) bool { return c.Role == identity.Core && c.Ticket != 0 && !listed(c.Name) })
}

// WhyNotSign says why a restore must leave its signature to Found, which can ask the old cores and tell them, or returns "".
// A founding meets all cores of the backup's list, so it stops those unless they run elsewhere. It meets no other.
func (c Client) WhyNotSign(ctx context.Context, folder *Folder, list facts.Cores, addresses []string) (string, error) {
	added, err := folder.addedCores(func(name string) bool {
		_, listed := list.Find(name)
		return listed
	})
	if err != nil {
		return "", err
	}
	var targets []Target
	for _, seat := range list.Seats {
		if seat.Role != "" {
			targets = append(targets, Target{Role: identity.Core, Address: seat.Address})
		}
	}
	listed := len(targets)
	for _, address := range addresses {
		targets = append(targets, Target{Role: identity.Core, Address: address})
	}
	var running []string // or silent
	stopped := 0
	for _, a := range c.askAround(ctx, targets, false) {
		if errors.Is(a.err, syscall.ECONNREFUSED) {
			stopped++
		} else if a.status.GetEpoch() > 0 || a.err != nil && !errors.Is(a.err, identity.ErrUntrusted) {
			running = append(running, Plain(a.Address))
		}
	}
	switch {
	case len(added) > 0 && (len(running) > 0 || stopped < listed+len(added)):
		return fmt.Sprintf("the backup lacks the cores %s, and not all cores are known to be stopped", strings.Join(added, ", ")), nil
	case len(running) > listed/2:
		return fmt.Sprintf("the cores at %s are a majority, and still run or do not answer", strings.Join(running, ", ")), nil
	default:
		return "", nil
	}
}
