# A time that the cores agree on

**The problem.** Commands had no time, so a lease could only be judged by its submitter's clock, and one fast clock would
have expired every lease. docs/state.md says what is promised; this says why.

## Where it comes from

The leader puts a time into each value, and a block has the latest so far. So the time is decided with the order, and
costs 9 bytes in a header and nothing for each command. Agreement never reads it.

| option | verdict |
| --- | --- |
| The leader's clock | One jump ahead could never be taken back. Planted in the simulator, and caught by seed 1 |
| Acceptors refuse a time far from their own | Commits would rest on clocks. Not built |
| The median of the cores' clocks, each brought up to date by the leader's monotonic clock | That is the leader's clock again, and in the simulator it jumps by an hour. Not built |
| The median of the readings as they came | Safe, but always a beat and a link behind, with right clocks too. Not built |
| The leader's clock, held between that median and 250 ms after it | Chosen. It is exact when the leader is right, and bounded when it is not |

Only cores heard lately count. If dead ones did, four live cores with one slow clock would have a dead core's last
reading for their median, and the time would stand still.

**A wrong guess:** that old readings were harmless, since they only make the time lag. The audit then showed commands
whose time was 1.5 s before their submit. A leader without a majority went on stamping with the last readings, and those
proposals were decided after the outage. A holder counts its lease from when it asked, so it would have overrun by as
much; a script made it a minute. Now such a leader ends a block only once its proposals are decided, since the votes bring
newer readings, and a reading counts for 250 ms, not 1 s. The worst lag in the next run of the audit was 145 ms.
It is not bounded: statuses that were long under way look new.

## An idle stream

| option | log in an idle year (worked out) | verdict |
| --- | --- | --- |
| The time in the ticks, which are not agreed | nothing | A later command could have an earlier time, so a lease seen to expire could be renewed. Not built |
| An empty block each second | 3 GB | Also 86,400 blocks for each idle day that a depot has to read across |
| An empty block after a sixteenth of the idle time, from 1 to 10 s | 0.3 GB | Chosen. A lease begins with a command, so it is seen to end within a sixteenth of its length, or a second |

An empty block took 95 bytes of a core's log, with its accept. It costs a receiver one signature check, as each tick does
every second. A relay keeps only the newest for its subscribers, so a reader of history is sent none.

## What it costs

Seven cores and a receiver on a shared machine with a load of 35, at 20,000 commands of 1 KB a second, three runs each in turn:
the p50 to delivery was 37, 18 and 25 ms at 265f100, and 19, 21 and 78 ms at 3308512. That is only noise. The work added is
a clock reading for each turn, 8 bytes in a status, and a sort of seven numbers for each slot.

Reading a million commands of 32 bytes, in the reader's processor seconds:

| | 265f100 | 3308512 |
| --- | --- | --- |
| Go | 0.16 | 0.18 |
| gRPC | 0.53 | 0.77 |
| JSON stream, decoded by protojson | 4.4 | 6.2 |
| `tail --json` | 0.27 | 0.53; 0.38 once it formats each block's time only once |

The gRPC and JSON readers pay for decoding a `Timestamp` in each command. A plain number would cost less, but every language
knows the standard type, and its absence says "no time". For tiny commands `signed_blocks` avoids the cost.
