# A vouch for old copies

## Problem

After a blackout, the proposals that the disks do not prove decided [get a new epoch](0125-a-position-proves-its-history.md). After a `vouch` they kept the old one.
If the disks were old copies, the lost history had other commands under the same indexes and epoch, and a reader without a proof undid too little, or nothing.

| option | verdict |
| --- | --- |
| Keep the epoch, and note in the branch from where it is in doubt | A bare position among those proposals is the same in both histories, so its reader still mixes them. Not built |
| Rename only what a majority of the vouched disks does not hold under its own promise | The vouch and the election raise the ballot, which spoils that proof. It would spare about one round of votes. Not built |
| Rename all that no core which is heard knows to be decided | Chosen |

The price falls on a correct `vouch` under load. Bare positions in its last moment get a needless `EpochError`; those with a proof go on. A core that was away,
and alone had stored the last block, [stops](0176-a-lost-disk-that-returns.md) and needs an empty folder.

## What the simulator found

It had never vouched. Now it does so for current disks, just after a block is cut, and for old copies. The other cores return at any moment, also during the first election.
The wrong guess was that stopping a late core is enough: others took its blocks first, and then a majority stopped.

| seeds showed | now |
| --- | --- |
| Voters fetched the old block from a core that came during the first ballot | A core that hears a sure quorum ignores an unsure one that turns up further on |
| A recovering core fetched it, became sure, and passed it on | It stays unsure while it, or one that it hears, is past all sure cores |
| The leader held no proposal to rename, and did not wait for a core that was further on | It first catches up with every core that any voter hears. So a current disk that is present also undoes the mistake |
| The late core counted votes, and began the branch on top of its old block | Until it is sure, it counts none |
| It answered a request for blocks from before it went away | Nothing but statuses is taken from a core that is gone |

With each seed vouching up to 16 times, 2,000 fresh seeds then passed: 19,187 vouchings, 1,325 renamed blocks and 603 emptied cores. No vouched core stopped.
Keeping the old epoch is a planted defect, caught at seed 290.

## What is left

- A core that is sure of its disk, is further on, and is first heard during that one ballot, can still pass its blocks on. Those that took them stop. It was not simulated.
- After a `vouch` for old copies, a core of the lost history whose list of cores is two generations later stops commits. The simulator vouches only for copies with one list.

## The checks

The audit used to excuse a renaming before any blackout. It now asks that the blackout cost a disk, was ended by `vouch`, or may have met an election: a core's log
has one in the last 2 s, a core was not voting or kept its power, or tuning was random. The simulator excuses one after a `vouch` only for a block that no core had which was there.
