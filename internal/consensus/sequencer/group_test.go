package sequencer_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/stream"
)

// cores are three that must agree. One applies all batches. One applies some of each block's, and then
// installs the block. One starts anew from a checkpoint after each block.
type cores struct {
	t                             testing.TB
	limits                        sequencer.Limits
	applier, installer, restarted *sequencer.Sequencer
	// behind says that the installer has missed a batch of the open block.
	behind bool
	blocks []stream.Block
}

// newCores returns ones in format 5, with sessions from id 1 on.
func newCores(t testing.TB, limits sequencer.Limits, sessions int) *cores {
	c := &cores{t: t, limits: limits}
	c.applier, c.installer, c.restarted = c.start(record.State{}), c.start(record.State{}), c.start(record.State{})
	for i := range sessions {
		c.apply(sequencer.Submitted{Opening: &sequencer.Opening{Name: fmt.Sprint(i + 1)}})
	}
	return c
}

func (c *cores) read(number uint64) (stream.Block, error) { return c.blocks[number-1], nil }

func (c *cores) start(state record.State) *sequencer.Sequencer {
	s, err := sequencer.Replay(c.limits, state, c.read)
	if err != nil {
		c.t.Fatal(err)
	}
	return s
}

// finalize puts format 7 in force, and makes its first block.
func (c *cores) finalize() *cores {
	c.applyBatch(finalizing(c.t, 1, stream.Format7))
	c.seal()
	c.seal()
	return c
}

func (c *cores) apply(entries ...sequencer.Submitted) []sequencer.Outcome {
	return c.applyBatch(batch(entries...))
}

func (c *cores) applyBatch(b record.Batch) []sequencer.Outcome {
	if !c.behind {
		c.installer.Apply(b, nil)
	}
	c.restarted.Apply(b, nil)
	return c.applier.Apply(b, nil)
}

func (c *cores) seal() stream.Block { return c.sealAfter(record.Value{}) }

// sealAfter ends a block with a slot that has the value.
func (c *cores) sealAfter(value record.Value) stream.Block {
	c.t.Helper()
	slot := uint64(len(c.blocks) + 1)
	value.Step.After = max(c.applier.LeaseClock().Trail, 1)
	c.applier.Advance(value)
	c.restarted.Advance(value)
	cut, _ := c.applier.Seal(slot)
	own, _ := c.restarted.Seal(slot)
	block, table := cut.Block(), c.applier.Table()
	if _, err := c.installer.Install(block, nil); err != nil {
		c.t.Fatal(err)
	}
	if own.Header != block.Header || !bytes.Equal(own.Block().Body, block.Body) || !block.WellFormed() ||
		!bytes.Equal(c.installer.Table(), table) || !bytes.Equal(c.restarted.Table(), table) {
		c.t.Fatalf("the cores differ after block %d", slot)
	}
	c.blocks, c.behind = append(c.blocks, block), false
	c.restarted = c.start(record.State{Checkpoint: block.Header, Table: table, Last: block.Header})
	return block
}

// since returns a condition that was checked after the last block.
func (c *cores) since(from uint64, check ...string) *sequencer.Condition {
	condition := &sequencer.Condition{From: from, Anchor: sequencer.AnchorOf(c.applier.Last())}
	for _, key := range check {
		condition.Check = append(condition.Check, []byte(key))
	}
	return condition
}

// group returns one of a session's first turn. Each command's data is its key.
func group(client stream.ClientID, seq uint64, condition *sequencer.Condition, keys ...string) sequencer.Submitted {
	g := &sequencer.Group{Condition: condition}
	for _, key := range keys {
		g.Commands = append(g.Commands, sequencer.Keyed{Key: []byte(key), Data: []byte(key)})
	}
	return sequencer.Submitted{Origin: &sequencer.Origin{Client: client, Turn: 1}, Seq: seq, Group: g}
}

// answer is the verdict on one number.
type answer struct {
	verdict sequencer.Verdict
	index   uint64
	digest  sequencer.Digest
}

// answers has one for each number of the outcomes. It searches the blocks for what is Uncached.
func (c *cores) answers(outcomes []sequencer.Outcome) (all []answer) {
	for _, o := range outcomes {
		if o.Verdict == sequencer.Uncached {
			all = append(all, c.answers(sequencer.Search(o, c.read))...)
			continue
		}
		for i := range o.Count {
			next := answer{verdict: o.Verdict, index: o.Index}
			if o.Verdict == sequencer.Committed {
				next.index += i
			}
			if o.Digests != nil {
				next.digest = o.Digests[i]
			}
			all = append(all, next)
		}
	}
	return all
}

func (c *cores) expect(what string, entry sequencer.Submitted, verdict sequencer.Verdict, reason sequencer.Reason) {
	c.t.Helper()
	got := c.apply(entry)
	if len(got) != 1 || got[0].Verdict != verdict || got[0].Reason != reason || got[0].Count != uint64(len(entry.Group.Commands)) {
		c.t.Errorf("%s: got %+v", what, got)
	}
}

func withKeys(window int) sequencer.Limits {
	limits := sequencer.DefaultLimits
	limits.Keys = window
	return limits
}

// model remembers everything.
type model struct {
	*cores
	random *rand.Rand
	keys   int
	// stream[i] has index i+1. The memory of keys begins at floor.
	stream []stream.Command
	floor  uint64
	// used has each client's answers from seq 1 on.
	used [4][]answer
	sums [4]sequencer.Sum
	sent []sequencer.Submitted
	seen map[string]int
}

func (m *model) drawKeys(count int) (keys []string) {
	for range count {
		keys = append(keys, strings.TrimSuffix(fmt.Sprint("k", m.random.IntN(m.keys)), "k0"))
	}
	return keys
}

// judge returns what is wrong with a condition, and the indexes that may be blamed.
func (m *model) judge(g *sequencer.Group) (reason sequencer.Reason, changed []uint64) {
	c, next := g.Condition, uint64(len(m.stream)+1)
	if c == nil {
		return 0, nil
	}
	if c.OtherHistory || c.From > next {
		return sequencer.OtherHistory, nil
	}
	keys, floor := slices.Clone(c.Check), max(m.floor, next-min(next, uint64(m.limits.Keys)))
	for _, command := range g.Commands {
		keys = append(keys, command.Key)
	}
	for index := max(c.From, floor); index < next; index++ {
		key := m.stream[index-1].Key
		if len(key) > 0 && slices.ContainsFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) }) {
			reason, changed = sequencer.Changed, append(changed, index)
		}
	}
	if reason == 0 && c.From < floor {
		reason = sequencer.TooOld
	}
	return reason, changed
}

func (m *model) submit(conditional bool, keys []string) {
	client, next := stream.ClientID(1+m.random.IntN(3)), uint64(len(m.stream)+1)
	entry := group(client, uint64(len(m.used[client])+1), nil, keys...)
	if conditional {
		back := []int{0, 1, 3, m.limits.Keys, m.limits.Keys + 1, m.limits.Keys + 2, m.random.IntN(m.limits.Keys + 4)}[m.random.IntN(7)]
		entry.Group.Condition = m.since(next+1-min(uint64(back), next), m.drawKeys(m.random.IntN(3))...)
		entry.Group.Condition.OtherHistory = m.random.IntN(30) == 0
	}
	reason, changed := m.judge(entry.Group)
	for i, digest := range entry.Group.Digests() {
		command, want := entry.Group.Commands[i], answer{sequencer.Rejected, 0, digest}
		if reason == 0 {
			want.verdict, want.index = sequencer.Committed, next+uint64(i)
			committed := stream.Command{Client: client, Seq: entry.Seq + uint64(i), Key: command.Key, Data: command.Data}
			if len(keys) > 1 {
				committed.GroupEnd = next + uint64(len(keys)) - 1
			}
			m.stream = append(m.stream, committed)
		}
		m.used[client] = append(m.used[client], want)
		m.sums[client] = cmp.Or(m.sums[client], sequencer.EmptySum).With(sequencer.DigestOf(command.Key, command.Data))
	}
	got, want := m.apply(entry), m.used[client][entry.Seq-1:]
	if !slices.Equal(m.answers(got), want) || got[0].Reason != reason || (changed != nil && !slices.Contains(changed, got[0].ChangedIndex)) {
		m.t.Fatalf("%+v at %d got %+v, and not %+v for the reason %d", entry.Group.Condition, next, got, want, reason)
	}
	m.sent = append(m.sent, entry)
	m.seen[fmt.Sprint("conditional ", conditional, ", reason ", reason)]++
}

// repeat sends used numbers again, as they were or in another group, which may go on beyond them.
func (m *model) repeat() {
	first := m.sent[m.random.IntN(len(m.sent))]
	used, again := m.used[first.Origin.Client], first
	if m.random.IntN(2) == 0 {
		seq := max(first.Seq, uint64(len(used)-m.random.IntN(min(3, len(used)))))
		again = group(first.Origin.Client, seq, m.since(uint64(len(m.stream)+1), "other"), m.drawKeys(1+m.random.IntN(4))...)
	}
	got := m.answers(m.apply(again))
	for i, digest := range again.Group.Digests() {
		want := answer{verdict: sequencer.Overlapping}
		if at := int(again.Seq) + i - 1; at < len(used) {
			want = used[at]
		}
		if len(got) != len(again.Group.Commands) || got[i] != want || (digest == want.digest) != (again.Group == first.Group) {
			m.t.Fatalf("a repeat of seq %d got %+v, and its command %d should get %+v", again.Seq, got, i, want)
		}
		m.seen[fmt.Sprint("repeat, verdict ", want.verdict)]++
	}
}

func (m *model) endBlock() {
	for index, got := range m.seal().Commands {
		want := m.stream[index-1]
		if got.Client != want.Client || got.Seq != want.Seq || got.GroupEnd != want.GroupEnd || !bytes.Equal(got.Key, want.Key) {
			m.t.Fatalf("a reader gets %+v at index %d, and not %+v", got, index, want)
		}
	}
	if m.applier.LastIndex() != uint64(len(m.stream)) {
		m.t.Fatalf("the stream ends at %d, and not at %d", m.applier.LastIndex(), len(m.stream))
	}
	if len(m.sent) == 0 {
		return
	}
	entry := m.sent[m.random.IntN(len(m.sent))]
	want := m.used[entry.Origin.Client][entry.Seq-1:][:len(entry.Group.Commands)]
	for _, s := range []*sequencer.Sequencer{m.installer, m.restarted} {
		if got := m.answers(s.Recall(*entry.Origin, entry.Seq, len(want))); !slices.Equal(got, want) {
			m.t.Fatalf("seq %d is recalled as %+v, and not as %+v", entry.Seq, got, want)
		}
	}
}

func (m *model) checkSessions() {
	for client := 1; client < len(m.used); client++ {
		lastRejected := 0
		for i, a := range m.used[client] {
			if a.verdict == sequencer.Rejected {
				lastRejected = i + 1
			}
		}
		opening := &sequencer.Opening{Name: fmt.Sprint(client), Replaces: 1}
		o := m.restarted.Apply(batch(sequencer.Submitted{Opening: opening}), nil)[0]
		if o.Index != uint64(len(m.used[client])) || o.Sum != cmp.Or(m.sums[client], sequencer.EmptySum) || o.LastRejected != uint64(lastRejected) {
			m.t.Fatalf("session %d is opened with %+v", client, o)
		}
	}
}

func TestGroupsAgainstAModel(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		limits, largest := withKeys(1+random.IntN(24)), 3
		if limits.Indexes = 40 << random.IntN(8); seed%10 == 0 { // The window spans pages of the memory.
			limits.Keys, limits.Indexes, largest = 1500, 1<<13, stream.MaxGroupCommands
		}
		m := &model{cores: newCores(t, limits, 3), random: random, keys: 2 + random.IntN(20*limits.Keys), seen: seen}
		for range random.IntN(5) {
			m.submit(false, m.drawKeys(1))
		}
		m.finalize()
		m.floor = uint64(len(m.stream) + 1)
		for range 60 {
			for range random.IntN(5) {
				m.behind = m.behind || random.IntN(3) == 0
				m.submit(random.IntN(3) > 0, m.drawKeys(1+random.IntN(largest)))
				if random.IntN(2) == 0 {
					m.repeat()
				}
			}
			m.endBlock()
		}
		m.checkSessions()
	}
	if t.Log(seen); len(seen) != 8 {
		t.Errorf("only these cases came up: %v", seen)
	}
}

func TestOnlyTheSameGroupHasTheSameDigests(t *testing.T) {
	since := func(from uint64, check ...string) *sequencer.Condition {
		return newCores(t, tiny, 0).since(from, check...)
	}
	owners := map[sequencer.Digest]int{}
	for i, entry := range []sequencer.Submitted{
		group(1, 1, nil, "a"), group(1, 1, nil, "a", "a"), group(1, 1, nil, "a", "b"), group(1, 1, nil, "b", "a"),
		group(1, 1, nil, "a", "b", ""), group(1, 1, since(1), "a"), group(1, 1, since(2), "a"), group(1, 1, since(3), "a"),
		group(1, 1, since(1, "b"), "a"), group(1, 1, since(1, "c"), "a"), group(1, 1, since(1), "a", "b"),
	} {
		for _, digest := range entry.Group.Digests() {
			if other, taken := owners[digest]; taken {
				t.Errorf("groups %d and %d share a digest", other, i)
			}
			owners[digest] = i
		}
	}
	elsewhere := &sequencer.Condition{From: 1, OtherHistory: true, Anchor: sequencer.AnchorOf(stream.Header{Number: 9})}
	if !slices.Equal(group(1, 1, elsewhere, "a").Group.Digests(), group(1, 1, since(1), "a").Group.Digests()) {
		t.Error("a repeat at another core has other digests")
	}
}

func TestNothingChangesBeforeFinalize(t *testing.T) {
	c := newCores(t, sequencer.DefaultLimits, 1)
	c.expect("a plain command", group(1, 1, nil, "a"), sequencer.Committed, 0)
	c.seal()
	c.applyBatch(finalizing(t, 1, stream.Format7))
	c.expect("a group", group(1, 2, nil, "a", "b"), sequencer.Early, 0)
	c.expect("a condition", group(1, 2, c.since(2), "a"), sequencer.Early, 0)
	c.expect("a plain command", group(1, 2, nil, "b"), sequencer.Committed, 0)
	if c.seal(); c.applier.Table()[1] != 5 {
		t.Error("the table at the end of a block of format 5 has another version")
	}
	c.seal()
	c.expect("a position from before", group(1, 3, c.since(2), "c"), sequencer.Rejected, sequencer.TooOld)
	c.expect("a position at the change", group(1, 4, c.since(3), "a", "b"), sequencer.Committed, 0)
	c.seal()
}

// Old copies of the disks have undone a block, and a batch that was made after it is ordered all the same.
func TestAConditionIsJudgedOnlyInTheHistoryThatItWasCheckedIn(t *testing.T) {
	history := func(key string, value record.Value) *cores {
		limits := sequencer.DefaultLimits
		limits.Anchors = 3
		c := newCores(t, limits, 2).finalize()
		c.apply(group(2, 1, nil, key))
		c.sealAfter(value)
		return c
	}
	first := record.Value{Batches: []record.BatchID{{Run: 1, Seq: 1}}}
	inFlight := group(1, 1, history("route", first).since(2), "route")

	undone := history("other", record.Value{Batches: []record.BatchID{{Run: 2, Seq: 1}}})
	undone.expect("in another history", inFlight, sequencer.Early, 0)
	newCores(t, sequencer.DefaultLimits, 2).finalize().expect("in a shorter history", inFlight, sequencer.Early, 0)
	undone.expect("under the same number, checked anew", group(1, 1, undone.since(2), "route"), sequencer.Committed, 0)

	first.Branch = 7
	for blocks, want := range []sequencer.Verdict{sequencer.Committed, sequencer.Committed, sequencer.Committed, sequencer.Early} {
		renamed := history("route", first)
		for range blocks {
			renamed.seal()
		}
		renamed.expect(fmt.Sprint("after a blackout and ", blocks, " blocks"), inFlight, want, 0)
		renamed.seal()
	}
}

func TestARestoreKeepsTheMemoryOfKeysAndEndsWithinNoGroup(t *testing.T) {
	c := newCores(t, sequencer.DefaultLimits, 1).finalize()
	c.apply(group(1, 1, nil, "a"), group(1, 2, c.since(1), "a"), group(1, 3, nil, "b", "c", "d"), group(1, 6, nil, "e", "f"))
	before, block := record.State{Last: c.applier.Last()}, c.seal()
	for index, want := range map[uint64]string{
		2: "index 1, before the group, or at 4,", 3: "index 1, before the group, or at 4,", 5: "index 4, before the group, or at 6,",
	} {
		if _, err := c.start(before).Shorten(block, index); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("until index %d: %v", index, err)
		}
	}
	short, err := c.start(before).Shorten(block, 4)
	if err != nil {
		t.Fatal(err)
	}
	opener := short.Header
	opener.Number, opener.FirstIndex, opener.Count, opener.LastClient, opener.Restores = short.Number+1, 5, 0, 100, 1
	c.blocks = append(c.blocks[:short.Number-1], short, stream.Block{Header: opener})
	restored := record.State{Last: opener}
	c.applier, c.installer, c.restarted = c.start(restored), c.start(restored), c.start(restored)

	c.expect("a batch from before", group(1, 6, c.since(5), "e"), sequencer.Forgotten, 0)
	if o := c.apply(sequencer.Submitted{Opening: &sequencer.Opening{Name: "1", Client: 100}})[0]; o.Index != 5 || o.LastRejected != 2 {
		t.Fatalf("the session is opened with %+v", o)
	}
	c.expect("a key that is kept", group(100, 6, c.since(4), "d"), sequencer.Rejected, sequencer.Changed)
	c.expect("a key that is undone", group(100, 7, c.since(1), "e"), sequencer.Committed, 0)
	c.seal()
}

func TestOneOfManyRacersWinsAndTheOthersLeaveLittle(t *testing.T) {
	const racers = 1000
	c := newCores(t, sequencer.DefaultLimits, racers).finalize()
	var entries []sequencer.Submitted
	for client := range stream.ClientID(racers) {
		entries = append(entries, group(client+1, 1, c.since(1), "route"))
		entries[client].Group.Commands[0].Data = make([]byte, 1000)
	}
	c.apply(entries...)
	if block := c.seal(); block.Count != 1 || len(block.Body) > 1000+30*racers {
		t.Errorf("%d have won, and the block has %d bytes", block.Count, len(block.Body))
	}
}

func TestTheLargestGroupFitsItsEstimateAndABlock(t *testing.T) {
	c := newCores(t, sequencer.DefaultLimits, 1).finalize()
	keys := slices.Repeat([]string{strings.Repeat("k", stream.MaxKeyBytes)}, stream.MaxGroupCommands)
	entry := group(1, 1<<63, c.since(1<<63, keys...), keys...)
	for i := range entry.Group.Commands {
		entry.Group.Commands[i].Data = make([]byte, stream.MaxGroupBytes/stream.MaxGroupCommands)
	}
	const openBlockBytes = 512<<10 + sequencer.MaxSlotBytes
	size, estimate := len(batch(entry).Entries), sequencer.EntryOverhead+entry.Origin.Bytes()+entry.Bytes()
	if size > estimate || openBlockBytes+estimate > stream.MaxBodyBytes {
		t.Errorf("it has %d bytes, of %d", size, estimate)
	}
}

// Losers take no index, and must not fill the caches for that.
func TestRejectionsAreSweptFromTheCaches(t *testing.T) {
	limits := sequencer.DefaultLimits
	limits.Indexes = 8
	c := newCores(t, limits, 1).finalize()
	for seq := range uint64(12) {
		c.expect("a loser", group(1, seq+1, c.since(9), "a"), sequencer.Rejected, sequencer.OtherHistory)
		c.seal()
	}
	if o := c.applier.Recall(sequencer.Origin{Client: 1}, 1, 1); o[0].Verdict != sequencer.Uncached || c.answers(o)[0].verdict != sequencer.Rejected {
		t.Errorf("the first is recalled as %+v", o)
	}
}

func TestCheckpointsAreSpacedByTheKeysAndEncodedLater(t *testing.T) {
	limits := withKeys(4096)
	limits.CheckpointBytes = 64 << 10
	for keys, want := range map[int]int{10: 64 << 10, 1 << 30: 256 * 4096} {
		s := newCores(t, limits, 1).finalize().applier
		s.Checkpoint() // that of the new format
		var gaps []int
		var held record.Checkpoint
		var table []byte
		for seq, since := uint64(1), 0; len(gaps) < 6; seq += 64 {
			entry := group(1, seq, nil)
			for i := range 64 {
				entry.Group.Commands = append(entry.Group.Commands, sequencer.Keyed{Key: fmt.Append(nil, (int(seq)+i)%keys)})
			}
			s.Apply(batch(entry), nil)
			cut, _ := s.Seal(s.Last().LastSlot + 1)
			since += len(cut.Block().Body) + 4<<10
			if next, due := s.Checkpoint(); due {
				if table != nil && !bytes.Equal(held.Table(), table) {
					t.Fatal("a checkpoint has changed while it waited")
				}
				gaps, since, held, table = append(gaps, since), 0, next, s.Table()
			}
		}
		if last := gaps[len(gaps)-1]; last < want || last > want+8<<10 {
			t.Errorf("with %d keys, checkpoints come after %v bytes", keys, gaps)
		}
	}
}
