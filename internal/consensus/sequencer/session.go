package sequencer

// A session is a client with a name. One process at a time has its turn, and only that one's commands
// are committed. An opening hands the turn on and tells the last number in one step, so nothing of
// an earlier process can come after the number that the next one was told.
//
// An opening says which turn it replaces, and does nothing if that is not the session's. So one
// that was sent twice, or by a process that is long dead, cannot shut out the process that came after it.
//
// A session's id stands for its history: a restore gives it another, and no id is handed out twice.
// Only an opening that ends a session takes it out of the table.

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// sessionShares is how many owners it takes to fill the table with sessions.
const sessionShares = 16

// Opening asks for a new client id or, with a name, for the next turn of a session.
type Opening struct {
	// Request is a random number by which the asker knows its answer.
	Request uint64
	Owner   Holder
	Name    string
	// Client is the id that the application last saw, or 0. A client without a name becomes the session.
	Client stream.ClientID
	// Replaces is the session's turn, as far as the asker knows.
	Replaces uint64
	// End deletes the session.
	End bool
}

// appendTo appends an entry whose payload is:
//
//	random request (8) | owner (8) | floor for the new id or turn | session as bytes | client | the turn that it replaces | 1 to end the session
func (o *Opening) appendTo(batch []byte, floor stream.ClientID) []byte {
	return codec.AppendFields(codec.AppendUint(batch, stream.KindSession), func(b []byte) []byte {
		b = codec.AppendUint(codec.AppendFixed(codec.AppendFixed(b, o.Request), uint64(o.Owner)), floor)
		b = codec.AppendUint(codec.AppendBytes(b, o.Name), o.Client)
		return codec.AppendBool(codec.AppendUint(b, o.Replaces), o.End)
	})
}

func readOpening(r *codec.Reader) (o Opening, floor stream.ClientID) {
	o.Request, o.Owner, floor = r.Fixed(), Holder(r.Fixed()), stream.ClientID(r.Uint())
	o.Name, o.Client, o.Replaces, o.End = string(r.Bytes()), stream.ClientID(r.Uint()), r.Uint(), r.Bool()
	return o, floor
}

// Sum is a hash of all a session's commands, also the rejected, by which a process can check that it has the same ones.
// It is 0 for a client that had commands before it had a name.
type Sum uint64

// EmptySum is that of no commands.
const EmptySum Sum = 1

// With returns the sum after one more command.
func (s Sum) With(command Digest) Sum {
	const odd = 0x9e3779b185ebca87 // a prime of XXH64
	if s == 0 {
		return 0
	}
	return Sum((bits.RotateLeft64(uint64(s), 31)^uint64(command))*odd | 1)
}

// sessionName is unique, so each owner has names of its own.
type sessionName struct {
	owner Holder
	name  string
}

// restored reports whether c is a session that nobody has opened since a restore.
func (c *client) restored() bool { return c.name != "" && c.turn == 0 }

// open judges an opening. It has changed the table if the verdict is Registered.
func (t *table) open(o Opening, floor stream.ClientID, block uint64) Outcome {
	if o.Name == "" {
		return answer(o, Registered, t.register(o.Owner, floor, block))
	}
	c := t.sessions[sessionName{o.Owner, o.Name}]
	seen := t.clients[o.Client]
	if c == nil && seen != nil && seen.name == "" {
		c = seen
	}
	c = cmp.Or(c, &client{})
	switch {
	case c.refuses(o.Owner) || (seen != nil && seen != c && seen.name != ""):
		return answer(o, Foreign, &client{})
	case !o.End && o.Client != c.id && (o.Client != 0 || c.restored()):
		return answer(o, Forgotten, c)
	case o.Replaces != c.turn:
		return answer(o, Superseded, c)
	case o.End:
		t.endSession(c)
		return answer(o, Registered, c)
	case c.name == "" && t.crowded(o.Owner):
		return answer(o, Crowded, &client{})
	}
	if c.id == 0 {
		c = t.register(o.Owner, floor, block)
	}
	if c.lastSeq == 0 {
		c.sum = EmptySum
	}
	if c.name == "" {
		c.owner, c.name = o.Owner, o.Name
		t.addSession(c)
	}
	// Turns follow the clocks as ids do, so none comes again after old copies of the disks are put back.
	c.turn = max(c.turn, uint64(floor)) + 1
	return answer(o, Registered, c)
}

func answer(o Opening, verdict Verdict, c *client) Outcome {
	return Outcome{
		Verdict: verdict, Opening: true, Seq: o.Request, Count: 1,
		Client: c.id, Turn: c.turn, Index: c.lastSeq, Sum: c.sum, LastRejected: c.lastRejected,
	}
}

func (t *table) register(owner Holder, floor stream.ClientID, block uint64) *client {
	t.lastID = max(t.lastID, floor) + 1
	c := &client{id: t.lastID, owner: owner, lastBlock: block}
	t.clients[c.id] = c
	return c
}

func (t *table) crowded(owner Holder) bool {
	return len(t.sessions) >= t.limits.Sessions || t.sessionsOf[owner] >= t.limits.Sessions/sessionShares
}

// SessionsWarning returns a warning once nine tenths of a limit on sessions are used, and "" before.
func (s *Sequencer) SessionsWarning() string {
	t, most := s.table, 0
	for _, count := range t.sessionsOf {
		most = max(most, count)
	}
	whose, used, limit := "one client name has", most, t.limits.Sessions/sessionShares
	if len(t.sessions) >= most*sessionShares {
		whose, used, limit = "the clients have", len(t.sessions), t.limits.Sessions
	}
	if 10*used < 9*limit {
		return ""
	}
	return fmt.Sprintf("%s %d sessions of at most %d: end unused ones, which ListSessions names", whose, used, limit)
}

func (t *table) addSession(c *client) {
	t.sessions[sessionName{c.owner, c.name}] = c
	t.sessionsOf[c.owner]++
}

func (t *table) endSession(c *client) {
	if c.name == "" {
		return
	}
	delete(t.clients, c.id)
	delete(t.sessions, sessionName{c.owner, c.name})
	t.sessionsOf[c.owner]--
	if t.sessionsOf[c.owner] == 0 {
		delete(t.sessionsOf, c.owner)
	}
}

// restore follows the block that opens a restored history, and has skipped the ids up to lastID. The lost part
// of the old history may have used any client's next numbers, so no id stays. Sessions get the last skipped ones.
func (t *table) restore(lastID stream.ClientID) {
	clear(t.clients)
	t.lastID = lastID - stream.ClientID(len(t.sessions))
	for _, c := range slices.SortedFunc(maps.Values(t.sessions), byID) {
		t.lastID++
		*c = client{id: t.lastID, owner: c.owner, name: c.name, lastSeq: c.lastSeq, lastRejected: c.lastRejected, sum: c.sum}
		t.clients[c.id] = c
	}
}

// Session is what an owner may learn of one.
type Session struct {
	Name    string
	Client  stream.ClientID
	LastSeq uint64
}

// Sessions returns those of an owner, in no order.
func (s *Sequencer) Sessions(owner Holder) (all []Session) {
	for key, c := range s.table.sessions {
		if key.owner == owner {
			all = append(all, Session{c.name, c.id, c.lastSeq})
		}
	}
	return all
}

// opensRestore reports whether a block is the first of a restored history. Up to format 6, a jump in the ids says so.
func (s *Sequencer) opensRestore(h stream.Header) bool {
	if h.Format >= stream.Format7 {
		return h.Restores != s.last.Restores
	}
	return h.LastClient >= s.table.lastID+stream.RestoreClientGap
}

// LeastClientAfterRestore returns the lowest LastClient of a block that opens a restored history after the last one.
func (s *Sequencer) LeastClientAfterRestore() stream.ClientID {
	return s.last.LastClient + max(s.last.Format.RestoreClientGap(), stream.ClientID(len(s.table.sessions)))
}
