# A position proves its history

## Problem

Stop the cores one by one under load, copy the disks, start them, and later put the copies back. The last cores to stop hold proposals that
nobody decided. The running cluster dropped them, but the copies must propose them again, and did so under the old epoch. Readers were told to undo too
little in 8 of 8 tries. [The branch after a blackout](0096-a-name-after-each-blackout.md) began only with the new leader's own values.

## Options

None was timed: they differ in what they get wrong. Only the last was built.

| option | fails when |
| --- | --- |
| A hash of the history in each position | The position is a bare index and epoch, as all stored ones are. Among the proposals, the readers of both histories then have the same numbers. Either both pass, or a reader of the new history is sent back each time it stops there |
| A branch for each leader, like a term in Raft | The epoch changes at each election. A receiver that misses two drops its neighbors, and after most rollbacks readers must undo from index 1 |
| Keep the log, and rename the proposals when a block is signed | Each core must hold back its blocks until the branch is decided, and then find the branch of an old block by walking the log |
| A new branch for all that no core has stored as a block | Blocks are synced lazily, so readers at the head get a false error after a plain blackout under load |
| A new branch from the first slot that the disks do not prove decided | Chosen |

The hash had been the plan. But bare positions need the renaming anyway, and with it an index and an epoch are exact, so a hash would catch no further
mixing. It would only spare the false errors below, for a new field in every position, response and stored state. It was left out. Commands
and blocks cost what they did.

## How

`internal/paxos/blackout.go` has the argument. A slot is proved if a majority has it, or a later one, on disk under the highest ballot that any core has promised. A reader can
only have seen such slots, so a plain blackout costs it nothing. The recovery applies them, and then raises the ballot: without that, recovered cores vote for
the old proposals with no leader at all. The first leader gives the rest the new branch. That changes a value which may be decided, so it needs every core's word that it
has not learned the decision, and will not. After `vouch` cores may be gone for good, so such a branch has an odd number and renames nothing.

A majority under a lower ballot is no proof. A recovering core adopts accepts that it never voted for, so a later leader may have passed them over.

## What the simulator found

It now copies all disks, hot or cold, and ends by starting from the copies. About a fifth of the seeds do.

| seed showed | cause | now |
| --- | --- | --- |
| A committed command on too few disks | A ledger lists accepts that are not synced yet, and they counted as proof | It says where those begin |
| A block was renamed with all disks intact, in 3 of the first 1,000 seeds of a run | The new ballot was stored before the proved blocks, and the recovery was cut short | The blocks are synced first |
| The same, in one seed with random policies | A block's first slots were decided under an earlier ballot than its last | A proved slot proves all before it |
| A renamed block had another trail of the lease clock | The trail hashed the branch | It leaves that out |

## What is left

- A blackout may destroy the disk with the deciding vote, or fall between a ballot's promise and the sync of the last block. The disks then look exactly like old copies,
  and a reader of those last commands is told to undo them. The simulator allows such a block a later branch, only after a lost disk or such an election.
- If a core dies between the recovery and the first block, and proposals are undecided, commits wait for it or for `vouch`.
- After such a renaming, the old decision could come back: on the lost disk, if it is put in again, or in a message that outlives its sender's restart and the
  next election. That core would give the same commands another epoch than the rest, until its folder is emptied. No seed has shown it.
- If the lost history had a blackout of its own, the copies have never heard of its branch, and readers in it undo from index 1.
