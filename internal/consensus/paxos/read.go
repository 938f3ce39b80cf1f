package paxos

// A read index is at least the index of every command that any core had applied when the read began. Any core
// acknowledges, so the leader's word would not do. A core asks all others for the highest slot that they have
// accepted, and waits until it has applied what a quorum has answered. Nothing is stored, and time only paces the asking.
//
// It also waits until those commands are in a block, and names none of the open one. A command has no epoch before that,
// since a blackout gives the whole open block to a new branch.
//
// # Why it is safe
//
// Say that a later slot than the reader has applied was decided before the read began. Then so was the very next
// one, s, by a quorum of the generation that the reader has applied, and the reader counts answers by that generation.
// So some core x has both voted for s and answered. An answer names the reader's run and round, so x answered after
// its vote. Its answer is then at least s, which the reader has not applied, unless one of these holds.
//
// x has lost its disk since. Only a sure core answers, and by doc.go it has learned back every decision that it voted for.
//
// The vote was a spare's, and the answer that of its former machine. Of those spares, take the first that was sure. It
// had recovered from a member of the reader's quorum, whose answer tells of the spare. So the reader drops x's.
//
// x has left the slot out, as beyond all that the leader of a higher ballot has proposed. That leader had learned of
// every slot that a lower ballot can decide. Without this rule, a deposed leader's last proposals would hold up reads.
//
// The same holds with the last slot of the reader's last block in place of what it has applied, since a change of the cores ends its block.
//
// A restore or copies of all disks do lose commands. The index is then one of the new history, and comes with its
// epoch, so that a state from the old one does not pass for current. After a blackout that is known once the branch begins.

import (
	"slices"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

const (
	// While a round is open, the next begins no sooner than this after it. Callers in between share it.
	readRoundEvery = stream.DeliveryDeadline / 400
	maxReadRounds  = 64
)

// AskAccepted asks for an Accepted.
type AskAccepted struct {
	// Round numbers the rounds of the sender's Run.
	Run   record.Run
	Round uint64
}

// Accepted is a sure core's answer.
type Accepted struct {
	To AskAccepted
	// Run and Spares are as in the sender's Status.
	Run    record.Run
	Spares record.Spares
	// Slot is at least every slot that the sender's vote may have decided.
	Slot uint64
}

// ReadIndex ends the reads of all rounds up to one.
type ReadIndex struct {
	Round uint64
	// Index is that of the last command of a block, or 0.
	Index uint64
}

// reads is the state of a core's own.
type reads struct {
	// begun is the last round that has, and wanted the last that a caller waits for.
	begun, wanted uint64
	askedAt       time.Duration
	open          []readRound // the oldest first
}

type readRound struct {
	number uint64
	// answers has each core's lowest. One without a run is none.
	answers [record.MaxCores]readAnswer
}

type readAnswer struct {
	run  record.Run
	slot uint64
}

// Read returns a round that begins after this call. Effects.Read ends it, once a quorum has answered.
func (n *Node) Read() (round uint64) {
	n.reads.wanted = n.reads.begun + 1
	return n.reads.wanted
}

// read ends the rounds that it can, and asks for the others.
func (n *Node) read() {
	r := &n.reads
	if r.wanted == r.begun && len(r.open) == 0 {
		return
	}
	n.endReads()
	room := r.wanted > r.begun && len(r.open) < maxReadRounds
	if room && (len(r.open) == 0 || n.due(r.askedAt, readRoundEvery)) {
		r.begun++
		r.open = append(r.open, readRound{number: r.begun})
	} else if len(r.open) == 0 || !n.due(r.askedAt, max(2*n.planEvery(), readRoundEvery)) {
		return
	}
	r.askedAt = n.now
	ask := AskAccepted{Run: n.me.Run, Round: r.begun}
	for c := range n.view.Others().All() {
		n.request(Only(c), ask)
	}
	n.answerRead(n.view.Self, ask)
	n.endReads() // One core may be a quorum.
}

func (n *Node) answerRead(from record.Core, ask AskAccepted) {
	if !n.me.Recovered {
		return
	}
	answer := Accepted{To: ask, Run: n.me.Run, Spares: n.me.Spares, Slot: n.lastAccepted()}
	if from == n.view.Self {
		n.receiveAccepted(from, answer)
	} else {
		n.request(Only(from), answer)
	}
}

// lastAccepted returns Accepted.Slot.
func (n *Node) lastAccepted() uint64 {
	leader, won := n.view.Leader()
	for at := n.log.top; at > n.me.floor(); at-- {
		s := n.log.slots[at]
		if s == nil || s.accepted.Ballot.Round == 0 {
			continue
		}
		void := won && s.accepted.Ballot.Compare(n.me.Ballot) < 0 && at > n.view.Peers[leader].Proposed
		if !void {
			return at
		}
	}
	return n.me.floor()
}

// receiveAccepted takes an answer for its round and all before it.
func (n *Node) receiveAccepted(from record.Core, a Accepted) {
	if a.To.Run != n.me.Run || a.Run != n.view.Peers[from].Run {
		return
	}
	n.mergeSpares(&a.Spares)
	for i := range n.reads.open {
		round := &n.reads.open[i]
		held := &round.answers[from]
		if round.number <= a.To.Round && (held.run != a.Run || a.Slot < held.slot) {
			*held = readAnswer{a.Run, a.Slot}
		}
	}
}

func (n *Node) endReads() {
	if !n.me.Recovered || n.awaitsBranch() {
		return
	}
	last := n.seq.Last()
	index, settled := last.NextIndex()-1, n.me.Applied
	if n.LastIndex() > index {
		settled = last.LastSlot
	}
	for i := range slices.Backward(n.reads.open) {
		round := &n.reads.open[i]
		applied := n.view.All.Where(func(c record.Core) bool {
			a, peer := round.answers[c], &n.view.Peers[c]
			return a.run == peer.Run && a.slot <= settled && peer.Recovered && n.current(&peer.Status)
		})
		if n.members.counted.quorum(applied) {
			n.out.Read = ReadIndex{round.number, index}
			n.reads.open = slices.Delete(n.reads.open, 0, i+1)
			return
		}
	}
}

// Append implements Message.
func (m AskAccepted) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindAskAccepted), m.append)
}

func (m AskAccepted) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendFixed(b, uint64(m.Run)), m.Round)
}

func readAskAccepted(r *codec.Reader) AskAccepted {
	return AskAccepted{Run: readRun(r), Round: r.Uint()}
}

// Append implements Message.
func (m Accepted) Append(b []byte) []byte {
	return codec.AppendFields(append(b, kindAccepted), func(b []byte) []byte {
		b = codec.AppendFixed(m.To.append(b), uint64(m.Run))
		return m.Spares.Append(codec.AppendUint(b, m.Slot))
	})
}

func readAccepted(r *codec.Reader) Accepted {
	return Accepted{To: readAskAccepted(r), Run: readRun(r), Slot: r.Uint(), Spares: record.ReadSpares(r)}
}
