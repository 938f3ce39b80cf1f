package core_test

import (
	"errors"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/knownbug"
	"tidewater.example/tidewater/internal/record"
	"tidewater.example/tidewater/internal/store"
	"tidewater.example/tidewater/internal/virtual"
)

func TestCoresThatMissedARestoreStayStoppedAfterARestart(t *testing.T) {
	virtual.Test(t, testCoresThatMissedARestoreStayStoppedAfterARestart)
}

func testCoresThatMissedARestoreStayStoppedAfterARestart(t *testing.T) {
	const ousted = "goes on without this core"
	g := newGrown(t)
	g.stop(0, 1, 2)
	g.startFounder(g.restored)
	g.awaitReady(0)
	g.cores[1], g.cores[2] = g.startAdded(1), g.startAdded(2)
	g.awaitWaiting(1, ousted)
	g.awaitWaiting(2, ousted)

	g.stop(1, 2, 0)
	g.cores[1], g.cores[2] = g.startAdded(1), g.startAdded(2)
	var failure error
	g.await(1, "it goes on, or says why not", func(s *v1.NodeStatus) bool {
		if s.GetWaitingFor() == "" {
			failure = errors.New("a core of the undone history is ready again")
		}
		return failure != nil || strings.Contains(s.GetWaitingFor(), ousted)
	})
	g.must(failure)

	// A restore from one of them is a way on.
	g.stop(1, 2)
	_, err := store.Backup(g.disks[1], dataDir, "/backup")
	g.must(err)
	g.backup = g.disks[1].Snapshot("/backup")
	for i := 1; i < 3; i++ {
		g.disks[i].Replace(dataDir, nil)
		g.must(g.restored(g.disks[i], store.Identity{Cluster: g.config(0).Node.Credentials.Cluster(), Core: record.Core(i), Cores: 1}))
	}
	g.startFounder(g.restored)
	g.cores[1], g.cores[2] = g.startAdded(1), g.startAdded(2)
	for i := range g.cores {
		g.awaitReady(i)
	}
}

func TestCoresThatNeverHearOfARestoreDoNotGoOn(t *testing.T) {
	virtual.Test(t, testCoresThatNeverHearOfARestoreDoNotGoOn)
}

func testCoresThatNeverHearOfARestoreDoNotGoOn(t *testing.T) {
	g := newGrown(t)
	g.stop(0, 1, 2)
	g.startFounder(g.restored)
	g.awaitReady(0)
	g.stop(0)
	g.cores[1], g.cores[2] = g.startAdded(1), g.startAdded(2)
	var failure error
	g.await(1, "it goes on, or says why not", func(s *v1.NodeStatus) bool {
		if s.GetWaitingFor() == "" {
			failure = errors.New("a core of the undone history is ready")
		}
		return failure != nil || strings.Contains(s.GetWaitingFor(), "another epoch")
	})
	knownbug.Always(t, "After a format or restore, cores that never hear of it go on with the old history", failure)
}
