// Package paxos is one core's part in agreement: pipelined Multi-Paxos over the
// ids of batches, which spread apart from the order. It is a state machine with
// no I/O, clock, goroutine or random source. The caller feeds it events, calls
// Poll, and carries out the Effects.
//
// Nearly all that cores tell each other is one message, Status, which each
// sends to all. It states metadata that stay true, so it may be lost, repeated,
// reordered or passed on by a third core.
//
// # Why it is safe
//
// No step below depends on time or on any answer of the Policy.
//
// Ballots. A ballot names one run of one process, and only that run proposes
// under it, once for each slot. Any core may raise the ballot for any other. A
// core that sees a higher ballot adopts it, which is Paxos's promise, and sends
// its Promise once that is on disk.
//
// Leading. A ballot's owner leads once it has promises from a majority, has
// applied every slot that they have applied, and holds every batch that they
// name. For each later slot it proposes the value of the highest ballot among
// them, or nothing. So it never proposes a batch that it cannot hand out.
//
// Batches. None is applied twice, or after a later one of its run, so a refusal
// stands. A value orders its batches only if it is decided after the very values
// that its leader took to be the earlier ones: see record.Value.BatchesAfter. And
// the leader knows which batches those order. It has seen that slot by slot, and
// for the slots that it has not, it waits until the batches' own core has applied them.
//
// Votes. A core votes in slot order, under its current ballot only, after the
// value and its batches are on its disk. A vote is therefore a Prefix. It also
// covers slots that the core knows to be decided: it could have voted for the
// ballot's proposal there, and its promise tells any later leader the decision.
// Every core counts the votes for itself.
//
// Lost disks. Two majorities may share a single core, so a core that may have
// forgotten a promise or a vote is not Recovered, and neither promises nor votes. It
// takes an incarnation number above all its earlier ones, and collects promises
// written after their senders stored that number. It needs them from a majority
// of the cluster that is sure, itself not counted; or from all other cores, if
// a majority still has whole disks. It then adopts the highest ballot, every
// decision and the highest accept of every slot, and stores them.
//
// Take any majority M in which an earlier run of that core promised or voted.
// The promises include one from another member x of M that has forgotten
// nothing: in the first case because two majorities meet; in the second because
// only a minority of disks is bad. If x acted before it wrote that promise, the
// core has learned back all that M stands for. If x acted afterwards, its
// Status carries the new incarnation, and whoever counts M drops the earlier
// run's part, so M never was a majority. Promises are dropped by the same rule.
// An adopted accept is reported in later promises, which is safe for any value
// that was once proposed, but it is never a vote.
//
// Gaps. A late core may vote past slots that are decided. gap.go has that argument.
//
// Spares. A new machine can take over a core whose former one may still run. spares.go has that argument.
//
// Changes. The list of cores can change, and a core can be set aside. members.go says
// what then takes the place of a majority.
//
// Blackouts. A leader changes no value that may be decided, except for its
// branch after a blackout. blackout.go has that argument.
//
// Reads. read.go says why a read index misses no acknowledged command.
//
// The reasons are in journal/decisions: 0010, 0011, 0012, 0160 and 4300.
package paxos
