# An independent check of what a depot keeps

No wrong, undone, skipped or repeated command was found. All runs were on four processors of a machine with a load
over 100, so they say nothing of lateness.

## A worker of some keys was not served (open)

The spool's floor is the place that a worker reports, and a filter moves that past the others' commands. A worker that stores
`Command.Next` comes back before it. At 4,000 commands a second, `tail --key --name` then got 0 of 1 commands while cut off,
though that one was on the disk. Without the filter it got all.

A floor at the last command delivered would write the whole stream for any rare key. The likely fix is to keep the heads of the blocks
between, which is all that such a reader needs of them. That takes a new kind of record, and was not tried.

## A slow disk cost 85 MiB more (lessened)

A full queue refused the newest blocks, and so pinned 64 MiB that gossip had long let go. It now drops the oldest. The gap that a slow disk
leaves comes up to 64 MiB earlier for that. Here is the receiver's peak in MiB, at 40 MB a second for 12 s, with a worker that comes back after 7 s.
The slow disk is strace, which delays each `pwritev` by 100 ms.

| | commands of 1 KB | of 1 MiB |
|---|---|---|
| no spool | 186 | 189 |
| a sound disk | 201 | |
| slow, dropping the newest | 271, 262, 286 | 290 |
| slow, dropping the oldest | 233, 217, 220 | 275 |

That is still over 200. A shorter queue would save more, but the present one only covers a stall of 1.6 s at the peak, so it was left.

## A reader could not reach a core through its receiver (fixed)

Only a client asked for the cores' server name, so `tidewater index --cores RECEIVER` failed with a reader's credentials.

## What held

| the worker has gone, the cores stop, and the receiver is killed and started | it got |
|---|---|
| 40,000 commands a second, beside a second worker | 406,683 of 406,683 |
| commands of 1 MiB, and a worker that was paused | 309 of 309 |
| a limit of 256 MiB, a restart, and 300 MB more of the stream | 149,294 of 149,294, from 224 MiB of files |
| one core of three stays | 29,682 of 29,682 |

The receiver started, gave a right beginning while cut off and the rest afterwards, with nine kinds of folder: a file that was overwritten, cut short,
empty or copied, a file for the folder and a folder for a file, the highest generation, a read-only disk and a full one. So it did from v0.5.0 and back.
Six readers of 30 MB, two of them paused, got the same bytes. A receiver on one thread had four within 0.42 s of their start.
