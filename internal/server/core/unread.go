package core

// A start whose reads fail waits, and changes nothing, until they succeed or the other cores can make up for them.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// awaitLog is openLog, repeated until the log may begin.
func (c *Core) awaitLog(ctx context.Context, disk vfs.FS) (whole bool, _ error) {
	for warned := false; ; warned = true {
		whole, err := c.openLog(disk)
		if err == nil && c.log.Unread() != nil {
			others := c.surveyCores(ctx, false, slices.Concat(c.config.Cores, c.otherMembers())...)
			if !others.CanRefill(c.config.Node.Credentials.Self().Name) {
				err = errors.Join(c.log.Unread(), c.log.Close())
			}
		}
		if !errors.Is(err, store.ErrUnread) {
			return whole, err
		}
		if logger := c.config.Node.Logger; !warned && logger != nil {
			logger.Warn("waiting until the log can be read, or most cores run with whole logs; nothing was changed. "+
				"Check this core's storage, and start the others. "+
				"If most disks are damaged for good, restore from them", "error", err)
		}
		if ended := wake.After(ctx, stream.DeliveryDeadline/2); ended != nil {
			return false, fmt.Errorf("%w: %w", err, ended)
		}
	}
}

// surveyCores asks the cores at some addresses, and those that their statuses name.
func (c *Core) surveyCores(ctx context.Context, fleet bool, addresses ...string) admin.Report {
	var targets []admin.Target
	for _, address := range addresses {
		targets = append(targets, admin.Target{Role: identity.Core, Address: address})
	}
	return admin.Client{Credentials: c.config.Node.Credentials, Network: c.config.Node.Network}.Survey(ctx, targets, fleet)
}
