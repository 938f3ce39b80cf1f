package metadata

import (
	"errors"
	"testing"

	"tidewater.example/tidewater/internal/stream"
)

// end is a block whose last command has index 100.
var end = stream.Header{Number: 1, FirstIndex: 1, Count: 100}

func take(p *Proposer, d Table) stream.Entry {
	change, _ := ChangeIn(p.Take(d))
	return change
}

// decide judges a change as a core would, and returns its proposer's answer.
func decide(t *testing.T, d *Table, m Change) error {
	t.Helper()
	var p Proposer
	answer := errors.New("no answer")
	if err := p.Propose(d.Count+1000, m, func(err error) { answer = err }); err != nil {
		t.Fatal(err)
	}
	*d = d.Judge(take(&p, *d), end)
	p.Settle(*d, false)
	return answer
}

func TestAProposalIsJudgedOnceHoweverLateItsRepeat(t *testing.T) {
	var d Table
	var p Proposer
	var answers []error
	if err := p.Propose(7, Trim{Before: 5}, func(err error) { answers = append(answers, err) }); err != nil {
		t.Fatal(err)
	}
	first := take(&p, d)
	if p.Settle(d, true); !p.Waiting() {
		t.Fatal("an abandoned proposal is not sent again")
	}
	d = d.Judge(first, end)
	repeat := take(&p, d)
	for range Window + 2 {
		if before := d.Count; d.Judge(repeat, end).Count != before {
			t.Fatalf("the repeat was judged after %d changes", before)
		}
		if err := decide(t, &d, Barrier{}); err != nil {
			t.Fatal(err)
		}
	}
	if p.Settle(d, false); len(answers) != 1 || !errors.Is(answers[0], ErrUnknown) || d.State.TrimmedBefore != 5 {
		t.Errorf("a proposer that missed its verdict got %v, with the state %+v", answers, d.State)
	}
}
