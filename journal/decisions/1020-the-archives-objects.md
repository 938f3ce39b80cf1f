# The archive's objects

## Problem

Thirty days at the peak are 106 TB on each of seven cores. [Entry 900](0900-format-5.md) sketched an archive: runs named by their first block, cut where the log says, with each block signed as on the wire.
Most of that sketch did not survive the question of what a second, late or killed writer does. None of the losing options below was built; they differ in what they get wrong.

## Choices

| question | taken | lost, and why |
| --- | --- | --- |
| How writers share a store | A run's name has both of its ends, so equal names mean equal blocks. Overlaps are allowed | A lock needs a timeout. Names by the start alone need a conditional write for every run: a writer that runs once, or whose cores stop, must end a run early, and a store that ignores the condition would put the short run in place of the long one |
| Which end comes first in a name | The last block. Each run starts where another ends, so the first name that reaches a block holds it | The first block. With overlaps, the search must look back an unknown way |
| Blackouts | A folder for each branch | A folder for each epoch. Old copies of the disks reuse block numbers within an epoch, and an upload that was under way would land among the new blocks |
| Finding a time | A folder for each hour, and a binary search by their first names | One folder. A month at the peak has 4 million runs, and a file system cannot list from the middle |
| Signatures | One for each run, by the certificate's key, over the header before it too | One for each block. That covers the layout and the packing, which differ between cores and releases, and says nothing of what a block follows |
| Who packs | The writer | The core, which would save three quarters of that traffic, and spend its own processor on it |
| A restored epoch | It is copied from the cores' start, and readers join it to its parent at an equal header | Sharing the parent's objects. The retention would then need counts of references |

An hour in a month of 2,160 runs is found with 4 reads and 46 listings.

## What no object shows by itself

A checksum finds damage. Absence needs a witness, and each of these was a way to lose data in silence:

- The newest runs: `end`. The oldest: `starts`, which the retention moves first.
- A snapshot or a checkpoint: a receipt beside it. A list of all would be lost in a race between two writers.
- A whole epoch. The writer took the empty folder for a new epoch, and began at the cores' trim point. The epoch has a receipt too.
- The store itself. The writer first checked the archive's id only before it reported to the cores. A test swapped the store for an empty one and back: the runs between were gone, the id was right again, and the cores were told that they could trim.
  The id is now checked after every run.

## The floor

A trim before index N also takes the empty blocks before N's block, and those hold motions. So a registered archive holds its *last* command, and not its next.
An unregistered one may lose such blocks. Its writer records that gap by itself, since no command is in it and a checkpoint follows.

Reports are motions, and a motion makes a block. So a writer reports only new commands, or an idle cluster would never rest.

## Reading back

Reading everything once a day, as the cores do, would fetch a month's archive thirty times over. The writer reads 64 MiB at a time, in 1% of its time, beginning with what the cores delete next.
That covers a small archive in seconds, and little of a large one. For those, the guide asks for `verify`.

## The library

minio-go was taken over Amazon's own because it looks for no credentials that it is not told of, and uploads in parts by itself. Only it was tried.
It adds 5.6 MB to the program and 2 MB to a process at its start. It ends a listing without an error when its context ends, which would pass for an empty folder.

## Measurements

`bench/local.sh archive`, on 32 idle processors with logs in memory: three runs to a folder and three to SeaweedFS, in turn. Each measures the peak twice with a writer and twice without, for 4 s.

| | folder | bucket |
| --- | --- | --- |
| Commit p99 without, ms | 13.06, 7.26, 6.40, 6.46, 6.11, 6.08 | 7.39, 7.33, 6.30, 6.24, 5.82, 6.30 |
| Commit p99 with, ms | 7.49, 7.90, 7.17, 7.04, 7.17, 6.91 | 7.71, 7.94, 7.52, 7.36, 6.30, 6.85 |
| Worst lag in 12 s of twice the peak, s | 2.8, 2.7, 2.5 | 2.4, 2.5, 2.6 |
| Export, MB/s | 534, 664, 595 | 692, 636, 623 |

**The aim of under 5% on the commit p99 is missed here:** the median rises from 6.35 to 7.27 ms, or 14%. A first run on a busy machine had shown no difference, since its noise was larger.
Between regions, where a commit takes 30 ms or more, 0.9 ms would be 3% at most, but that was not run.
[Entry 1131](../measurements/1131-what-a-follower-costs.md) looks for the cause.

`verify` does all that `export` does but the JSON, at 1,180 to 1,630 MB/s. So `export` is bound by the one goroutine that writes base64.
