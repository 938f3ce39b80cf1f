# A core that commits wait for skips its backlog (H21)

**The argument below has a gap, and the skip is undone: see [2306](2306-the-skip-is-undone.md).**

**Found** by an independent test of the cores, by a model. Two cores returned from a plain restart with 250 MB to fetch over
100 Mbit/s, and two others died. Five of seven ran, and nothing committed for 21 s, or 46 s after twice the absence.

**Cause.** A vote is a prefix of the log, so a core added none until it had all that it had missed.

## Weighed

1. *Votes ahead of a gap.* Safe as Paxos, if the gap is known to be decided. But such votes cannot become blocks until the gap is
   closed. They stay in memory, in every ledger and in the first frame of every segment, within 4,096 slots and 96 MiB. That is
   24 s of the night's load, and then commits stop again. A restore also counts on one disk having a whole run of votes.
2. *The whole link for the late core.* It has that already: 250 MB take 20 s at 100 Mbit/s. The pause would still grow with the absence.
3. *Skip to a checkpoint, and fill the hole afterwards.* Chosen. Votes stay prefixes, and ballots, ledgers and tallies do not
   change. A log with a hole before its checkpoint is a state that the store, the repair, the readers and a restore know, in
   v0.4.0 too.

## The rules

The policy says when. The machine allows it only so:

- **R1.** Only a sure core skips. So it has forgotten nothing. An old or empty disk fetches everything before it votes, as before.
- **R2.** It has no vote in force: blocks have first taken the place of all its accepts. So no disk gives up a copy of anything.
- **R3.** It skips only to a checkpoint that a peer has stored, in the branch of its own last block, and of format 6 or later.
  The first draft allowed format 5. A second reader, a model that checked the argument below, saw that it rests on all cores keeping
  R4 to R6, which v0.4.0 does not.
- **R4.** A checkpoint is stored only once a quorum has stored its block. That was so. Now the statuses of that quorum must also
  be sure and of their cores' latest incarnations, as for votes.
- **R5.** A core is added to the members only when a quorum of the new list has voted in the present generation, and has no hole
  that could be filled. A removal asked for that already.
- **R6.** No recovery ends while a core in touch offers a block of a hole. That held only for logs that were not whole.

## Why it is safe

*One value for a slot.* The skipped slots are decided. A vote has always covered decided slots that its core did not accept, as
after a trim or fetched blocks. The core's ledger says that it has applied them, so no leader that counts it proposes there. The
table at a checkpoint is the same on all cores, so later slots get the same indexes. By R3 the log is a prefix of the checkpoint's
history. A read index is at least the applied slot, as before.

*Four disks.* A new command is committed by a quorum of votes, each with its batches on disk. A skipped one was committed that way
earlier, and by R2 no copy goes.

*No loss.* What is new is that a core may say "applied" and not have the block. Others must then get it elsewhere, and they give a
block up if a sure majority says that it lacks it. So this must hold: **every majority of the members includes a core that has
stored each skipped block, or has lost its disk and is not yet sure.**

1. Take the first checkpoint at or after the block that any core stored. Nobody had skipped the block by then (R3), so the quorum
   of R4 really had it. That is a majority of the members of that time, which is no earlier than the block.
2. Suppose that one of these loses its disk. It recovers from ledgers that include another of that quorum. If that one stored the
   block before its ledger, the core must apply it, without skipping (R1) and with its holes filled (R6). If it stored it
   afterwards, its status told the new incarnation, and R4 did not count the first core.
3. The members change by one core at a time, so majorities before and after a change meet. At each change a majority of the new
   list has every block up to the start of the generation (R5). Any later block was stored by a majority of the list just before, or
   of the new one. R6 keeps an old copy of a disk from bringing back a hole that R5 saw filled.

So any three disks of seven may be lost at any moment, as before, and a sure majority never lacks a skipped block unless it is
damaged there.

## When, and how far

A core asks to skip when no quorum is left without the cores that fetch blocks, and the rest of its backlog would take over 0.5 s at
the pace so far. An ordinary restart therefore leaves no hole. It must still fetch what follows the checkpoint, which could be 32 MiB.
So while a member is away or behind, the leader asks for a checkpoint after every 4 MiB, at most four times a second. A checkpoint
that a parent made on demand was weighed, and dropped: all cores would no longer have theirs at the same blocks.

On real processes, the case above now pauses for 0.5 s.

## What else meets the hole

- Readers wait, and are told of no loss, since that takes the word of all cores.
- A backup, a restore or an export of that folder alone asks or fails. These, `verify`, and the core itself after a restart cannot
  tell a skipped block from a damaged one, and say "damaged". A refill's hole has always read so.
- Status names the skipped blocks as a problem, so `--check` fails until they are there.
- A search for a repeated command gave up after 30 s, and said *expired*. It now waits for as long as another core may fill the hole.

**Cost.** More checkpoints while a core is away. A core that reboots with a hole fills it before it votes. A new core's vote waits
for such holes too. A cluster that has not finalized format 6 pauses as before.

**Tests.** `TestCommitsDoNotWaitForTheBacklogOfACoreThatTheyNeed` and its neighbors on whole cores, and paxos/skip_test.go for
R1 to R6. In three of seven simulated runs every core skips whatever it may, under all faults. There a disk counts for no command
that it has skipped until it has filled the hole, and a leap over a block that a core has passes only if the core was sure and
no majority lacks the block.
