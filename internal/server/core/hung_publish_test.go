package core_test

import (
	"bytes"
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/virtual"
	"tidewater.example/tidewater/internal/server/core"
)

// hangingSnapshots is a disk on which the creation or the removal of a snapshot's file may hang.
type hangingSnapshots struct {
	vfs.FS
	beforeCreate, beforeRemove func()
}

func (d hangingSnapshots) Create(name string) (vfs.File, error) {
	if strings.Contains(name, ".snapshot") {
		d.beforeCreate()
	}
	return d.FS.Create(name)
}

func (d hangingSnapshots) Remove(name string) error {
	if strings.HasSuffix(name, ".snapshot") {
		d.beforeRemove()
	}
	return d.FS.Remove(name)
}

func (c *cluster) restartOn(i int, disk vfs.FS) {
	c.t.Helper()
	c.stop(i)
	config := c.config(i)
	config.FS = disk
	var err error
	c.cores[i], err = core.Start(c.ctx, config)
	c.must(err)
	c.awaitReady(i)
}

func TestAPublisherLeavesACoreWhoseDiskHangsMidway(t *testing.T) {
	virtual.Test(t, testAPublisherLeavesACoreWhoseDiskHangsMidway)
}

func testAPublisherLeavesACoreWhoseDiskHangsMidway(t *testing.T) {
	c := newCluster(t, 3)
	next := c.advance()
	hanging, free := context.WithCancel(c.ctx)
	defer free()
	var struck atomic.Bool
	for i, disk := range c.disks {
		var hung atomic.Bool // the first to be written to
		c.restartOn(i, hangingSnapshots{FS: disk, beforeRemove: func() {}, beforeCreate: func() {
			if struck.CompareAndSwap(false, true) || hung.Load() {
				hung.Store(true)
				<-hanging.Done()
			}
		}})
	}
	_, err := c.dial().PublishSnapshot(c.ctx, next, bytes.NewReader(randomState(20<<20))) // more than the connection's buffers take
	c.must(err)
}

func TestARemovalThatHangsHoldsUpNoStatus(t *testing.T) {
	virtual.Test(t, testARemovalThatHangsHoldsUpNoStatus)
}

func testARemovalThatHangsHoldsUpNoStatus(t *testing.T) {
	c := newCluster(t, 1)
	hanging, free := context.WithCancel(c.ctx)
	defer free()
	removing := make(chan struct{}, 1)
	c.restartOn(0, hangingSnapshots{FS: c.disks[0], beforeCreate: func() {}, beforeRemove: func() {
		removing <- struct{}{}
		<-hanging.Done()
	}})
	c.publishAt(c.advance())
	_, err := c.lineAdmin(0, identity.Operator).RetireLine(c.ctx, connect.NewRequest(&v1.RetireLineRequest{}))
	c.must(err)
	select {
	case <-removing:
	case <-c.ctx.Done():
	}
	c.cores[0].Status()
	c.must(c.ctx.Err())
}
