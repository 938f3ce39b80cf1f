package sequencer

// This file has the rules of formats 1 to 4. They hold until a batch of format 5 is ordered, since a core
// that is behind at the upgrade must cut the very blocks that others have cut. Nothing writes such batches.
//
// Such a batch is a list of senders, as pairs of a count and a holder, then a note for each pair, and then
// commands and requests to register. Its block has the commands, and then the requests, the notes that
// changed the table, and the metadata changes.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// earlier is the state that only those formats have.
type earlier struct {
	// noted says that the log has had a note. Until then, eviction gave the owners no shares.
	noted  bool
	trails map[stream.ClientID]trail
	// indexes is how many those formats' table would hold.
	indexes int

	// The rest is of the open block. owned says that one of the requests names an owner.
	requests, notes, metaChanges pieces
	owned                        bool
	// takenOver are the clients whose first trail was a resumed process's.
	takenOver []*client
}

func newEarlier(tableVersion int) *earlier {
	return &earlier{noted: tableVersion == 4, trails: map[stream.ClientID]trail{}}
}

// trail is what a client's processes left for the next one. Only process has a say in what
// is committed, but a note that changes any field is in its block.
type trail struct{ process, refusedAt, twinAt, timedOutFrom, retriedFrom, retriedTo, retriedBefore uint64 }

func readTrail(r *codec.Reader) trail {
	return trail{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()}
}

func (a trail) join(b trail) trail {
	if a.retriedFrom < b.retriedFrom {
		a, b = b, a
	}
	if b.retriedFrom < a.retriedFrom {
		a.retriedBefore = max(a.retriedBefore, b.retriedTo)
	}
	return trail{
		max(a.process, b.process), max(a.refusedAt, b.refusedAt), max(a.twinAt, b.twinAt),
		min(cmp.Or(a.timedOutFrom, b.timedOutFrom), cmp.Or(b.timedOutFrom, a.timedOutFrom)),
		a.retriedFrom, max(a.retriedTo, b.retriedTo), max(a.retriedBefore, b.retriedBefore),
	}
}

// isNote tells a note from a list of senders, whose first count is never zero.
func isNote(e stream.Entry) bool {
	return e.Client == 0 && e.Seq == 0 && len(e.Data) > 0 && e.Data[0] == 0
}

// takeNote returns a note's process, and whether it changed the table. An id without an owner goes to its sender.
func (t *table) takeNote(entry stream.Entry) (process uint64, changed bool) {
	e, r := t.earlier, codec.NewReader(entry.Data[1:])
	id, from, left := stream.ClientID(r.Uint()), Holder(r.Fixed()), readTrail(r)
	if from == 0 {
		return left.process, false
	}
	if id != 0 {
		c, was := t.clients[id], e.trails[id]
		if c == nil || c.refuses(from) || (was.process == 0 && left.process == 0 && c.owner == from && e.noted) {
			return left.process, false
		}
		if was.process == 0 && left.process > 1 {
			e.takenOver = append(e.takenOver, c)
		}
		e.trails[id] = was.join(left)
		changed, c.owner = c.owner != from || e.trails[id] != was, from
	}
	changed, e.noted = changed || !e.noted, true
	return left.process, changed
}

// grant grants a request to register. Its data is an owner from format 2 on, and then a floor from format 3 on.
func (t *table) grant(request stream.Entry, block uint64) *client {
	r := codec.NewReader(request.Data)
	owner, floor := Holder(r.Fixed()), stream.ClientID(0)
	if r.Skip(0) {
		floor = stream.ClientID(r.Uint())
	}
	return t.register(owner, floor, block)
}

// senderList reads a batch's list of senders, and the processes of the notes that go with it.
type senderList struct {
	list      codec.Reader
	processes []uint64
	// holder and process are those of the current entry, and zero past the list's end.
	holder        Holder
	process, left uint64
}

func (s *senderList) next() {
	if s.left == 0 {
		s.left, s.holder, s.process = max(s.list.Uint(), 1), Holder(s.list.Fixed()), 0
		if len(s.processes) > 0 {
			s.process, s.processes = s.processes[0], s.processes[1:]
		}
	}
	s.left--
}

func (s *Sequencer) applyEarlier(batch record.Batch, outcomes []Outcome) []Outcome {
	e := s.table.earlier
	var from senderList
	var kept span
	for r := codec.NewReader(batch.Entries); r.Len() > 0; {
		at := span{from: len(batch.Entries) - r.Len()}
		entry := stream.ReadEntry(r)
		at.to = len(batch.Entries) - r.Len()
		switch {
		case r.Err() != nil:
		case isNote(entry):
			process, changed := s.table.takeNote(entry)
			from.processes = append(from.processes, process)
			if changed {
				e.notes.keep(batch, at)
			}
		case entry.Client == 0 && entry.Seq == 0:
			from = senderList{list: *codec.NewReader(entry.Data)}
		case metadata.IsChange(entry):
			e.metaChanges.keep(batch, at)
			s.takeMetaChange(entry, batch)
		case entry.Client == 0:
			from.next()
			c := s.table.grant(entry, s.last.Number+1)
			outcomes = append(outcomes, answer(Opening{Request: entry.Seq}, Registered, c))
			e.requests.keep(batch, at)
			e.owned = e.owned || c.owner != 0
		default:
			from.next()
			if from.process != 0 && from.process < e.trails[entry.Client].process {
				continue
			}
			var fresh bool
			outcomes, fresh = s.admitEarlier(outcomes, entry, from.holder)
			if fresh {
				kept = s.body.extend(batch, kept, at)
			}
		}
	}
	s.body.keep(batch, kept)
	return outcomes
}

func (s *Sequencer) admitEarlier(outcomes []Outcome, entry stream.Entry, from Holder) (_ []Outcome, fresh bool) {
	origin := Origin{Client: entry.Client, From: from}
	outcomes, fresh = s.admit(outcomes, s.table.clients[entry.Client], &origin, entry.Seq, nil, entry.Data)
	if fresh && entry.Seq <= uint64(s.table.limits.Window) {
		s.table.earlier.indexes++
	}
	return outcomes, fresh
}

// trailer returns what follows the commands in the open block. Format 1 left its requests out, and they name no owner.
func (e *earlier) trailer() pieces {
	if e == nil {
		return pieces{}
	}
	if !e.owned {
		return e.notes.and(e.metaChanges)
	}
	return e.requests.and(e.notes).and(e.metaChanges)
}

// EndsBefore must be asked before each slot's batches are applied. If it reports true, the open block must be
// sealed with the slot before, and it must be asked again. That is so once: no block has two formats.
func (s *Sequencer) EndsBefore(batches []record.Batch) bool {
	if s.table.earlier == nil || !slices.ContainsFunc(batches, isFormat5) {
		return false
	}
	return !s.upgrade()
}

func isFormat5(batch record.Batch) bool {
	_, found := stream.ReadBatchHead(codec.NewReader(batch.Entries))
	return found
}

// upgrade puts format 5 in force, and reports whether it could: the open block must have no older entry.
func (s *Sequencer) upgrade() bool {
	if e := s.table.earlier; e != nil && s.body.bytes+e.requests.bytes+e.notes.bytes+e.metaChanges.bytes > 0 {
		return false
	}
	s.table.earlier = nil
	return true
}

func (s *Sequencer) installEarlier(block stream.Block, outcomes []Outcome) ([]Outcome, error) {
	t := &s.table
	t.takeRequests(block)
	r, applied := codec.NewReader(block.Body), s.count
	for i := range block.Count {
		entry := stream.ReadEntry(r)
		if i < applied {
			continue
		}
		var fresh bool
		outcomes, fresh = s.admitEarlier(outcomes, entry, 0)
		if !fresh {
			return nil, fmt.Errorf("command %d of client %d is out of turn", entry.Seq, entry.Client)
		}
	}
	for r.Len() > 0 {
		if entry := stream.ReadEntry(r); isNote(entry) {
			t.takeNote(entry)
		} else if entry.Client != 0 {
			r.Fail()
		}
	}
	return outcomes, r.Close()
}

// takeRequests grants those of a block's requests to register that were not granted from their batches.
// A block of format 1 has none, and only its header tells of new ids.
func (t *table) takeRequests(block stream.Block) {
	requests := 0
	for r := codec.NewReader(block.Body); r.Len() > 0 && t.lastID < block.LastClient; {
		entry := stream.ReadEntry(r)
		if r.Err() != nil || entry.Client != 0 || metadata.IsChange(entry) || isNote(entry) {
			continue
		}
		requests++
		if requests > len(t.earlier.requests.parts) {
			t.grant(entry, block.Number)
		}
	}
	if requests == 0 && block.LastClient-t.lastID >= stream.RestoreClientGap {
		t.restore(block.LastClient)
		t.earlier.indexes = 0
	}
	for requests == 0 && t.lastID < block.LastClient {
		t.register(0, 0, block.Number)
	}
}

// finishEarlier ends a block. A process that took over from some without a trail answers for all that they sent.
func (t *table) finishEarlier() {
	e := t.earlier
	for _, c := range e.takenOver {
		anything := trail{refusedAt: c.lastSeq, twinAt: c.lastSeq, timedOutFrom: min(c.lastSeq, 1)}
		e.trails[c.id] = e.trails[c.id].join(anything)
	}
	used := t.evict(use{len(t.clients), e.indexes}, e.noted)
	if len(e.trails) > 2*len(t.clients) {
		maps.DeleteFunc(e.trails, func(id stream.ClientID, _ trail) bool { return t.clients[id] == nil })
	}
	*e = earlier{noted: e.noted, trails: e.trails, indexes: used.indexes}
}

// readClient reads what follows a client's last block. Version 1 has no owner or digests, and only 4 a trail:
//
//	count | owner (8) | trail | for each of count commands: index less the one before, digest (8)
func (e *earlier) readClient(r *codec.Reader, c *client, version int, limits Limits) {
	count, digestBytes := r.Count(), 0
	if version > 1 {
		c.owner, digestBytes = Holder(r.Fixed()), 8
	}
	if e.noted {
		e.trails[c.id] = readTrail(r)
	}
	for range count {
		r.Uint()
		r.Take(digestBytes)
	}
	e.indexes += int(min(c.lastSeq, uint64(limits.Window)))
}

// encoder returns a table's version, and what writes a client for readClient, with a count of 0.
func (e *earlier) encoder() (version byte, appendClient func([]byte, *client) []byte) {
	appendOwner := func(b []byte, c *client) []byte { return codec.AppendFixed(append(b, 0), uint64(c.owner)) }
	if !e.noted {
		return 3, appendOwner
	}
	trails := maps.Clone(e.trails)
	return 4, func(b []byte, c *client) []byte {
		b = appendOwner(b, c)
		a := trails[c.id]
		for _, v := range [...]uint64{
			a.process, a.refusedAt, a.twinAt, a.timedOutFrom, a.retriedFrom, a.retriedTo, a.retriedBefore,
		} {
			b = codec.AppendUint(b, v)
		}
		return b
	}
}
