package agreement

// With Options.Groups, clients race for a few keys with groups and conditions. Each verdict is
// checked against the whole stream, which no core has at hand.

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// racing is nil in a run without groups.
type racing struct {
	// rng is apart from the one that draws the faults.
	rng  *rand.Rand
	keys int
	// taken has the latest attempt that any core took under each number, and places their order.
	taken  []sequencer.Submitted
	places map[commandName]int
	// conditions has that of each group's first command.
	conditions map[content]*sequencer.Condition
}

// group is all that is known of one.
type group struct {
	sequencer.Group
	members []*command
	// hints are those that cores gave with a rejection before it was in a block.
	hints []sequencer.Rejection
}

func newRacing(rng *rand.Rand) *racing {
	return &racing{
		rng: rng, keys: pick(rng, 2, 8, 40), places: map[commandName]int{}, conditions: map[content]*sequencer.Condition{},
	}
}

func (w *world) drawRacing() {
	if !w.options.Groups {
		return
	}
	rng, limits := rand.New(rand.NewPCG(w.options.Seed, 7)), &w.shape.limits
	w.racing, limits.Keys, limits.Anchors = newRacing(rng), pick(rng, 4, 16, 2000), pick(rng, 24, limits.Anchors)
}

func (r *racing) drawKey() []byte {
	if r.rng.IntN(8) == 0 {
		return nil
	}
	return binary.AppendUvarint(nil, r.rng.Uint64N(uint64(r.keys)))
}

// join may make one group of a client's new commands.
func (w *world) join(members []*command) {
	r := w.racing
	if r == nil || len(members) == 0 || r.rng.IntN(3) == 0 {
		return
	}
	g := &group{members: slices.Clone(members)}
	for _, cmd := range members {
		g.Commands, cmd.group = append(g.Commands, sequencer.Keyed{Key: cmd.key, Data: cmd.data}), g
	}
	if r.rng.IntN(4) == 0 {
		return
	}
	next := uint64(1)
	if blocks := w.check.blocks; len(blocks) > 0 {
		next = blocks[len(blocks)-1].NextIndex()
	}
	back := pick[uint64](r.rng, 0, 0, r.rng.Uint64N(4), r.rng.Uint64N(24))
	g.Condition = &sequencer.Condition{From: next - min(back, next-1), OtherHistory: r.rng.IntN(20) == 0}
	for range r.rng.IntN(3) {
		g.Condition.Check = append(g.Condition.Check, r.drawKey())
	}
	r.conditions[members[0].content] = g.Condition
}

// admit does what intake does for a group, but drops one for which that would wait.
func (p *process) admit(e sequencer.Submitted) (_ sequencer.Submitted, ok bool) {
	r, last := p.w.racing, p.seq.Last()
	if r == nil || e.Opening != nil {
		return e, true
	}
	if e.Group != nil && last.Format < stream.Format7 {
		return e, false
	}
	if e.Group != nil && e.Group.Condition != nil {
		checked := *e.Group.Condition
		if checked.From > last.NextIndex() {
			return e, false
		}
		checked.Anchor = sequencer.AnchorOf(last)
		e.Group = &sequencer.Group{Commands: e.Group.Commands, Condition: &checked}
	}
	name := commandName{e.Origin.Client, e.Seq}
	if place, again := r.places[name]; again {
		r.taken[place] = e
	} else {
		r.places[name], r.taken = len(r.taken), append(r.taken, e)
	}
	return e, true
}

// used reports whether the command has had its verdict.
func (c *command) used() bool { return c.index != 0 || c.rejected }

// first and last return the ends of the command's group, or else the command.
func (c *command) first() *command {
	if c.group == nil {
		return c
	}
	return c.group.members[0]
}

func (c *command) last() *command {
	if c.group == nil {
		return c
	}
	return c.group.members[len(c.group.members)-1]
}

// outcomeDigest returns what a verdict on the command's number must have.
func (c *command) outcomeDigest() sequencer.Digest {
	if c.group == nil {
		return c.digest
	}
	return c.group.Digests()[c.name.seq-c.first().name.seq]
}

// reject takes a core's word that a command's group has lost.
func (k *checker) reject(name commandName, hint sequencer.Rejection) *command {
	cmd, before := k.commands[name], k.commands[commandName{name.client, name.seq - 1}]
	switch {
	case cmd == nil || cmd.group == nil || cmd.index != 0:
		k.w.fail(OneVerdict, "%+v is rejected, and was committed or in no group: %+v", name, cmd)
	case before != nil && !before.used():
		k.w.fail(ExactlyOnce, "%+v is rejected ahead of its turn", name)
	}
	if cmd.rejected = true; hint != (sequencer.Rejection{}) {
		cmd.group.hints = append(cmd.group.hints, hint)
	}
	return cmd
}

// verdicts checks those in a new block, whose commands have been placed.
func (k *checker) verdicts(previous stream.Header, b stream.Block) {
	if k.w.racing == nil {
		return
	}
	if previous.Format < stream.Format7 {
		k.memoryBegins = b.FirstIndex
	}
	for index, command := range b.Commands {
		cmd := k.committed[index-1]
		if first, last := cmd.first(), cmd.last(); last.index-first.index != last.name.seq-first.name.seq ||
			first.index < b.FirstIndex || last.index >= b.NextIndex() ||
			cmp.Or(command.GroupEnd, index) != last.index || (first == last && command.GroupEnd != 0) {
			k.w.fail(OneVerdict, "index %d has the group's end %d in %+v, and its group is at %d to %d", index, command.GroupEnd, b.Header, first.index, last.index)
		}
		if cmd.group != nil && cmd == cmd.first() {
			k.weigh(cmd.group, index)
		}
	}
	var client stream.ClientID
	for r, next := codec.NewReader(b.Body), b.FirstIndex; r.Len() > 0; {
		switch kind, payload := stream.ReadKind(r); kind {
		case stream.KindSender:
			client, _ = stream.ReadSender(codec.NewReader(payload))
		case stream.KindCommand:
			next++
		case stream.KindGroup:
			if mark := stream.ReadMark(codec.NewReader(payload)); !mark.Committed(*r) {
				for i := range mark.Count {
					k.reject(commandName{client, mark.Seq + i}, sequencer.Rejection{})
				}
				k.weigh(k.commands[commandName{client, mark.Seq}].group, next)
			}
		default:
		}
	}
}

// weigh requires the right verdict, and true hints, for a group that was ordered before the index next.
func (k *checker) weigh(g *group, next uint64) {
	w, c, lost := k.w, g.Condition, g.members[0].rejected
	holds := map[sequencer.Rejection]bool{}
	if c != nil {
		holds[sequencer.Rejection{Reason: sequencer.OtherHistory}] = c.OtherHistory
		holds[sequencer.Rejection{Reason: sequencer.TooOld}] = c.From < k.memoryBegins || next-c.From > uint64(w.shape.limits.Keys)
		covered := map[string]bool{}
		for _, key := range c.Check {
			covered[string(key)] = true
		}
		for _, cmd := range g.members {
			covered[string(cmd.key)] = true
		}
		for _, cmd := range k.committed[c.From-1 : next-1] {
			holds[sequencer.Rejection{Reason: sequencer.Changed, ChangedIndex: cmd.index}] = len(cmd.key) > 0 && covered[string(cmd.key)]
		}
	}
	fails := false
	for _, reason := range holds {
		fails = fails || reason
	}
	if fails != lost || !all(g.hints, func(hint sequencer.Rejection) bool { return holds[hint] }) {
		w.fail(OneVerdict, "before index %d, the group of %+v with %+v is rejected: %v, for %+v", next, g.members[0].name, c, lost, g.hints)
	}
	if lost {
		w.result.Rejections++
	} else if c != nil {
		w.result.Wins++
	}
}

// outliveRollback has the second history order what cores had taken in the first, as when batches survive at a core that was behind.
func (w *world) outliveRollback(next *world) {
	running := slices.IndexFunc(next.cores, func(c *core) bool { return c.process != nil })
	if w.racing == nil || running < 0 {
		return
	}
	p := next.cores[running].process
	for _, e := range w.racing.taken {
		if !next.hasClient(e.Origin.Client) {
			p.do(func() { p.waiting, p.waitingBytes = append(p.waiting, e), p.waitingBytes+e.Bytes() })
		}
	}
	next.RunUntil(next.Now() + time.Second + 10*w.shape.beat)
}

func (w *world) hasClient(id stream.ClientID) bool {
	return slices.ContainsFunc(w.clients, func(c *client) bool { return c.id == id })
}

// checkUndoneConditions requires that no condition of the first history wins in the second, if they differ before its position.
func (w *world) checkUndoneConditions(next *world) {
	if w.racing == nil {
		return
	}
	was, is := commandsOf(w.check.blocks), commandsOf(next.check.blocks)
	differs := uint64(0)
	for index := uint64(1); index < next.check.blocks[len(next.check.blocks)-1].NextIndex(); index++ {
		now, held := is[index]
		c := w.racing.conditions[now.content]
		if c != nil && differs != 0 && differs < c.From && !next.hasClient(now.content.name.client) {
			w.fail(OneVerdict, "the histories differ from index %d, and %+v of the first wins at %d in the second", differs, c, index)
		}
		if held && differs == 0 && now.content != was[index].content {
			differs = index
		}
	}
}
