package receiver

import (
	"context"
	"errors"
	"fmt"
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
	saveBoard(s, board)
}

func saveBoard(s *seeds, board *progress.Board) {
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

func TestAnEarlierProcessWithoutAnAgeEndsNoLaterOneAfterARestart(t *testing.T) {
	for name, before := range map[string][]uint64{"both had called": {1, 2}, "the later began meanwhile": {1}} {
		s, board := &seeds{cluster: "test", dataDir: t.TempDir(), log: slog.Default(), write: writeFile}, progress.NewBoard()
		call := func(instance uint64) error {
			_, err := board.Report(progress.Subscriber{Name: "gates", Worker: "north", Holder: "ada", Instance: instance}, progress.Position{Index: 1}, false)
			return err
		}
		for _, instance := range before {
			if err := call(instance); err != nil {
				t.Fatal(err)
			}
		}
		saveBoard(s, board)
		board = progress.NewBoard()
		s.loadNames("depot", board)
		if later, earlier, again := call(2), call(1), call(2); later != nil || again != nil || !errors.Is(earlier, progress.ErrReplaced) {
			t.Errorf("%s: the later gets %v, the earlier %v, and the later %v", name, later, earlier, again)
		}
	}
}

func TestAWorkerOfVeryManyKeysIsTheSameAfterARestart(t *testing.T) {
	var many []string
	for i := range 200 {
		many = append(many, fmt.Sprintf("%0100d", i))
	}
	for dropped := range 2 {
		s := &seeds{cluster: "test", dataDir: t.TempDir(), log: slog.Default(), write: writeFile}
		var board *progress.Board
		for i, keys := range [][]string{many, many[dropped:]} {
			board = progress.NewBoard()
			s.loadNames("depot", board)
			if _, err := board.Open(progress.Subscriber{Name: "gates", Instance: uint64(i + 1)}, progress.Position{Index: 1}, keys...); err != nil {
				t.Fatal(err)
			}
			saveBoard(s, board)
		}
		if roll := board.Rolls()["gates"]; roll.Shared() != (dropped > 0) {
			t.Errorf("with %d keys fewer, the roll is %+v", dropped, roll)
		}
	}
}
