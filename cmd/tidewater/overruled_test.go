package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/tidewater"
	"tidewater.example/tidewater/archive"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/rigs/devcluster"
	"tidewater.example/tidewater/internal/storage/store"
)

// acceptAlone leaves a stopped core's disk as that of a leader whose last command has reached nobody else.
func acceptAlone(t *testing.T, dir, data string) {
	id := must(store.Verify(vfs.OS{}, dir))(t).Identity
	log, state, err := store.Open(store.Config{Dir: dir, MarkDir: t.TempDir(), Identity: id})
	equal(t, "the error of opening the log", err, nil)
	batch := func(number uint64, entry sequencer.Submitted) record.Batch {
		return record.Batch{ID: record.BatchID{Run: 1, Seq: number}, Entries: sequencer.EncodeBatch([]sequencer.Submitted{entry}, 0)}
	}
	owner := sequencer.HolderOf("app")
	opening := batch(1, sequencer.Submitted{Opening: &sequencer.Opening{Request: 1, Owner: owner, Name: "alone"}})
	opened := must(sequencer.Replay(sequencer.DefaultLimits, state, log.ReadBlock))(t).Apply(opening, nil)[0]
	client := sequencer.Origin{Client: opened.Client, Name: "app", From: owner, Turn: opened.Turn}
	command := batch(2, sequencer.Submitted{Origin: &client, Seq: 1, Data: []byte(data)})
	accept := record.Accept{ // It replaces any accept of that slot, which had no command.
		Slot: state.Last.LastSlot + 1, Ballot: record.Ballot{Round: 1000},
		Value: record.Value{Batches: []record.BatchID{opening.ID, command.ID}, Seal: true, Step: record.Step{After: state.Last.Lease.Trail, Micros: 1}},
	}
	equal(t, "the error of accepting", errors.Join(log.Append([]record.Record{opening, command, accept}), log.Close()), nil)
}

func TestAStoppedCoresBackupPassesNoOverruledCommandForACommittedOne(t *testing.T) {
	s := newSite(t) // Its backup has proved that the first core has all commands.
	n := s.Nodes[0]
	s.kill(0)
	acceptAlone(t, n.DataDir, "never")
	s.submit("acknowledged")

	checked := []string{"backup", "--data-dir", n.DataDir, "--to", t.TempDir(), "--credentials", devcluster.CredentialsFile(s.Dir, n.Name),
		"--cores", strings.Join(s.Nodes.Addresses(identity.Core), ",")}
	fails(t, "is stopped while", "", append(checked, "--yes")...)

	backup := t.TempDir()
	succeeds(t, "", "backup", "--data-dir", n.DataDir, "--to", backup)
	for _, folder := range []string{n.DataDir, backup} {
		out := finish(t, program(t, "export", "--data-dir", folder), "")
		if strings.Count(out.stdout, "\n") != 2 || !strings.Contains(out.stderr, "3 to 3 were only accepted") {
			t.Errorf("export of %s prints %+v", folder, out)
		}
		equal(t, "the lines with --accepted", strings.Count(succeeds(t, "", "export", "--data-dir", folder, "--accepted"), "\n"), 3)
		succeeds(t, "", "export", "--data-dir", folder, "--key", "of none")
	}
	objects := must(archive.Open(archive.Config{Location: backup}))(t)
	var read int
	var end error
	for _, end = range objects.Read(t.Context(), archive.Query{}) {
		read++
	}
	if read != 3 || end == nil {
		t.Errorf("a Go reader gets %d results, and ends with %v", read, end)
	}

	s.submit("next")
	s.launch(t, 0)
	succeeds(t, "", "trim", "--dir", s.Dir, "--before", "4", "--yes")
	config := tidewater.SubscriberConfig{Credentials: s.credentials(), Addresses: []string{s.Nodes[1].Address()}}
	live := must(tidewater.NewSubscriber(config))(t)
	defer func() { _ = live.Close() }()
	var got []string
	for command, err := range objects.Subscribe(s.ctx, live.Reader, tidewater.From(1)) {
		got, end = append(got, string(command.Data)), err
		if len(got) == 3 {
			break
		}
	}
	equal(t, "what a subscription gets across the trim", strings.Join(got, ","), "a1,a2,")
	contains(t, "its end", fmt.Sprint(end), "ends before it")
}
