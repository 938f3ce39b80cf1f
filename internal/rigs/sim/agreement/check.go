package agreement

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/consensus/sequencer"
	"tidewater.example/tidewater/internal/storage/store"
	"tidewater.example/tidewater/internal/stream"
)

// checker sees all that leaves any core, and all that reaches any disk. It
// knows nothing of votes or quorums.
type checker struct {
	w        *world
	commands map[commandName]*command
	// committed[i] has index i+1, and blocks[i] number i+1.
	committed []*command
	blocks    []stream.Block
	// highestIndex is the highest that any core has handed out, and highestAcked
	// the highest that any client was told.
	highestIndex, highestAcked uint64

	// memoryBegins is the first index of format 7.
	memoryBegins uint64

	// spoiled has the blocks that have been in a hole of a disk which a fault had damaged.
	spoiled record.Holes
	// deletedBefore is the furthest trim that was decided.
	deletedBefore uint64
	// beforeChange is the last index of the last block that may have changed the cores.
	beforeChange uint64

	// decidedAt has each time at which a core told of decisions.
	decidedAt []time.Duration
	leases    leaseClock

	nonces    map[turnName]uint64
	proposals map[proposalName]record.Value

	// promises has the highest ballot that was stored along with each number of a branch.
	promises map[uint64]record.Ballot
	// rolledBack says that the cores began from copies. Only their blocks are checked then.
	rolledBack bool
	// ofFormers are the blocks that former machines have cut then.
	ofFormers []stream.Block
}

type turnName struct {
	client stream.ClientID
	turn   uint64
}

type proposalName struct {
	slot   uint64
	ballot record.Ballot
}

// contents is what a disk holds: the stream below an index, and some batches.
type contents struct {
	below   uint64
	batched map[content]bool
}

func (c contents) has(cmd *command) bool { return cmd.index < c.below || c.batched[cmd.content] }

func newChecker(w *world) checker {
	return checker{
		w: w, commands: map[commandName]*command{},
		nonces: map[turnName]uint64{}, proposals: map[proposalName]record.Value{},
		promises: map[uint64]record.Ballot{},
	}
}

func (d *disk) opened(log *store.Log, state record.State) {
	d.contents = contents{below: state.Last.NextIndex(), batched: map[content]bool{}}
	for _, b := range state.Batches {
		d.synced([]record.Record{b})
	}
	d.noteParked(log, state.Gap)
	if state.Recovered {
		d.trusted()
	}
	d.core.w.check.allDurable()
}

func (d *disk) synced(records []record.Record) {
	for _, r := range records {
		d.noteGap(r)
		switch r := r.(type) {
		case record.Batch:
			eachCommandIn(r.Entries, func(c content) { d.batched[c] = true })
		case record.Accept:
			d.noteVote(r)
		case record.Block:
			d.below = r.Header.NextIndex()
		case record.Rebase:
			d.below = r.Header.NextIndex()
			d.core.w.result.Rebases++
		}
	}
}

// durable requires that no majority of good disks lacks the command. A bad disk
// counts for nothing until its core has recovered, and must have it by then.
func (k *checker) durable(cmd *command) {
	var lacking []record.Core
	for _, c := range k.w.cores {
		if d := c.disk; c.memberOf(k.w.list()) && !d.bad && !d.has(cmd) {
			lacking = append(lacking, c.id)
		}
	}
	if len(lacking) > 0 && len(lacking) >= k.w.majority() {
		k.w.fail(Durable, "index %d is committed, and the good disks of cores %v lack it\n%s", cmd.index, lacking, k.w.describe())
	}
}

func (k *checker) allDurable() {
	for _, cmd := range k.committed {
		k.durable(cmd)
	}
}

func (k *checker) effects(c record.Core, e paxos.Effects) {
	if k.rolledBack {
		for _, cut := range e.Blocks {
			k.copiedBlock(c, cut.Block())
		}
		return
	}
	for _, r := range e.Records {
		k.notePromise(r)
		if a, ok := r.(record.Accept); ok {
			k.accept(c, a)
		}
	}
	if len(e.Outcomes) > 0 {
		k.decidedAt = append(k.decidedAt, k.w.Now())
	}
	for _, o := range e.Outcomes {
		k.outcome(c, o)
	}
	for _, cut := range e.Blocks {
		k.block(c, cut.Block())
	}
}

func (k *checker) accept(c record.Core, a record.Accept) {
	name := proposalName{a.Slot, a.Ballot}
	first, seen := k.proposals[name]
	if seen && a.Ballot.Round == math.MaxUint64 { // known to be decided; allowRenaming judges a later branch
		first.Branch = max(first.Branch, a.Value.Branch)
		k.proposals[name] = first
		if first.Branch <= k.branchBefore(a.Slot) { // It opens no branch, so a lower number means the same.
			a.Value.Branch = first.Branch
		}
	}
	if !seen {
		k.proposals[name] = a.Value
	} else if !first.Equal(a.Value) {
		k.w.fail(OneOrder, "core %d accepts %+v, and another accepted %+v there", c, a, first)
	}
}

// branchBefore returns the branch of the last block that ends before a slot.
func (k *checker) branchBefore(slot uint64) uint64 {
	for _, b := range slices.Backward(k.blocks) {
		if b.LastSlot < slot {
			return b.Branch.Number
		}
	}
	return 0
}

func (k *checker) outcome(c record.Core, o sequencer.Outcome) {
	switch o.Verdict {
	case sequencer.Registered:
		if nonce, taken := k.nonces[turnName{o.Client, o.Turn}]; taken && nonce != o.Seq {
			k.w.fail(OneOrder, "core %d gives id %d and turn %d to a second client", c, o.Client, o.Turn)
		}
		k.nonces[turnName{o.Client, o.Turn}] = o.Seq
	case sequencer.Committed:
		for i := range o.Count {
			if k.place(c, commandName{o.Client, o.Seq + i}, o.Index+i).outcomeDigest() != o.Digests[i] {
				k.w.fail(ExactlyOnce, "core %d acknowledges other bytes at index %d than were sent", c, o.Index+i)
			}
		}
	case sequencer.Rejected:
		for i := range o.Count {
			if k.reject(commandName{o.Client, o.Seq + i}, o.Rejection).outcomeDigest() != o.Digests[i] {
				k.w.fail(OneVerdict, "core %d rejects another group than was sent: %+v", c, o)
			}
		}
	case sequencer.Uncached: // A client takes this for a verdict.
		last := commandName{o.Client, o.Seq + o.Count - 1}
		if cmd := k.commands[last]; cmd == nil || !cmd.used() {
			k.w.fail(ExactlyOnce, "core %d takes %+v for a repeat, and it has had no verdict", c, last)
		}
	case sequencer.Forgotten:
		if k.w.shape.limits.Clients == sequencer.DefaultLimits.Clients {
			k.w.fail(OneOrder, "core %d has forgotten client %d, with room in the table", c, o.Client)
		}
	default: // the clients judge these
	}
}

// place takes a core's word that a command stands at an index.
func (k *checker) place(c record.Core, name commandName, index uint64) *command {
	w, cmd := k.w, k.commands[name]
	switch before := k.commands[commandName{name.client, name.seq - 1}]; {
	case cmd == nil:
		w.fail(ExactlyOnce, "core %d has %+v at index %d, which nobody sent", c, name, index)
	case cmd.rejected:
		w.fail(OneVerdict, "core %d has %+v at index %d, and it was rejected", c, name, index)
	case cmd.index == index:
		return cmd
	case index != k.highestIndex+1:
		w.fail(OneOrder, "core %d has %+v at index %d; it was at %d, and the stream ends at %d", c, name, index, cmd.index, k.highestIndex)
	case cmd.index != 0:
		w.fail(ExactlyOnce, "core %d has %+v at index %d, and it is at %d too", c, name, index, cmd.index)
	case before != nil && !before.used():
		w.fail(ExactlyOnce, "core %d has %+v at index %d, ahead of its turn", c, name, index)
	case index <= cmd.after:
		w.fail(RealTime, "%+v is at index %d, and was sent after %d was acknowledged", name, index, cmd.after)
	}
	cmd.index, k.highestIndex, k.committed = index, index, append(k.committed, cmd)
	cmd.committedAt = w.Now()
	w.result.Commits++
	k.durable(cmd)
	k.onMajority(cmd)
	return cmd
}

func (k *checker) block(c record.Core, b stream.Block) {
	w, known := k.w, uint64(len(k.blocks))
	if b.Number <= known {
		k.allowRenaming(b)
		if first := k.blocks[b.Number-1]; first.Header != b.Header || !bytes.Equal(first.Body, b.Body) {
			w.fail(OneOrder, "core %d has block %+v, which differs from another's %+v", c, b.Header, first.Header)
		}
		return
	}
	var previous stream.Header
	if known > 0 {
		previous = k.blocks[known-1].Header
	}
	index := b.FirstIndex
	for _, command := range b.Commands {
		cmd := k.place(c, commandName{command.Client, command.Seq}, index)
		if !bytes.Equal(cmd.key, command.Key) || !bytes.Equal(cmd.data, command.Data) {
			w.fail(ExactlyOnce, "core %d has other bytes at index %d than were sent", c, index)
		}
		cmd.sealedAt = w.Now()
		index++
	}
	if b.Number != known+1 || b.FirstIndex != previous.NextIndex() || index != b.NextIndex() {
		w.fail(OneOrder, "core %d has block %+v, with entries up to %d, after %+v", c, b.Header, index, previous)
	}
	k.verdicts(previous, b)
	k.blockTime(previous, b)
	k.leaseTime(previous, b)
	k.blocks = append(k.blocks, b)
	for metaChange := range metadata.Changes(b.Format, b.Body) {
		if metadata.Reseats(stream.AppendEntry(nil, metaChange)) {
			k.beforeChange, w.metaChanges = b.NextIndex()-1, append(w.metaChanges, metaChange.Data)
		}
	}
}

// logs reads back what the running cores have stored.
func (k *checker) logs() {
	for _, c := range k.w.cores {
		if c.process == nil {
			continue
		}
		log := c.process.log
		for n := log.First().Number; n <= log.Last().Number; n++ {
			switch b, err := log.ReadBlock(n); {
			case err == nil:
				k.block(c.id, b)
			case !errors.Is(err, store.ErrDamaged) || !c.process.mayLack(n):
				k.w.fail(Durable, "core %d: %v", c.id, err)
			}
		}
	}
}
