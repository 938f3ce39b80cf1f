package sequencer

import (
	"cmp"
	"slices"

	"tidewater.example/tidewater/internal/codec"
	"tidewater.example/tidewater/internal/facts"
	"tidewater.example/tidewater/internal/stream"
)

type client struct {
	id stream.ClientID
	// owner registered the id, or was the first to use one of format 1, and alone may use it.
	owner   Holder
	sender  Sender
	lastSeq uint64
	// lastBlock is the block of its registration or its latest command.
	lastBlock uint64
	// latest are its latest commands, ending with lastSeq. Elements are never
	// overwritten, so a snapshot may share them.
	latest []Remembered
}

// from returns a client's commands from a number on, or none if that one is not remembered.
func (c *client) from(seq uint64) []Remembered {
	if c == nil || seq > c.lastSeq || c.lastSeq-seq >= uint64(len(c.latest)) {
		return nil
	}
	return c.latest[len(c.latest)-1-int(c.lastSeq-seq):]
}

func (c *client) refuses(sender Holder) bool { return c.owner != sender && c.owner != 0 && sender != 0 }

type table struct {
	limits  Limits
	clients map[stream.ClientID]*client
	lastID  stream.ClientID
	indexes int // remembered over all clients
	docket  facts.Docket
	// noted says that the log has had a note.
	noted bool
	// takenOver are the clients that a resumed process was the first to leave a sender with, in the open block.
	takenOver []*client
}

// admit judges one entry, and appends the outcome. If it is a fresh command, it takes the given index.
func (t *table) admit(outcomes []Outcome, entry Submitted, index, block uint64) (_ []Outcome, fresh bool) {
	outcome, digest := Outcome{Holder: entry.From, Client: entry.Client, Seq: entry.Seq}, unknownDigest
	c := t.clients[entry.Client]
	if c != nil && !c.refuses(entry.From) {
		outcome.Holder = c.owner
	}
	switch known := c.from(entry.Seq); {
	case entry.Client == 0:
		t.register(entry.Entry, block)
		outcome.Verdict, outcome.Client = Registered, t.lastID
	case c == nil:
		outcome.Verdict = Forgotten
	case c.refuses(entry.From):
		outcome.Verdict = Foreign
	case entry.Seq == c.lastSeq+1 && entry.Sender.Process != 0 && entry.Sender.Process < c.sender.Process:
		outcome.Verdict, outcome.Process = Superseded, c.sender.Process
	case entry.Seq == c.lastSeq+1:
		outcome.Index, digest, fresh = index, DigestOf(entry.Data), true
		c.lastSeq, c.lastBlock, c.latest = entry.Seq, block, append(c.latest, Remembered{index, digest})
		if len(c.latest) > t.limits.Window {
			c.latest = c.latest[1:]
		} else {
			t.indexes++
		}
	case entry.Seq > c.lastSeq:
		outcome.Verdict, outcome.Index, outcome.Process = Early, c.lastSeq+1, c.sender.Process
		if entry.Seq >= Unreached {
			outcome.Block = block
		}
	case len(known) == 0:
		outcome.Verdict = Expired
	default:
		outcome.Index, digest = known[0].Index, known[0].Digest
	}
	return appendOutcome(outcomes, outcome, digest), fresh
}

// register grants a request for an id.
func (t *table) register(request stream.Entry, block uint64) {
	owner, floor := readRegistration(request)
	t.lastID = max(t.lastID, floor) + 1
	t.clients[t.lastID] = &client{id: t.lastID, owner: owner, lastBlock: block}
}

// registerUpTo follows a block that holds no requests to register: one of format 1, or one that opens a restored epoch.
func (t *table) registerUpTo(id stream.ClientID, block uint64) {
	if id-t.lastID >= stream.RestoreClientGap {
		clear(t.clients)
		t.lastID, t.indexes = id, 0
	}
	for t.lastID < id {
		t.lastID++
		t.clients[t.lastID] = &client{id: t.lastID, lastBlock: block}
	}
}

// takeRegistrations grants a block's requests to register, but for the first few, which it has granted from their
// batches. It reports whether that leads to the header's last id.
func (t *table) takeRegistrations(block stream.Block, granted int) bool {
	if block.LastClient == t.lastID {
		return true
	}
	requests := 0
	for r := codec.NewReader(block.Body); r.Len() > 0 && r.Err() == nil; {
		if entry := stream.ReadEntry(r); entry.Client == 0 && !facts.IsMotion(entry) && !isNote(entry) {
			if requests++; requests > granted {
				t.register(entry, block.Number)
			}
		}
	}
	if requests == 0 {
		t.registerUpTo(block.LastClient, block.Number)
	}
	return t.lastID == block.LastClient
}

// takeTrailer reads what ends a block. It takes the notes there, and judges the motions.
func (t *table) takeTrailer(block stream.Header, r *codec.Reader) {
	for r.Len() > 0 {
		switch entry := stream.ReadEntry(r); {
		case facts.IsMotion(entry):
			t.docket = t.docket.Judge(entry, block)
		case isNote(entry):
			t.takeNote(readNote(entry))
		case entry.Client != 0:
			r.Fail()
		}
	}
}

func (t *table) copyClients() []client {
	all := make([]client, 0, len(t.clients))
	for _, c := range t.clients {
		all = append(all, *c)
	}
	return all
}

func sortByIdleness(all []client) []client {
	slices.SortFunc(all, func(a, b client) int {
		return cmp.Or(cmp.Compare(a.lastBlock, b.lastBlock), cmp.Compare(a.id, b.id))
	})
	return all
}

// tableVersion follows a zero byte at the start of an encoded table. One of format 1
// starts with an id, which is never zero, and has neither owners nor digests. One of
// version 2 has no docket. One of version 3 has no senders, and is that of a log without notes.
const tableVersion = 4

// snapshot returns a function that encodes the table as it is now. After the
// version and the docket as bytes comes, for each client:
//
//	id | last seq | last block | count | owner (8) | sender | for each command: index less the one before, digest (8)
func (t *table) snapshot() func() []byte {
	all, docket, version := t.copyClients(), t.docket, byte(3)
	if t.noted {
		version = tableVersion
	}
	return func() []byte {
		b := codec.AppendBytes([]byte{0, version}, docket.Encode())
		for _, c := range sortByIdleness(slices.Clone(all)) {
			for _, v := range [...]uint64{uint64(c.id), c.lastSeq, c.lastBlock, uint64(len(c.latest))} {
				b = codec.AppendUint(b, v)
			}
			if b = codec.AppendFixed(b, uint64(c.owner)); version == tableVersion {
				b = c.sender.appendTo(b)
			}
			var before uint64
			for _, command := range c.latest {
				b, before = codec.AppendFixed(codec.AppendUint(b, command.Index-before), uint64(command.Digest)), command.Index
			}
		}
		return b
	}
}

func isFormat1(encoded []byte) bool { return len(encoded) == 0 || encoded[0] != 0 }

// readTableHead reads what comes before the clients in a table that is not of format 1.
func readTableHead(r *codec.Reader) (facts.Docket, error) {
	r.Take(1)
	switch r.Uint() {
	case 2:
		return facts.Docket{}, nil
	case 3, tableVersion:
		return facts.Decode(r.Bytes())
	default:
		return facts.Docket{}, codec.ErrMalformed
	}
}

func decodeTable(limits Limits, lastID stream.ClientID, encoded []byte) (table, error) {
	t := table{limits: limits, clients: map[stream.ClientID]*client{}, lastID: lastID}
	r := codec.NewReader(encoded)
	hash := r.Fixed
	var err error
	if isFormat1(encoded) {
		hash = func() uint64 { return 0 }
	} else if t.docket, err = readTableHead(r); err != nil {
		return t, err
	} else {
		t.noted = encoded[1] == tableVersion
	}
	for r.Len() > 0 {
		c := &client{id: stream.ClientID(r.Uint()), lastSeq: r.Uint(), lastBlock: r.Uint(), latest: make([]Remembered, r.Count()), owner: Holder(hash())}
		if t.noted {
			c.sender = readSender(r)
		}
		var index uint64
		for i := range c.latest {
			index += r.Uint()
			c.latest[i] = Remembered{index, Digest(hash())}
		}
		t.clients[c.id] = c
		t.indexes += len(c.latest)
	}
	return t, r.Close()
}
