package core_test

import (
	"errors"
	"strings"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/knownbug"
)

func TestCoresThatMissedARestoreStayStoppedAfterARestart(t *testing.T) {
	t.Parallel()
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
	knownbug.Always(t, "After a format or restore, cores that missed it can go on with the old history", failure)
}
