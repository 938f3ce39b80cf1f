package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
)

// copyDisks copies the folders of the stopped cores, and returns what puts one back.
func (s *site) copyDisks() (putBack func(devcluster.Node) error) {
	copies := s.t.TempDir()
	for _, n := range s.Nodes[:3] {
		equal(s.t, "the error of copying a disk", os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)), nil)
	}
	return func(n devcluster.Node) error {
		return errors.Join(os.RemoveAll(n.DataDir), os.CopyFS(n.DataDir, os.DirFS(filepath.Join(copies, n.Name))))
	}
}

// spareFor turns a stopped core into its spare.
func (s *site) spareFor(n devcluster.Node) error {
	succeeds(s.t, "", "cores", "replace", "--authority", s.Dir, n.Name, n.Address())
	return os.RemoveAll(n.DataDir)
}

func undoneFrom(t *testing.T, err error) uint64 {
	t.Helper()
	e, ok := errors.AsType[*tidewater.EpochError](err)
	if !ok {
		t.Fatalf("a reader of commands that are undone got the error %v", err)
	}
	return e.FirstIndex
}

// copyUndecided copies the disks while the leader's holds a proposal for index 3, and then commits other commands from there.
func (s *site) copyUndecided(leader int) (putBack func(devcluster.Node) error, undone []tidewater.Position) {
	t := s.t
	others := []int{(leader + 1) % 3, (leader + 2) % 3}
	client := must(tidewater.Dial(s.ctx, s.credentials(), []string{s.Nodes[leader].Address()}))(t)
	for _, i := range others {
		s.pause(t, i)
	}
	brief, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if index, err := client.Submit(brief, []byte("undecided")); err == nil {
		t.Fatalf("one core of three committed index %d", index)
	}
	client.Close()
	for i := range 3 {
		s.kill(i)
	}
	putBack = s.copyDisks()
	for _, i := range others {
		s.launch(t, i)
	}
	s.submit("old 3", "old 4", "old 5")
	s.launch(t, leader)
	undone = []tidewater.Position{s.positionAfter(3, "old 3"), s.positionAfter(4, "old 4"), s.positionAfter(5, "old 5")}
	for _, at := range undone {
		undone = append(undone, tidewater.Position{Index: at.Index, Epoch: at.Epoch})
	}
	return putBack, undone
}

func TestReadersUndoEnoughAfterOldCopiesGoOnWithASpare(t *testing.T) {
	s := newSite(t)
	kept, leader := s.positionAfter(2, "a2"), s.leader(s.ctx, t)
	putBack, undone := s.copyUndecided(leader)
	for i := range s.Nodes {
		s.kill(i)
	}
	removeMarks(t, s.Dir)
	for _, n := range s.Nodes[:3] {
		equal(t, "the error of putting a disk back", putBack(n), nil)
	}
	for _, i := range []int{leader, (leader + 1) % 3} { // the only whole disks, so they must decide the proposal
		s.launch(t, i)
	}
	equal(t, "the error of preparing a spare", s.spareFor(s.Nodes[(leader+2)%3]), nil)
	s.launch(t, (leader+2)%3)
	s.submit("new", "new", "new")
	s.launch(t, 3)
	for _, n := range s.Nodes {
		must(first(s.ctx, t, s.credentials(), n.Address(), kept))(t)
		for _, at := range undone {
			if _, err := first(s.ctx, t, s.credentials(), n.Address(), at); undoneFrom(t, err) != 3 {
				t.Errorf("%s tells a reader at %d: %v", n.Name, at.Index, err)
			}
		}
	}
	tail := func(at tidewater.Position) []string {
		return []string{"tail", "--dir", s.Dir, "--count", "1", "--from", fmt.Sprint(at.Index), "--epoch", fmt.Sprint(at.Epoch), "--proof", at.Proof}
	}
	succeeds(t, "", tail(kept)...)
	fails(t, "may differ", "", tail(undone[0])...)
}

func TestCopiesThatHoldUndecidedProposalsAreAnotherHistoryFromThere(t *testing.T) {
	s := newSite(t)
	kept := s.positionAfter(2, "a2")
	putBack, undone := s.copyUndecided(s.leader(s.ctx, t))

	// This receiver's reader lives through the rollback, as the site's receiver does.
	embedded := must(tidewater.StartReceiver(s.ctx, tidewater.ReceiverConfig{
		Credentials: devcluster.CredentialsFile(s.Dir, s.receiver.Name), Seeds: s.Nodes.Addresses(identity.Core), Listen: "127.0.0.1:0",
	}))(t)
	defer func() { _ = embedded.Close() }()
	for c, err := range embedded.Subscribe(s.ctx, kept) {
		if err != nil || !strings.HasPrefix(string(c.Data), "old") {
			equal(t, "where a running reader undoes from", undoneFrom(t, err), 3)
		} else if c.Index == 3 {
			s.blackout(putBack)
			s.submit("new", "new", "new")
		}
	}

	now := must(first(s.ctx, t, s.credentials(), s.Nodes[0].Address(), kept))(t)
	t.Logf("index 3 is now %q", now.Data) // "undecided", unless the leader had given up before it came
	s.positionAfter(3, string(now.Data))
	s.expectNext(kept, string(now.Data))
	for _, n := range s.Nodes {
		for _, at := range undone {
			_, err := first(s.ctx, t, s.credentials(), n.Address(), at)
			equal(t, fmt.Sprintf("where %s has a reader at %d undo from", n.Name, at.Index), undoneFrom(t, err), 3)
		}
	}
}

func TestALeapBySnapshotHidesNoUndo(t *testing.T) {
	s := newSite(t)
	kept := s.positionAfter(2, "a2")
	s.blackout(func(devcluster.Node) error { return nil })
	s.submit("a3")
	s.positionAfter(3, "a3")
	for i := range 3 {
		s.kill(i)
	}
	putBack := s.copyDisks()
	for i := range 3 {
		s.launch(t, i)
	}
	s.submit("old 4")
	undone := s.positionAfter(4, "old 4")
	s.blackout(putBack)
	s.submit("new 4", "new 5")
	for index := 6; index <= 7; index++ {
		s.blackout(func(devcluster.Node) error { return nil })
		s.submit(fmt.Sprint("new ", index))
	}
	must(s.dial(s.ctx, t).PublishSnapshot(s.ctx, s.positionAfter(7, "new 7"), strings.NewReader("state")))(t)
	succeeds(t, "", "trim", "--dir", s.Dir, "--before", "8", "--yes")
	s.submit("new 8")
	s.kill(3)
	s.launch(t, 3)

	for _, n := range s.Nodes {
		subscriber := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: s.credentials(), Addresses: []string{n.Address()}}))(t)
		defer func() { _ = subscriber.Close() }()
		leaping := subscriber.SnapshotIfTrimmed(func(_ tidewater.Snapshot, state io.Reader) error {
			_, err := io.ReadAll(state)
			return err
		})
		for _, err := range leaping.Subscribe(s.ctx, undone) {
			if from := undoneFrom(t, err); from != 4 {
				t.Errorf("%s says to undo from %d", n.Name, from)
			}
			break
		}
		for _, err := range leaping.Subscribe(s.ctx, kept) {
			equal(t, "the error of a reader that is four blackouts behind", err, nil)
			break
		}
	}
}
