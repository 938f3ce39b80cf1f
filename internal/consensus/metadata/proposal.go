package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// MaxChangeBytes bounds the encoding of a change, so that one fits any slot.
	MaxChangeBytes = 64 << 10
	// maxOpen bounds a core's changes that are sent and not yet judged, so that those of
	// all cores together stay well within the Window.
	maxOpen = 16
	// holderBytes is the size of the longest request to register.
	holderBytes = 8
)

var (
	// ErrTooLarge is the refusal to propose more than MaxChangeBytes.
	ErrTooLarge = errors.New("the change is too large")
	// ErrUnknown says that a core fell too far behind to learn the verdict on its change.
	ErrUnknown = errors.New("the core fell behind, and cannot tell whether the request was granted; try again")
)

// IsChange tells a change from a command and from a request to register. Its entry has
// client 0, the proposal's id as its number, and as its data:
//
//	changes that the proposer had seen (8) | kind as bytes | the change as JSON
//
// A request to register ends after 8 bytes, or goes on with a zero, which is the length of no kind.
func IsChange(e stream.Entry) bool {
	return e.Client == 0 && e.Seq != 0 && len(e.Data) > holderBytes && e.Data[holderBytes] != 0
}

type kind struct {
	name   string
	decode func([]byte) (Change, error)
}

func kindOf[M Change]() kind {
	var none M
	return kind{none.Kind(), func(data []byte) (Change, error) {
		var m M
		err := decode(data, &m)
		return m, err
	}}
}

func index(all ...kind) map[string]kind {
	byName := map[string]kind{}
	for _, k := range all {
		byName[k.name] = k
	}
	return byName
}

func decodeProposal(e stream.Entry) (seen uint64, _ Change, _ error) {
	r := codec.NewReader(e.Data)
	seen = r.Fixed()
	name := string(r.Bytes())
	k, known := kinds[name]
	if !known {
		return seen, nil, cmp.Or(r.Err(), fmt.Errorf("unknown change %.40q: %w", name, ErrLaterVersion))
	}
	m, err := k.decode(r.Rest())
	return seen, m, err
}

// Proposer sees one core's changes through to their verdicts. The zero Proposer has none.
type Proposer struct{ open []*proposal }

type proposal struct {
	id     uint64
	change []byte
	done   func(error)
	// seen is the table's count when it was first sent, once tried is set.
	seen        uint64
	tried, sent bool
}

// Propose takes a change under an id, which is random and not 0. Settle calls done with
// nil, a *RefusedError or ErrUnknown.
func (p *Proposer) Propose(id uint64, m Change, done func(error)) error {
	change := append(codec.AppendBytes(nil, m.Kind()), encode(m)...)
	if len(change) > MaxChangeBytes {
		return ErrTooLarge
	}
	p.open = append(p.open, &proposal{id: id, change: change, done: done})
	return nil
}

// Abandon stops sending a proposal, which may be granted all the same.
func (p *Proposer) Abandon(id uint64) {
	p.open = slices.DeleteFunc(p.open, func(o *proposal) bool { return o.id == id })
}

func (p *Proposer) next() *proposal {
	for _, o := range p.open[:min(len(p.open), maxOpen)] {
		if !o.sent {
			return o
		}
	}
	return nil
}

// Waiting reports whether a proposal waits for Take.
func (p *Proposer) Waiting() bool { return p.next() != nil }

// Take returns a batch with the proposal that waits.
func (p *Proposer) Take(d Table) []byte {
	o := p.next()
	if !o.tried {
		o.seen = d.Count
	}
	o.tried, o.sent = true, true
	return batchOf(stream.Entry{Seq: o.id, Data: append(codec.AppendFixed(nil, o.seen), o.change...)})
}

// Settle ends the proposals that a table has judged, or never will. If the core has
// abandoned batches, the others are sent again.
func (p *Proposer) Settle(d Table, abandoned bool) {
	p.open = slices.DeleteFunc(p.open, func(o *proposal) bool {
		o.sent = o.sent && !abandoned
		if !o.tried || d.Count == o.seen {
			return false
		}
		verdict, found := d.Verdict(o.id)
		switch {
		case found:
			o.done(verdict.Err())
		case !d.covers(o.seen):
			o.done(ErrUnknown)
		default:
			return false
		}
		return true
	})
}
