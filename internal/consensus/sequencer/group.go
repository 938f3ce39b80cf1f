package sequencer

// In a batch, a group is a mark and then its commands. Its condition lies in the batch's head, and gets into no block.
// Whether it wins or loses, a group uses its numbers and its mark is kept. Only a winner's commands are.
// So a core that installs a block judges nothing: a mark without its commands has lost.
//
// A group whose first seq is its client's next has one of three ends. One that begins with a used number changes nothing.
//   - It is dropped, and uses no numbers, if its block would be of format 6, or its anchor is not among the last Limits.Anchors.
//   - It is rejected if its condition is of another history, or begins below the floor of the memory of keys or above
//     the next index, or if one of its keys has an index from there on.
//   - Otherwise it is committed.
//
//	mark       seq | count | the group's digest (8) | if it has a condition, the digest of each command (8)
//	condition  from | other history (1) | the anchor's block and trail (8) | count, and the hash of each further key (8)

import (
	"encoding/binary"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/stream"
)

// Keyed is a command of a group.
type Keyed struct{ Key, Data []byte }

// Group is commands that get consecutive indexes, or none. It must keep to the limits in package stream.
// A group of one command without a condition is a plain command.
type Group struct {
	Commands []Keyed
	// Condition may be nil.
	Condition *Condition
}

// Condition holds if no command from the index From on has a key of the group, or one of Check. The empty key is none.
type Condition struct {
	From  uint64
	Check [][]byte
	// OtherHistory says that the position is not of the history that Anchor names. The condition then fails.
	OtherHistory bool
	// Anchor is that of a block that the core has finished, and no earlier one than the position was checked against.
	// Unless it is among the latest when the group is ordered, the verdict is Early.
	Anchor Anchor
}

func (g *Group) plain() bool { return len(g.Commands) == 1 && g.Condition == nil }

// Digests returns what the outcomes of the group's numbers have, if this very group has used them. Each covers all
// the commands, and the condition's From and Check. A session's Sum takes each command's DigestOf instead.
func (g *Group) Digests() []Digest {
	if g.plain() {
		return []Digest{DigestOf(g.Commands[0].Key, g.Commands[0].Data)}
	}
	whole, digests := g.digest(func(Digest) {}), make([]Digest, len(g.Commands))
	for i := range digests {
		digests[i] = whole.part(uint64(i))
	}
	return digests
}

// digest returns that of the whole group, and visits those of its commands.
func (g *Group) digest(visit func(Digest)) Digest {
	sum := EmptySum.With(Digest(2*len(g.Commands) + 1))
	for _, c := range g.Commands {
		digest := DigestOf(c.Key, c.Data)
		visit(digest)
		sum = sum.With(digest)
	}
	if c := g.Condition; c != nil {
		sum = sum.With(Digest(2*c.From + 1))
		for _, key := range c.Check {
			sum = sum.With(DigestOf(nil, key))
		}
	}
	return Digest(sum)
}

// part returns the digest under a group's number, which counts from 0.
func (d Digest) part(i uint64) Digest { return Digest(Sum(d).With(Digest(2*i + 1))) }

func (g *Group) bytes() int {
	size := 2 * EntryOverhead
	for _, c := range g.Commands {
		size += EntryOverhead + len(c.Key) + len(c.Data)
	}
	if g.Condition != nil {
		size += 8 * len(g.Condition.Check)
	}
	return size
}

func (g *Group) appendHead(head []byte) []byte {
	c := g.Condition
	if c == nil {
		return head
	}
	head = codec.AppendBool(codec.AppendUint(head, c.From), c.OtherHistory)
	head = codec.AppendFixed(codec.AppendUint(head, c.Anchor.block), c.Anchor.trail)
	head = codec.AppendUint(head, len(c.Check))
	for _, key := range c.Check {
		head = codec.AppendFixed(head, uint64(hashOfKey(key)))
	}
	return head
}

func (g *Group) appendTo(batch []byte, seq uint64) []byte {
	if !g.plain() {
		more := make([]byte, 8, 64)
		whole := g.digest(func(command Digest) {
			if g.Condition != nil {
				more = codec.AppendFixed(more, uint64(command))
			}
		})
		binary.LittleEndian.PutUint64(more, uint64(whole))
		batch = stream.AppendMark(batch, stream.Mark{Seq: seq, Count: uint64(len(g.Commands))}, more)
	}
	for i, c := range g.Commands {
		batch = stream.AppendCommand(batch, seq+uint64(i), c.Key, c.Data)
	}
	return batch
}

// group is one as a batch or a block has it. A Sequencer uses the same one for all, to spare allocations.
type group struct {
	stream.Mark
	digest Digest
	// digests are those in the mark. Only a group with a condition has any.
	digests []byte
	// commands are empty for a loser in a block.
	commands []Keyed

	// The rest is the condition, which only a batch has. keys begins with those of the commands.
	from         uint64
	otherHistory bool
	anchor       Anchor
	keys         []keyHash
}

func (g *group) conditional() bool { return len(g.digests) > 0 }

// read takes a mark, and from rest its commands if they follow. It reports whether they are well formed.
func (g *group) read(payload []byte, rest *codec.Reader) bool {
	r := codec.NewReader(payload)
	clear(g.commands) // They would keep their batch alive.
	*g = group{
		Mark: stream.ReadMark(r), digest: Digest(r.Fixed()), digests: r.Rest(), commands: g.commands[:0], keys: g.keys[:0],
	}
	if r.Err() != nil || (g.conditional() && uint64(len(g.digests)) != 8*g.Count) {
		return false
	}
	if !g.Committed(*rest) {
		return g.conditional()
	}
	for i := range g.Count {
		kind, payload := stream.ReadKind(rest)
		r := codec.NewReader(payload)
		seq, key, data := stream.ReadCommand(r)
		if kind != stream.KindCommand || r.Err() != nil || seq != g.Seq+i {
			return false
		}
		g.commands, g.keys = append(g.commands, Keyed{key, data}), append(g.keys, hashOfKey(key))
	}
	return true
}

func (g *group) readCondition(head *codec.Reader) {
	g.from, g.otherHistory, g.anchor = max(head.Uint(), 1), head.Bool(), Anchor{head.Uint(), head.Fixed()}
	count := head.Count()
	g.keys = slices.Grow(g.keys, count)
	for range count {
		g.keys = append(g.keys, keyHash(head.Fixed()))
	}
}

// commandDigest returns the DigestOf one of the commands.
func (g *group) commandDigest(i uint64) Digest {
	if g.conditional() {
		return Digest(binary.LittleEndian.Uint64(g.digests[8*i:]))
	}
	return DigestOf(g.commands[i].Key, g.commands[i].Data)
}

// weigh returns why a group's condition fails, or the zero Rejection if it holds.
func (m *recent) weigh(g *group) Rejection {
	switch {
	case !g.conditional():
		return Rejection{}
	case g.otherHistory || g.from > m.next:
		return Rejection{Reason: OtherHistory}
	}
	for _, key := range g.keys {
		if index := m.changedAt(key, g.from); index != 0 {
			return Rejection{Changed, index}
		}
	}
	if g.from < m.floor {
		return Rejection{Reason: TooOld}
	}
	return Rejection{}
}

// applyGroup judges the group of a batch whose mark is the payload, and takes its commands from rest.
// It reports whether the group has used its numbers now, and whether it was committed.
func (s *Sequencer) applyGroup(
	outcomes []Outcome, run *run, payload []byte, head, rest *codec.Reader,
) (_ []Outcome, used, won bool) {
	g, c := s.table.group, s.table.clients[run.origin.Client]
	wellFormed := g.read(payload, rest)
	if g.conditional() {
		g.readCondition(head)
	}
	if !wellFormed || len(g.commands) == 0 || head.Err() != nil {
		rest.Fail()
		return outcomes, false, false
	}
	var first Outcome
	s.table.judge(&first, c, &run.origin, g.Seq)
	// Old copies of the disks can also undo a finalize.
	judgeable := s.Format() >= stream.Format7 && (!g.conditional() || s.table.trails.has(g.anchor, s.last.Number))
	if first.fresh() && judgeable {
		why := s.table.recent.weigh(g)
		won = why == Rejection{}
		return s.settle(outcomes, c, run, won, why), true, won
	}
	for seq := g.Seq; seq-g.Seq < g.Count; seq++ {
		var o Outcome
		digest := s.table.judge(&o, c, &run.origin, seq)
		if o.fresh() || o.Verdict == Early {
			o.Verdict, o.Index, o.Holder, o.Call = Early, c.lastSeq+1, run.origin.From, run.origin.Call
			if g.Seq <= c.lastSeq {
				o.Verdict, o.Index = Overlapping, 0
			}
		}
		outcomes = appendOutcome(outcomes, &o, digest)
	}
	return outcomes, false, false
}

// installGroup takes the group of a block whose mark is the payload, and reports whether it was its client's next.
func (s *Sequencer) installGroup(outcomes []Outcome, run *run, payload []byte, rest *codec.Reader) ([]Outcome, bool) {
	g, c := s.table.group, s.table.clients[run.origin.Client]
	if !g.read(payload, rest) || c == nil || g.Seq != c.lastSeq+1 || s.Format() < stream.Format7 {
		return outcomes, false
	}
	return s.settle(outcomes, c, run, len(g.commands) > 0, Rejection{}), true
}

// settle uses the numbers of a group that is its client's next.
func (s *Sequencer) settle(outcomes []Outcome, c *client, run *run, won bool, why Rejection) []Outcome {
	g := s.table.group
	for i := range g.Count {
		var o Outcome
		s.table.judge(&o, c, &run.origin, g.Seq+i)
		if won {
			o.Index = s.commit(g.keys[i])
		} else {
			o.Verdict, o.Rejection, c.lastRejected = Rejected, why, o.Seq
		}
		digest := g.digest.part(i)
		s.use(c, cached{o.Index, digest}, g.commandDigest(i))
		outcomes = appendOutcome(outcomes, &o, digest)
	}
	c.adopt(run)
	return outcomes
}

// searchMarks corrects what a search has found in a block by the marks of the client's groups.
func searchMarks(block stream.Block, miss Outcome, found []cached) {
	var client stream.ClientID
	for r := codec.NewReader(block.Body); block.Format >= stream.Format7 && r.Len() > 0; {
		switch kind, bytes := stream.ReadKind(r); {
		case kind == stream.KindSender:
			client = readSender(bytes).origin.Client
		case kind == stream.KindGroup && client == miss.Client:
			payload := codec.NewReader(bytes)
			mark, digest := stream.ReadMark(payload), Digest(payload.Fixed())
			for i := range mark.Count {
				if at := mark.Seq + i - miss.Seq; at < miss.Count {
					found[at].digest = digest.part(i)
				}
			}
		}
	}
}
