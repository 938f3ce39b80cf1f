package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/rigs/devcluster"
)

func (s *site) found() string {
	return succeeds(s.t, "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
}

// awaitDrafts returns once all cores say that they wait to be founded.
func (s *site) awaitDrafts() {
	for status := ""; strings.Count(status, "tidewater found") == 0; time.Sleep(50 * time.Millisecond) {
		status = finish(s.t, program(s.t, "status", "--dir", s.Dir), "").stdout
		if s.ctx.Err() != nil || strings.Contains(status, "leading") {
			s.t.Fatalf("status says %s", status)
		}
	}
}

func TestAFormatAfterARestoreIsNotFoundedUnsigned(t *testing.T) {
	s := newSite(t)
	s.restoreAll()
	s.positionAfter(2, "a2")
	s.kill(3) // It would tell of the restore.
	s.redo([]int{0, 1, 2}, "format")
	s.awaitDrafts()
	fails(t, "", "", "submit", "--dir", s.Dir, "--timeout", "3s", "doomed")
	s.found()
	s.submit("kept")
	s.launch(t, 3)
	s.positionAfter(1, "kept")
}

// setDisksAside stops all nodes, and returns a function that puts the cores' disks back and starts the cores.
func (s *site) setDisksAside() (putBack func()) {
	copies := s.t.TempDir()
	for i, n := range s.Nodes {
		s.kill(i)
		equal(s.t, "the error of copying", os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)), nil)
	}
	return func() {
		s.blackout(func(n devcluster.Node) error {
			return errors.Join(os.RemoveAll(n.DataDir), os.CopyFS(n.DataDir, os.DirFS(filepath.Join(copies, n.Name))))
		})
	}
}

func TestFoundPassesAfterDraftsWereGivenUp(t *testing.T) {
	s := newSite(t)
	putBack := s.setDisksAside()
	s.restore(0, 1, 2)
	s.awaitDrafts()
	s.redo([]int{0, 1, 2}, "format")
	s.awaitDrafts()
	putBack()
	s.submit("goes on")
	contains(t, "the report", s.found(), "no core waits")
}

func TestFoundFailsBesideDisksFromBeforeARestore(t *testing.T) {
	s := newSite(t)
	putBack := s.setDisksAside()
	s.restoreAll()
	putBack()
	fails(t, "has begun a later history", "", "found", "--dir", s.Dir, "--timeout", testPatience.String())
}

func TestTwoRunsOfFoundAtOnceBeginOneHistory(t *testing.T) {
	s := newSite(t)
	s.restore(0, 1, 2)
	other := make(chan error)
	go func() { other <- program(t, "found", "--dir", s.Dir, "--timeout", testPatience.String()).Run() }()
	s.found()
	equal(t, "the other run's error", <-other, nil)
	s.submit("a3")
	contains(t, "the report", s.found(), "no core waits")
}
