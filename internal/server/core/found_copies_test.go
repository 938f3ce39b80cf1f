package core_test

// Founding a history with copies of drafts, or of the authority's folder.

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/admin"
	"tidewater.example/tidewater/internal/base/vfs/faultfs"
	"tidewater.example/tidewater/internal/network/transport"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/rigs/virtual"
)

// draftAll starts every core as a draft, and returns copies of those.
func (c *cluster) draftAll(backup faultfs.Snapshot) (copies []faultfs.Snapshot) {
	for i, disk := range c.disks {
		c.stop(i)
		c.draftFrom(backup, i)
		copies = append(copies, disk.Snapshot(dataDir))
	}
	for i := range c.cores {
		c.start(i)
	}
	return copies
}

func TestNothingIsSignedForCopiesOfDraftsThatCouldNeverServe(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.submit(c.dial(), 1, 10)
		backup := c.backUp()
		copies := c.draftAll(backup)
		c.found(c.addresses...)
		c.submit(c.dial(), 1, 1)
		c.stop(0, 1, 2)
		for i, disk := range c.disks {
			disk.Replace(dataDir, copies[i])
			c.start(i)
		}
		_, err := c.operator().Found(c.ctx, c.authorityFolder(), c.addresses, 5*time.Second, refuse)
		if err == nil || !strings.Contains(err.Error(), "nothing was signed") || !strings.Contains(err.Error(), "restore those cores again") {
			t.Fatalf("found says %v", err)
		}
		c.draftAll(backup)
		c.found(c.addresses...)
	})
}

// watchedNetwork calls a function before each write to a connection that it has dialed.
type watchedNetwork struct {
	transport.Network
	beforeWrite func()
}

type watchedConn struct {
	net.Conn
	beforeWrite func()
}

func (n watchedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return watchedConn{conn, n.beforeWrite}, nil
}

func (c watchedConn) Write(b []byte) (int, error) {
	c.beforeWrite()
	return c.Conn.Write(b)
}

// The first run has signed, and reaches the core just after the second has signed too.
func TestRunsOfFoundFromTwoFoldersDoNotFailBesideHealthyCores(t *testing.T) {
	var failure error
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.submit(c.dial(), 1, 1)
		c.draftAll(c.backUp())
		first, err := c.authority.Bootstrap(c.cores[0].Offer())
		c.must(err)
		time.Sleep(time.Second)

		dir, second := t.TempDir(), c.operator()
		var handed atomic.Bool
		second.Network = watchedNetwork{c.net, func() {
			_, unsigned := os.Stat(filepath.Join(dir, "restores"))
			if unsigned == nil && !handed.Swap(true) {
				if err := c.cores[0].Pledge(first); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Second)
			}
		}}
		_, failure = second.Found(c.ctx, admin.FolderFor(c.authority.Authority, dir), c.addresses, 5*time.Second, refuse)
		c.submit(c.dial(), 1, 1)
	})
	knownbug.Always(t, "Runs of `found` from two copies of the authority's folder can get in each other's way", "the cores do not serve the new history yet, and it is safe to run this again:\n  core-1: it serves", failure)
}
