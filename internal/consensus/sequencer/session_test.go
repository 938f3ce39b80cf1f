package sequencer_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

// told is what an opening's asker learns.
type told struct {
	verdict       sequencer.Verdict
	client        stream.ClientID
	turn, lastSeq uint64
}

func expectOpening(t *testing.T, s *sequencer.Sequencer, opening sequencer.Opening, want told) {
	t.Helper()
	o := s.Apply(batch(sequencer.Submitted{Opening: &opening}), nil)[0]
	if got := (told{o.Verdict, o.Client, o.Turn, o.Index}); got != want {
		t.Errorf("%+v got %+v, want %+v", opening, got, want)
	}
}

func inTurn(s *sequencer.Sequencer, client stream.ClientID, turn uint64, seqs ...uint64) []sequencer.Outcome {
	return s.Apply(batch(commandsFrom(sequencer.Origin{Client: client, Turn: turn}, seqs...)...), nil)
}

func TestAnOpeningTellsTheLastNumberAndShutsOutEarlierTurns(t *testing.T) {
	s := replay(t, record.State{}, nil)
	first, second := sequencer.Opening{Name: "a"}, sequencer.Opening{Name: "a", Replaces: 1}
	expectOpening(t, s, first, told{sequencer.Registered, 1, 1, 0})
	expectVerdict(t, inTurn(s, 1, 1, 1, 2), sequencer.Committed)
	expectOpening(t, s, first, told{sequencer.Superseded, 1, 1, 2})
	expectVerdict(t, inTurn(s, 1, 1, 3), sequencer.Committed)
	expectOpening(t, s, second, told{sequencer.Registered, 1, 2, 3})
	expectOpening(t, s, second, told{sequencer.Superseded, 1, 2, 3})
	expectVerdict(t, inTurn(s, 1, 0, 3), sequencer.Committed)
	expectVerdict(t, inTurn(s, 1, 1, 3), sequencer.Superseded)
	for turn, want := range []sequencer.Verdict{sequencer.Superseded, sequencer.Superseded, sequencer.Committed, sequencer.Forgotten} {
		expectVerdict(t, inTurn(s, 1, uint64(turn), 4), want)
	}
}

func TestAnOpeningWithAnIDFindsThatSessionOrFails(t *testing.T) {
	s := replay(t, record.State{}, nil)
	ada, bob := sequencer.HolderOf("ada"), sequencer.HolderOf("bob")
	s.Apply(batchFrom("ada", append(commands(0, 1), commands(1, 1, 2)...)), nil)
	expectOpening(t, s, sequencer.Opening{Owner: bob, Name: "a", Client: 1}, told{verdict: sequencer.Foreign})
	expectOpening(t, s, sequencer.Opening{Owner: ada, Name: "a", Client: 9}, told{verdict: sequencer.Forgotten})
	expectOpening(t, s, sequencer.Opening{Owner: ada, Name: "a", Client: 1}, told{sequencer.Registered, 1, 1, 2})
	expectVerdict(t, inTurn(s, 1, 0, 3), sequencer.Superseded)
	expectOpening(t, s, sequencer.Opening{Owner: ada, Name: "b", Client: 1}, told{verdict: sequencer.Foreign})
	expectOpening(t, s, sequencer.Opening{Owner: ada, Name: "a", Client: 9, Replaces: 1}, told{sequencer.Forgotten, 1, 1, 2})
	expectOpening(t, s, sequencer.Opening{Owner: bob, Name: "a"}, told{sequencer.Registered, 2, 1, 0})
}

func TestARestoredSessionOpensOnlyWithItsNewID(t *testing.T) {
	s := replay(t, record.State{}, nil)
	expectOpening(t, s, sequencer.Opening{Name: "a"}, told{sequencer.Registered, 1, 1, 0})
	inTurn(s, 1, 1, 1, 2)
	s.Seal(1)
	const id = 1 + stream.RestoreClientGap
	opener := stream.Header{Format: stream.Format5, Number: 2, FirstIndex: 3, LastSlot: 2, LastClient: id, Restores: 1}
	if _, err := s.Install(stream.Block{Header: opener}, nil); err != nil {
		t.Fatal(err)
	}
	checkpoint, _ := s.Checkpoint()
	s = replay(t, record.State{Checkpoint: opener, Last: opener, Table: checkpoint.Table()}, nil)
	expectVerdict(t, inTurn(s, 1, 1, 3), sequencer.Forgotten)
	for _, seen := range []stream.ClientID{0, 1} {
		expectOpening(t, s, sequencer.Opening{Name: "a", Client: seen}, told{sequencer.Forgotten, id, 0, 2})
	}
	expectOpening(t, s, sequencer.Opening{Name: "a", Client: id}, told{sequencer.Registered, id, 1, 2})
	if cut, _ := s.Seal(3); cut.Header.Restores != 1 {
		t.Errorf("the next block is %+v", cut.Header)
	}
}

func TestSessionsAreWarnedOfWhileTheyAreNearTheirLimit(t *testing.T) {
	s := replay(t, record.State{}, nil)
	for _, step := range []struct {
		opening sequencer.Opening
		told    told
		warns   bool
	}{
		{sequencer.Opening{Name: "a"}, told{sequencer.Registered, 1, 1, 0}, false},
		{sequencer.Opening{Name: "b"}, told{sequencer.Registered, 2, 1, 0}, true},
		{sequencer.Opening{Name: "a", End: true, Replaces: 1}, told{sequencer.Registered, 1, 1, 0}, false},
	} {
		expectOpening(t, s, step.opening, step.told)
		if warning := s.SessionsWarning(); (warning != "") != step.warns {
			t.Errorf("after %+v, the warning is %q", step.opening, warning)
		}
	}
}

func TestASessionStaysUntilItIsEnded(t *testing.T) {
	s := replay(t, record.State{}, nil)
	expectOpening(t, s, sequencer.Opening{Name: "a"}, told{sequencer.Registered, 1, 1, 0})
	expectOpening(t, s, sequencer.Opening{Name: "b"}, told{sequencer.Registered, 2, 1, 0})
	expectOpening(t, s, sequencer.Opening{Name: "c"}, told{verdict: sequencer.Crowded})
	for slot := range uint64(3) {
		s.Apply(batch(commands(0, 1, 2, 3, 4, 5, 6, 7, 8)...), nil)
		s.Seal(slot + 1)
	}
	expectVerdict(t, inTurn(s, 1, 1, 1), sequencer.Committed)
	expectOpening(t, s, sequencer.Opening{Name: "a", End: true}, told{sequencer.Superseded, 1, 1, 1})
	expectOpening(t, s, sequencer.Opening{Name: "a", End: true, Replaces: 1}, told{sequencer.Registered, 1, 1, 1})
	expectVerdict(t, inTurn(s, 1, 1, 2), sequencer.Forgotten)
	expectOpening(t, s, sequencer.Opening{Name: "a", Client: 1}, told{verdict: sequencer.Forgotten})
	expectOpening(t, s, sequencer.Opening{Name: "c"}, told{sequencer.Registered, 27, 1, 0})
}

// Every segment of the log opens with the table.
func TestTheTableDoesNotGrowWithCommands(t *testing.T) {
	limits := sequencer.DefaultLimits
	limits.CheckpointBytes = 0
	s, err := sequencer.Replay(limits, record.State{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	const clients, each = 1500, 200
	for id := range stream.ClientID(clients) {
		s.Apply(batch(sequencer.Submitted{Opening: &sequencer.Opening{Name: fmt.Sprint("depot-", id)}}), nil)
		for seq := range uint64(each) {
			inTurn(s, id+1, 1, seq+1)
		}
	}
	s.Seal(1)
	checkpoint, _ := s.Checkpoint()
	if size := len(checkpoint.Table()); s.LastIndex() != clients*each || size > clients*48 {
		t.Errorf("after %d commands the table has %d bytes", s.LastIndex(), size)
	}
}

// A cache is empty after a start, and is swept as the stream grows.
func TestARepeatThatIsNotCachedIsFoundInTheLog(t *testing.T) {
	running := replay(t, record.State{}, nil)
	var blocks []stream.Block
	commit := func(entries []sequencer.Submitted) {
		running.Apply(batch(entries...), nil)
		cut, _ := running.Seal(uint64(len(blocks) + 1))
		blocks = append(blocks, cut.Block())
	}
	commit(append(commands(0, 1, 2), commands(1, 1)...))
	commit(commands(1, 2, 3))
	for seq := range uint64(tiny.Indexes + 1) {
		commit(commands(2, seq+1))
	}
	last := blocks[len(blocks)-1].Header
	started := replay(t, record.State{Checkpoint: last, Last: last, Table: tableAt(t, blocks)}, nil)
	for _, s := range []*sequencer.Sequencer{running, started} {
		miss := inTurn(s, 1, 0, 1, 2, 3)
		expectVerdict(t, miss, sequencer.Uncached)
		got := sequencer.Search(miss[0], func(number uint64) (stream.Block, error) {
			if number == 1 {
				return stream.Block{}, fmt.Errorf("block %d is trimmed", number)
			}
			return blocks[number-1], nil
		})
		holder := miss[0].Holder
		want := []sequencer.Outcome{
			{Verdict: sequencer.Expired, Holder: holder, Client: 1, Seq: 1, Count: 1},
			{Holder: holder, Client: 1, Seq: 2, Count: 2, Index: 2, Digests: digests(2, 3)},
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func expectFirstIndex(t *testing.T, answer sequencer.Outcome) {
	t.Helper()
	var failure error
	if answer.Verdict == sequencer.Expired {
		failure = errors.New("the command is expired")
	} else if answer.Verdict != sequencer.Committed || answer.Index != 1 {
		t.Errorf("got %+v", answer)
	}
	knownbug.Always(t, "A retry of an old command may not learn its index", "the command is expired", failure)
}

func TestARepeatOfATrimmedCommandGetsItsIndex(t *testing.T) {
	s := replay(t, record.State{}, nil)
	s.Apply(batch(append(commands(0, 1), commands(1, 1)...)...), nil)
	cut, _ := s.Seal(1)
	s = replay(t, record.State{Checkpoint: cut.Header, Last: cut.Header, Table: tableOf(s)}, nil)
	answer := inTurn(s, 1, 0, 1)[0]
	if answer.Verdict == sequencer.Uncached {
		answer = sequencer.Search(answer, func(uint64) (stream.Block, error) { return stream.Block{}, errors.New("trimmed") })[0]
	}
	expectFirstIndex(t, answer)
}

func TestARepeatIsFoundHoweverMuchOfTheStreamHasFollowed(t *testing.T) {
	const last = 2000 // blocks of 1 MiB
	other := stream.AppendEntry(nil, stream.Entry{Client: 2, Seq: 1, Data: make([]byte, stream.MaxCommandBytes)})
	miss := sequencer.Outcome{Verdict: sequencer.Uncached, Client: 1, Seq: 1, Count: 1, Block: last}
	got := sequencer.Search(miss, func(number uint64) (stream.Block, error) {
		block := stream.Block{Header: stream.Header{Number: number, FirstIndex: number, Count: 1}, Body: other}
		if number == 1 {
			block.Body = stream.AppendEntry(nil, stream.Entry{Client: 1, Seq: 1})
		}
		return block, nil
	})
	expectFirstIndex(t, got[0])
}
