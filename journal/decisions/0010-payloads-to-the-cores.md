# How payloads reach the cores

## Problem

Each core needs each command once: 328 Mbit/s, six times over. Two things can ruin the tail. One is a change of leader,
if payloads stop moving while there is none. The other is loss. At 0.05% a busy 70 ms connection is stalled for a
fifth of the time, and since the stream is ordered, one stalled batch holds up everything behind it in that region.

## What both designs share

Paxos orders batch ids, `(run, number)`. The starting design proposed content hashes. Faults here are crashes and the
links are authenticated, so a hash would buy nothing and cost a pass over every byte on the critical path.

The starting design warns of a slot that nobody can fill. That case is removed rather than handled: **a leader proposes
only batches that it holds**. While it lives, anyone can fetch them from it. If it dies, either an acceptor in the next
majority voted for the slot, and so has the batches on disk, or none did and the slot is free. S-Paxos, going by notes
on it, instead waits for a majority to acknowledge a payload before proposing its id, which costs a round trip.

With that in place the designs differ only in the route that a batch takes, so they were built as routes
(commit 5032a7a, removed in 320d6d3):

- **Through the leader.** A core sends its batch to the leader, which sends one copy to each group of near cores, and
  they pass it on. The bytes travel exactly as they would inside the accept.
- **Direct.** Each core sends its own batches to the six others.
- **Shared.** As direct, but a neighbor sends half the far copies.
- **Midway.** East and west reach each other through central, each copy through a different core.
- **Both.** Midway and direct at once.

## Numbers

The links and load of `storm.yaml` with no receivers, 18 s, a pause of the leader at 13 s and a power cut at 16 s. Three
runs each on a machine that ran nothing else, though the first round had noisy neighbors on its host. Submit to
acknowledgment, in ms. "Quiet" is the mean of each second's p99 before the faults.

| route | quiet p99 | p99 after the pause | p99 after the power cut |
| --- | --- | --- | --- |
| through the leader | 95, 83, 81 | 494, 369, 373 | 383, 369, 369 |
| direct | 95, 83, 83 | 202, 141, 134 | 154, 140, 132 |
| shared | 79, 80, 77 | 138, 130, 130 | 131, 135, 130 |
| midway | 67, 64, 57 | 145, 148, 136 | 137, 134, 134 |
| midway and shared | 67, 62, 59 | 137, 154, 127 | 138, 129, 124 |
| both | 65, 56, 55 | 148, 136, 134 | 132, 131, 131 |

Through the leader loses by almost three times in a fault: batches sent to the dead leader have to be fetched again,
and then drain through the new one's line. Midway wins the quiet tail, since a loss on a 30 or 40 ms hop is repaired in
half the time and those links lose a fifth as much. Sending both copies gains about 3 ms for a third more wide-area
traffic, so it was left out.

Chosen: midway, and sharing only for a core that makes more than a quarter of the stream. Without sharing, one core can
take in no more than a sixth of its line, 41 MB/s, and a single busy client would hit that.

Every core gets its own copy rather than one per region, so that a copy that is held up can be fetched from next door
in 2 ms. Batches are dealt over four connections by their number: a loss then stalls a quarter of them, and two
neighbors are stalled on the same batch only if they lose packets on the same connection at once.

## Wrong guesses

- **A pull storm among the cores.** The first run of `leader-faults.yaml` had a p99 of 4.2 s. Statuses travel on their
  own connection, so they announced batches that were still in their maker's queue, and six cores asked it for them
  again. A batch's own core is now asked last and late, and pulls are bounded by bytes. The same commit (77280c5) ended a
  second cause, so the two cannot be told apart: the log copied the 64 MB of batches kept for laggards into every new
  segment, because they were released only on leaving memory. A similar short run then gave 264 ms.
- **Counting pulls.** A laggard fetched 512 batches a round trip. At 5,000 commands a second a batch holds one or two
  commands, so it gained only 3,000 a second and never caught up. It now keeps 4 MB under way, and turns to finished
  blocks once it is 1,024 slots behind.
- **Logging a batch when it arrives**, so that the vote would find it synced, was the first plan. It doubles the syncs,
  and the vote needs a sync of its own anyway. Batches are written with the vote.
- **Any core can be midway.** After a real partition healed, cores that were still catching up were used as relays and
  even as leader, and the healthy side saw a gap of 835 ms. A core now calls itself unfit while it lags.
