# The independent check of format 7

The question: do the programs keep the brief's and the manual's promises while nodes fail under load? The check was made by a model that
wrote none of the product, with rules from the manual, the Go reference and the .proto files. It used neither `audit/` nor this journal. It ran on commits from 245829af to 2e7dc301.

**No run showed a lost command or a wrong answer. Some waits were too long, and one run did not finish,** on processors too busy to tell why.

## Method

Seven cores (2/3/2) and 20 receivers ran as real processes, each in a network namespace, with round trips of 30, 40 and 70 ms between three regions.
Each core had a file system of its own, which could hang or drop its unsynced writes. Six receivers were depots that could only dial out, and only to hubs.
Six had `--latest` and `--submit-as`. About 60 to 80 applications, in Go, JSON and the command line, recorded all that they sent and were told.
Keys and rates were uneven. Four of the ten runs added a flood of 3,000 or 5,000 commands a second. One forced random and extreme tuning.

The faults were 11 returns of three cores after 9 to 16 s, at which one to three others died and often lost their disks; 6 restores; 6 blackouts,
3 of them ended by `declare-lost`; 6 regions cut off; 22 other faults of cores, disks, hubs and links; 260 of receivers and applications; and trims.
A checker then held each record against one history for each restore.

## Promises, and how often each was tested

The ten runs had 2.2 million commands, and 116 rules applied.

| promise | tests | not kept |
|---|---|---|
| An acknowledged command is at its index, with its bytes | 2,175,644 | 0, and 176 that could not be checked (below) |
| All readers see one command at an index, with no gap or repeat | 4.7 million, and 44 million in the flood | 0 |
| A group is whole, adjacent and in order, with its `group_end` | 14,320 | 0 |
| No page, batch, update, snapshot or view ends within a group | 66,928 | 0 |
| A winner's keys are unchanged since its position, which is of its history | 10,958 | 0 |
| A rejected or refused group is never delivered | 6,207 | 0 |
| A rejection is true: changed; too old; other history; no reason given | 4,902; 9; 210; 506 | 0 |
| A repeat, or a session's next opening, gets the first verdict | 1,607 | 0 |
| Another group under used numbers gets no verdict | 371 | 0 |
| `Get` and `List` are exact at their position | 30,205 and 1,367 | 0 |
| A current `Get` or `List` has all that was acknowledged before it | 21,856 | 0 |
| The rules for submits hold at a receiver that submits, and over a carried connection | 9,526 and 23,220 acknowledgments | 0 |
| No caller can use another's id at a receiver | 792 | 0 |
| Four sound cores commit, whatever three have missed | 11, the slowest after 3.6 s. In 9, commits came while status showed no four level cores | 0 |
| A read index misses nothing; `await` says yes only if all have applied | 41,384; 2,116 | 0 |
| A lease's verdict is the model's | 10,900 | 0 |
| Delivery within 2 s at a receiver that reaches the cores; behind hubs | 173,838; 127,336 | 0; 70 |
| With a majority, a submit ends within 4 s, which is the check's own limit | 2,619 | 32 |

Also held: a minority commits nothing; sessions; keys and senders; times; snapshots and trims; the archive; what readers are told after a restore.

## What was not kept

The processors were 5 to 16% idle, and 17 to 55% of their time was stolen. So none of these can be laid on the product, nor can it be cleared.

- **70 deliveries behind hubs took up to 3.0 s.** All were among the first 49 commands of a fleet that had just started, which the known issues cover.
  Later runs start the writers 6 s after the readers, and so do not judge a cold start.
- **Two writers of one flood waited up to 6.2 s,** first at 3 s after six cores had come back, with a backlog from that outage.
- **Two emptied cores of the far region were not ready within 45 s.** They were gaining: 313,000 commands in 48 s, and 19 s behind. Round trips of 70 ms had
  grown to over 200. The run ended there, so no reader saw the 176 commands that were acknowledged last, and five more of its last seconds lack a result or a delivery.
  With the same seed and half as much time stolen, the slowest such wait was 17 s. The limit stays, but a run now goes on after missing it.

One thing that no promise covers: when six disks hung for 12 s, the commands that were acknowledged in the last 70 ms reached no reader until the disks
were back. A command is acknowledged before its block is cut, and that takes a later slot.

## Rules that changed with their promises

| was | is |
|---|---|
| A client's numbers have no gaps | It may skip just the numbers of its conditions that are not delivered. For ids that a node chose, only their count is checked |
| The leases' model of format 6 | That of format 7. It follows the package's source, so it shows that replicas agree with those rules, and not that the rules are right |
| `await` counts the depots that run the name | It is asked with `Declared`, or with the other depots excused. Workers of one name have ids |
| A restore gives an `EpochError` | It may give an `UnknownHistoryError` without a proof, or after eight epochs. None came |
| A receiver fits in 200 MiB | One with a view may take 300 |

The driver also runs `found` after `format`, ends a restore at a group's end, and registers the archive again after a restore.

## The checker can fail

It caught all of 79 ways to spoil a record, 37 of them for the new rules. It also caught both of two bugs that were put into one build of the program, in a run
without faults. A condition that ignored the command at its very position showed in 2 of 487 winners. A current `Get` without its read index showed in 1,355 of 1,990 reads.

## Not checked

The peak load, large fleets, and the 2 s on a machine with time to spare. Upgrades and rollbacks, wrong clocks, liars, revocations, damaged, full or unreadable disks, spares other than
after `declare-lost`, and a core that is set aside. Buckets, clones of an archive, retentions, proxies, and gRPC other than the Go package's. Restores under a flood, `submit --together`,
shared and stray workers, and what a depot's spool serves while it is cut off, other than that it is right. Commits after 2e7dc301.
