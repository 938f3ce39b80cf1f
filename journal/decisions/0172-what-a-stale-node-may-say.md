# What a stale node may say, and what the checks may excuse

## A withdrawn snapshot

A core that was down during a withdrawal offered the snapshot after its start. The catalog's version could go into statuses, as trims do. But a status is
only what one core has applied, and a core that hears nobody would still answer. So a core that starts with snapshots has a barrier decided before it offers
any, and its ticks say so until then. That costs one motion for each start, and such a core offers no snapshot while there is no majority.

## Trimmed commands in a receiver's memory

Ticks now carry the operators' trim. They leave out retention, since another core may keep more. Only a subscription that has had no block yet is refused:
a tick can overtake the blocks before a trim at the head, and would end readers that are milliseconds behind.

## A snapshot of renamed commands

A blackout may [give its last commands a new epoch](0125-a-position-proves-its-history.md). A snapshot of them would keep the old one, and every loader would get an `EpochError`.
That needs a disk with the vote for the snapshot but without the earlier block. It was shown only on the facts, not with running cores.

- Giving the snapshot the new epoch would be wrong after old copies were put back, where the commands may really differ.
- So the majority that holds the bytes now also has the commands' block on disk before the snapshot is proposed. No tolerated loss can rename them after that.
- For old copies, the log refuses a snapshot whose branch is not that of its command. The simulator checks this of every snapshot that counts.

## The excuses for a renaming

Both were looser than the documented case.

| check | excused | now excuses |
| --- | --- | --- |
| The audit | Any 2 s of commands in two epochs, even with no blackout in the run | Only the last 2 s before a power cut of most cores |
| The agreement simulator | Any block, once any disk had ever gone bad, or any election had followed it; also after `vouch` | Only after a blackout, and if no majority of disks still has the block's last slot under the highest ballot |

The simulator's new rule first failed three seeds. In each the deciding vote was on a lost disk, and the rule had counted votes that were made or copied after the blackout.
It now counts only those from before the block was cut.

The audit cannot see whether an election was under way, so it does not ask for a lost disk. The simulator holds that part.

## Two failures that were mended already

| failure | before | now |
| --- | --- | --- |
| A grant is dated before its request, if the pause of all cores meets an election | 6 of 16 runs, before "Date the clock readings of cores that are deaf to the leader too" | 0 of 144. The test now draws its gap from 20 to 150 ms |
| `TestServedLeasesSurviveATrim` hangs | Twice in at most 60 runs, before "Serve no lease before the table's line of snapshots exists". Both times the trim had come before the first snapshot | 0 of 120 |
