# Changing the cores

## Problem

The cores were named in the authority's certificate, for life. A cluster could not grow, a new one refused its backup, and a new address took a restart of every core.

## Where a change takes effect

None of these was timed against another: they differ in what they get wrong. Only the last was built.

| option | cost |
| --- | --- |
| A fixed number of slots later, as in Lamport's Paxos | The pipeline is 2,048 slots deep, and an idle stream would have to be padded |
| Each list is a Paxos of its own, and a change voids the proposals behind it | An election for each change, and decisions that must be taken back |
| When the entry is accepted, as in Raft | Here every core counts the votes itself, and would have to undo a list with each overwritten slot |
| The leader pipelines on, and voters wait behind a change until they have applied it | Chosen. The slots behind it wait for one more round of votes |

The steady path gains a look at each batch's first entry, one comparison for each vote, and four bytes in a status. With no change, the simulator's timed runs give the same figures to the last digit.
Three times it removed the leader of seven cores in three regions and added another: the longest time without a decision was 36 ms.

Operators only ask, and no request changes a quorum. The leader takes the steps, one role at a time, with the same code that [sets a core aside](0160-setting-a-core-aside.md).
So a crash at any step leaves a request in the log that the next leader finishes. A motion holds the whole next list and its generation, so of two at once one is overtaken, and is judged anew.

## Traps found on paper

- **Stopping at news of a later list deadlocks.** One core applies a change, tells the others and loses the block in a crash. All know of a list that none has applied. So a core counts by its log until it is two generations behind.
- **A removed core may hold the deciding vote for its own removal.** It is a learner for a generation first, so that it is still heard.
- **Incarnations can repeat across lists**, since the cores that stored one may all have left. The generation is now their high part, and a recovery starts over at each change.
- **Places are few.** Stored votes have seven, so a place is used again, and a random ticket in the credentials tells its holders apart.

## Who may sign

A list of signers for receivers would need its own proof, from block to block, and a receiver may start anywhere. But a core's key already rests on the authority, and revocations already spread.
So adding issues credentials, and the entry that removes a core carries its revocation. The price is that both commands need the authority's folder.

## Moving

A move could be a removal and an addition, which is safe even while the old machine runs. That takes new credentials and a copy of the log, and at seven cores a free place.
It is only a new address, and is refused while the core answers.

## What the simulator found

Its faults now include additions, removals and moves, removed cores that run on, and a trap: a leader's change reaches all, only a bare majority learns that it is decided, and that majority
then loses disks. The first rules caught three of the planted defects. The others took the trap, and two more rules: a command is on a majority's disks when it commits, and no change undoes another.
A return in one step is the rarest, at seed 560. Letting a core that is set aside recover with three sure ones was planted too, and taken out: with the two steps back it is safe.

| 14 of the first 100,000 seeds showed | cause | now |
| --- | --- | --- |
| No commits after a blackout, twice | A leaving core was the only one to apply its removal, and fell silent. The others waited for it | It goes on telling the list. Its revocation waits for a disk, for the same reason |
| A core that never caught up | Its disk was the draft from before the founding, and all cores that it knew were gone | A draft takes the list of a history that it has founded |
| A crash | The proof after a blackout looked into a batch that the core lacked | Such a slot ends the proof |
| A renamed block, seven times | The check took the disk of a core that was set aside for proof | It counts voters |
| Three others | See below | [Mended later](0185-three-kinds-of-stale-news.md) |

Of 100,200 further seeds, with over 750,000 changes of the list, two failed. They and one of the three above have one cause: a batch that was delayed in the faults reaches only the leader afterwards, and the others take up to 1 s to
pull it, which the check of the leases' clock takes for lost time (304060, 129128, and 401736 with random policies). In 117034 a block has the time from before a pause of all cores. In 154717, with no change of the cores, a blackout renames a block whose last votes seem to have come after it.

## On real machines

One run, on 17 virtual machines in three regions with round trips of 30, 40 and 70 ms. Three clients that knew only the first three addresses sent 4,500 commands of 500 bytes a second. All 1,058,180 were
acknowledged and delivered at their indexes. The pause is the longest time between two acknowledgments at a client; in a usual second it is 20 to 23 ms.

| step | pause in the east, centre and west |
| --- | --- |
| From three cores to seven | 67, 44, 59 ms |
| All seven to other machines, each stopped and refilled | under 70, 80, 134 ms |
| The leader removed, twice | 107, 90, 83 ms |

So the goal of 100 ms was missed twice in 13 changes. The 134 ms came in the second in which a western core was stopped. A leader's removal has three entries and a handover within 200 ms; [they are now spaced](0186-pauses-that-added-up.md).

## What the audit found

Two removals at once each rewrote the folder's `revocations.pem`, and one was lost. A later `add` then took that core's revoked credentials for its own earlier try, and the core never joined.
The folder is now locked for a revocation, and `add` trusts only a ticket that the list has.

## What is left

- A disk can be rolled back to before a change. Three such disks of a cluster that has grown from three to seven look like its blackout, unless they hear of a later list. Condition 2 says so.
- A blackout waits for a learner, which may have applied slots that the first leader would rename.
- A client that was given the address of a removed core keeps dialing it.
