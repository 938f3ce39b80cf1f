package receiver

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/tidewater/internal/node/progress"
	"tidewater.example/tidewater/internal/stream"
)

// saveTwoWorkers gives each of some names that many.
func saveTwoWorkers(s *seeds, names ...string) {
	board := progress.NewBoard()
	for _, name := range names {
		board.Recall(name, progress.Roll{Processes: 2, Held: true})
	}
	ended, end := context.WithCancel(context.Background())
	end()
	s.keepNames(ended, "depot", "", board)
	s.awaitSaved(context.Background())
}

func wantTwoWorkers(t *testing.T, s *seeds, names ...string) {
	t.Helper()
	board := progress.NewBoard()
	s.loadNames("depot", board)
	for _, name := range names {
		if rolls := board.Rolls(); rolls[name] != (progress.Roll{Processes: 2, Held: true}) {
			t.Errorf("a restart recalls %v, and not the workers of %s", rolls, name)
		}
	}
}

func TestNoNamePassesForALabelOfItsFile(t *testing.T) {
	s := &seeds{cluster: "test", dataDir: t.TempDir(), log: slog.Default(), write: writeFile}
	saveTwoWorkers(s, "billing", "billing/north", "cluster", "receiver")
	wantTwoWorkers(t, s, "billing", "billing/north", "cluster", "receiver")
}

func TestWorkersAreSavedOnceTheDiskHasRoom(t *testing.T) {
	for _, then := range []func(*seeds){func(*seeds) { time.Sleep(stream.DeliveryDeadline) }, (*seeds).flush} {
		synctest.Test(t, func(t *testing.T) {
			var room atomic.Bool
			s := &seeds{cluster: "test", dataDir: t.TempDir(), log: slog.Default(), write: func(path string, text []byte) error {
				if !room.Load() {
					return syscall.ENOSPC
				}
				return writeFile(path, text)
			}}
			go s.keepSaving(t.Context())
			saveTwoWorkers(s, "billing")
			time.Sleep(2 * stream.DeliveryDeadline)
			synctest.Wait()
			room.Store(true)
			then(s)
			wantTwoWorkers(t, s, "billing")
		})
	}
}

func TestTheWorkersOfAnEarlierReleaseAreRecalled(t *testing.T) {
	s := &seeds{cluster: "test", dataDir: t.TempDir(), log: slog.Default(), write: writeFile}
	s.save(namesFile, []byte("receiver=depot\nbilling workers=3 generation=5 posts=app%2F=3"+clusterLabel+"test\n"))
	s.awaitSaved(context.Background())
	board := progress.NewBoard()
	s.loadNames("depot", board)
	if roll := board.Rolls()["billing"]; roll != (progress.Roll{Generation: 5, Processes: 3}) {
		t.Errorf("a restart recalls %+v", roll)
	}
}
