package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/rigs/loopback"
	"tidewater.example/tidewater/internal/server/core"
)

// site is three cores and a receiver, whose operator makes mistakes.
type site struct {
	fleet
	t        *testing.T
	ctx      context.Context
	receiver devcluster.Node
	backup   string
}

// newSite returns a site with a backup of its two commands.
func newSite(t *testing.T) *site {
	t.Parallel()
	s := &site{t: t, ctx: testContext(t), backup: t.TempDir()}
	s.fleet = startFleet(s.ctx, t, 3, 1)
	s.receiver = s.Nodes[3]
	s.submit("a1", "a2")
	succeeds(t, "", "backup", "--data-dir", s.Nodes[0].DataDir, "--to", s.backup)
	return s
}

func (s *site) submit(commands ...string) {
	succeeds(s.t, "", append([]string{"submit", "--dir", s.Dir}, commands...)...)
}

// redo stops cores, empties their folders, runs a command for each, and starts them.
func (s *site) redo(cores []int, args ...string) {
	for _, i := range cores {
		s.kill(i)
	}
	for _, i := range cores {
		n := s.Nodes[i]
		equal(s.t, "the error of emptying a folder", os.RemoveAll(n.DataDir), nil)
		succeeds(s.t, "", slices.Concat(args, []string{"--data-dir", n.DataDir, "--credentials", devcluster.CredentialsFile(s.Dir, n.Name)})...)
		s.launch(s.t, i)
	}
}

// restore passes the epoch that the first release's recipe does.
func (s *site) restore(cores ...int) { s.redo(cores, "restore", "--from", s.backup, "--epoch", "2") }

// restoreAll follows the recipe.
func (s *site) restoreAll() {
	s.restore(0, 1, 2)
	s.found()
}

// first returns the first thing that a subscription yields.
func first(ctx context.Context, t *testing.T, credentials, address string, at tidewater.Position) (tidewater.Command, error) {
	subscriber := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: credentials, Addresses: []string{address}}))(t)
	defer func() { _ = subscriber.Close() }()
	for command, err := range subscriber.Subscribe(ctx, at) {
		return command, err
	}
	return tidewater.Command{}, errors.New("the subscription ended without an error")
}

// positionAfter waits until the receiver delivers a command at an index.
func (s *site) positionAfter(index uint64, data string) tidewater.Position {
	for patience := time.Now().Add(testPatience / 4); ; time.Sleep(10 * time.Millisecond) {
		c, err := first(s.ctx, s.t, s.credentials(), s.receiver.Address(), tidewater.From(index))
		if err == nil && string(c.Data) == data {
			return c.Next()
		}
		if time.Now().After(patience) {
			s.t.Fatalf("the receiver has %q at index %d (%v), want %q", c.Data, index, err, data)
		}
	}
}

// expectUndone checks that every node tells a reader at a position to go back to an index.
func (s *site) expectUndone(at tidewater.Position, from uint64, nodes devcluster.Nodes) {
	for _, n := range nodes {
		c, err := first(s.ctx, s.t, s.credentials(), n.Address(), at)
		if e, ok := errors.AsType[*tidewater.EpochError](err); !ok || e.FirstIndex != from || e.Epoch >= 1<<53 {
			s.t.Fatalf("at %+v, %s gave %q and the error %v", at, n.Name, c.Data, err)
		}
	}
}

func TestTwoRestoresOfOneBackupAreTwoHistories(t *testing.T) {
	s := newSite(t)
	kept := s.positionAfter(2, "a2")
	s.restoreAll()
	s.submit("first 3")
	undone := s.positionAfter(3, "first 3")
	s.restoreAll()
	s.submit("second 3", "second 4")
	s.expectUndone(undone, 3, s.Nodes[:3])
	s.positionAfter(3, "second 3")
	s.expectUndone(undone, 3, s.Nodes[3:])
	equal(t, "what follows the backup", string(must(first(s.ctx, t, s.credentials(), s.receiver.Address(), kept))(t).Data), "second 3")
}

func TestLaterRestoresCountAndRecallThoseThatTheyUndo(t *testing.T) {
	s := newSite(t)
	var kept, undone []tidewater.Position
	var restores uint64
	for round := range 3 {
		s.restoreAll()
		own := fmt.Sprint("after restore ", round+1)
		s.submit(own)
		after := s.positionAfter(3, own)
		equal(t, "whether Restores rises", after.Epoch > restores, true)
		restores = after.Epoch
		for _, n := range s.Nodes {
			equal(t, "Restores", must(first(s.ctx, t, s.credentials(), n.Address(), tidewater.From(3)))(t).Restores, restores)
			for _, at := range undone {
				_, err := first(s.ctx, t, s.credentials(), n.Address(), at)
				if undo, is := errors.AsType[*tidewater.EpochError](err); !is || undo.FirstIndex != 3 {
					t.Fatalf("at %+v, %s gave the error %v", at, n.Name, err)
				}
			}
		}
		for _, at := range kept {
			s.expectNext(at, own)
		}
		kept, undone = append(kept, tidewater.Position{Index: 3, Epoch: after.Epoch}), append(undone, after)
	}
}

func TestFormattingAgainBeginsAnotherHistory(t *testing.T) {
	s := newSite(t)
	undone := s.positionAfter(2, "a2")
	s.redo([]int{0, 1, 2}, "format")
	s.found()
	s.submit("b1", "b2", "b3")
	s.expectUndone(undone, 1, s.Nodes[:3])
	s.positionAfter(2, "b2")
	s.expectUndone(undone, 1, s.Nodes[3:])
}

func TestOneCoreCannotBeginAHistory(t *testing.T) {
	for _, mistake := range []string{"restore", "format"} {
		t.Run(mistake, func(t *testing.T) {
			s := newSite(t)
			s.submit("a3")
			at := s.positionAfter(3, "a3")
			if mistake == "restore" {
				s.restore(2)
			} else {
				s.redo([]int{2}, "format")
			}
			s.submit("a4")
			for o := (outcome{}); o.status != 1 || !strings.Contains(o.stdout, "core-3: this log was formatted or restored, but"); {
				if o = finish(t, program(t, "status", "--dir", s.Dir, "--fleet", "--check"), ""); s.ctx.Err() != nil {
					t.Fatalf("status exits with %d, and prints:\n%s", o.status, o.stdout)
				}
			}
			// A receiver that knows no other core must get nothing from this one.
			lone := must(tidewater.StartReceiver(s.ctx, tidewater.ReceiverConfig{
				Credentials: devcluster.CredentialsFile(s.Dir, s.receiver.Name), Seeds: []string{s.Nodes[2].Address()}, Listen: "127.0.0.1:0",
			}))(t)
			defer func() { _ = lone.Close() }()
			brief, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			for c, err := range lone.Subscribe(brief, tidewater.From(1)) {
				if err == nil && c.Epoch != at.Epoch {
					t.Fatalf("got %q in epoch %d, and the cluster is in %d", c.Data, c.Epoch, at.Epoch)
				}
			}
			equal(t, "the next command", string(must(first(s.ctx, t, s.credentials(), s.receiver.Address(), at))(t).Data), "a4")
		})
	}
}

func TestABackupThatIsCopiedIntoPlaceIsRefused(t *testing.T) {
	s := newSite(t)
	n := s.Nodes[0]
	s.kill(0)
	equal(t, "the error of copying", errors.Join(os.RemoveAll(n.DataDir), os.CopyFS(n.DataDir, os.DirFS(s.backup))), nil)
	fails(t, "holds a backup", "", n.Argv[1:]...)
}

// blackout cuts the power of all cores, runs meanwhile for each, and starts them.
func (s *site) blackout(meanwhile func(devcluster.Node) error) {
	for i := range s.Nodes[:3] {
		s.kill(i)
	}
	removeMarks(s.t, s.Dir)
	for i, n := range s.Nodes[:3] {
		equal(s.t, "the error with the disk of "+n.Name, meanwhile(n), nil)
		s.launch(s.t, i)
	}
}

func TestCopiesOfAllDisksThatArePutBackAreAnotherHistory(t *testing.T) {
	for _, spared := range []bool{false, true} {
		t.Run(fmt.Sprint("with a spare=", spared), func(t *testing.T) {
			s, copies := newSite(t), t.TempDir()
			kept, client := s.positionAfter(2, "a2"), s.dial(s.ctx, t)
			s.blackout(func(n devcluster.Node) error { return os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)) })
			must(client.Submit(s.ctx, []byte("old 3")))(t)
			undone := s.positionAfter(3, "old 3")
			s.blackout(func(n devcluster.Node) error {
				err := errors.Join(os.RemoveAll(n.DataDir), os.CopyFS(n.DataDir, os.DirFS(filepath.Join(copies, n.Name))))
				if spared && n.Name == s.Nodes[2].Name {
					return s.spareFor(n)
				}
				return err
			})
			s.submit("new 3", "new 4", "new 5")
			s.positionAfter(3, "new 3")
			s.expectUndone(undone, 3, s.Nodes)
			s.expectNext(kept, "new 3")
			if index, err := client.Submit(s.ctx, []byte("old 4")); !errors.Is(err, tidewater.ErrForgotten) {
				t.Errorf("a client whose command was lost got index %d and the error %v", index, err)
			}
		})
	}
}

// expectNext checks that every node goes on from a position with a command.
func (s *site) expectNext(at tidewater.Position, data string) {
	for _, n := range s.Nodes {
		if c, err := first(s.ctx, s.t, s.credentials(), n.Address(), at); err != nil || string(c.Data) != data {
			s.t.Fatalf("at %+v, %s gave %q and the error %v, want %q", at, n.Name, c.Data, err, data)
		}
	}
}

func TestPositionsAndSnapshotsOutlastAnyNumberOfBlackouts(t *testing.T) {
	s := newSite(t)
	positions := []tidewater.Position{s.positionAfter(2, "a2")}
	for index := uint64(3); index <= 5; index++ {
		s.blackout(func(devcluster.Node) error { return nil })
		s.submit(fmt.Sprint("a", index))
		positions = append(positions, s.positionAfter(index, fmt.Sprint("a", index)))
	}
	s.submit("a6")
	for _, at := range positions {
		s.expectNext(at, fmt.Sprint("a", at.Index))
	}

	client := s.dial(s.ctx, t)
	wrong := tidewater.Position{Index: positions[1].Index, Epoch: positions[0].Epoch}
	_, err := client.PublishSnapshot(s.ctx, wrong, strings.NewReader("state"))
	if _, ok := errors.AsType[*tidewater.EpochError](err); !ok {
		t.Errorf("a snapshot of another history got %v", err)
	}
	equal(t, "what follows the snapshot", must(client.PublishSnapshot(s.ctx, positions[1], strings.NewReader("state")))(t).Next(), positions[1])
	subscriber := must(tidewater.NewSubscriber(tidewater.SubscriberConfig{Credentials: s.credentials(), Addresses: []string{s.receiver.Address()}}))(t)
	defer func() { _ = subscriber.Close() }()
	for loaded := (tidewater.Snapshot{}); loaded.Index == 0; { // until the receiver has heard of it
		reader := subscriber.FromSnapshot(func(s tidewater.Snapshot, state io.Reader) error {
			loaded = s
			_, err := io.ReadAll(state)
			return err
		})
		for c, err := range reader.Subscribe(s.ctx, positions[0]) {
			if err != nil || loaded.Index > 0 && (loaded.Next() != positions[1] || string(c.Data) != "a4") {
				t.Fatalf("after the snapshot %+v came %q and the error %v", loaded, c.Data, err)
			}
			break
		}
	}
}

func TestBackupsOfTheFirstReleaseThatAreCopiedIntoPlaceAreAnotherHistory(t *testing.T) {
	ctx, dir := testContext(t), releasedFolder(t)
	address, release, err := loopback.Reserve(1, 0)
	equal(t, "the error of reserving a port", err, nil)
	defer release()
	own, operator := must(identity.Load(devcluster.CredentialsFile(dir, "core-1")))(t), devcluster.CredentialsFile(dir, "operator")
	server := must(core.Start(ctx, core.Config{Node: node.Config{Credentials: own}, Cores: address, DataDir: filepath.Join(dir, "data"), MarkDir: t.TempDir()}))(t)
	defer func() { equal(t, "the core's end", server.Close(), nil) }()
	succeeds(t, "new\nnew\n", "submit", "--credentials", operator, "--cores", address[0])
	// This reader had got index 13 from that release, after the backup.
	c, err := first(ctx, t, operator, address[0], tidewater.Position{Index: 14, Epoch: 1})
	if e, ok := errors.AsType[*tidewater.EpochError](err); !ok || e.FirstIndex != 13 {
		t.Errorf("got %q and the error %v", c.Data, err)
	}
}

func TestPositionsOfTheFirstReleaseAreProtected(t *testing.T) {
	ctx, dir := testContext(t), releasedFolder(t)
	address, release, err := loopback.Reserve(1, 0)
	equal(t, "the error of reserving a port", err, nil)
	defer release()
	own, operator := devcluster.CredentialsFile(dir, "core-1"), devcluster.CredentialsFile(dir, "operator")
	// The folder is a backup as that release made them, too. Its last block ends at index 11, and 12 is only accepted.
	succeeds(t, "", "restore", "--data-dir", filepath.Join(dir, "restored"), "--credentials", own, "--from", filepath.Join(dir, "data"), "--epoch", "2", "--yes")
	succeeds(t, "", "format", "--data-dir", filepath.Join(dir, "formatted"), "--credentials", own)
	wants := map[string][2]string{
		"data":      {"command 12", "new"},
		"restored":  {"command 12", "undone from 12"},
		"formatted": {"undone from 1", "undone from 1"},
	}
	for _, folder := range []string{"data", "restored", "formatted"} { // found refuses the old disk once it has begun a later history.
		want := wants[folder]
		server := must(core.Start(ctx, core.Config{
			Node: node.Config{Credentials: must(identity.Load(own))(t)}, Cores: address, DataDir: filepath.Join(dir, folder), MarkDir: t.TempDir(),
		}))(t)
		succeeds(t, "", "found", "--authority", dir, "--credentials", operator, "--cores", address[0])
		succeeds(t, strings.Repeat("new\n", 13), "submit", "--credentials", operator, "--cores", address[0])
		var got [2]string
		for i := range got {
			c, err := first(ctx, t, operator, address[0], tidewater.Position{Index: 12 + uint64(i), Epoch: 1})
			if got[i] = string(c.Data); err != nil {
				got[i] = err.Error()
			}
			if e, ok := errors.AsType[*tidewater.EpochError](err); ok {
				got[i] = fmt.Sprint("undone from ", e.FirstIndex)
			}
		}
		equal(t, "indexes 12 and 13 of the folder "+folder, got, want)
		equal(t, "the core's end", server.Close(), nil)
	}
}
