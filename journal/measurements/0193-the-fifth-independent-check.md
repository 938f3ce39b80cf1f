# The fifth independent check

This repeats [the fourth](0182-the-fourth-independent-check.md), after links got a second connection, a `vouch` began a new epoch, and a core could be set aside.
The promises were listed from the interface and the docs, and the audit was extended, before any protocol's code was read. Then `twin.go` and its callers were reviewed.

**No run gave a wrong answer. The 2 s were missed in several, so the check is not clean.** Real power cuts were not repeated: all runs were on one machine, with simulated ones.

## What the check lacked

| gap | now |
| --- | --- |
| No link was long enough for a second connection | `--far` puts half of the receivers a round trip away. Of a link's two connections, one is hung up or frozen, which met 1,356 links in five runs |
| Nobody vouched for old copies | `drill vouch`. The other cores start before the vouched ones, or after their first commit |
| No forgotten client resumed | `drill forget`. Each command that was committed must end unknown, and be delivered once |

The first form of `drill forget` failed by its own fault: it did not expect the command that the audit commits while a fault is held.

## The runs

Each was run once. The slowest owed delivery is of both records, and only `--timed` fails on it.

| commit | seed | `audit run` | processors | slowest, ms |
| --- | --- | --- | --- | --- |
| f00245e | 91721 | `--far 300ms --heavy --liars` | 6 | **6,410** |
| f00245e | 91722 | From f31d17d, `--random-tuning --thin-links` | 3 | 198 |
| f00245e | 91723 | From 265f100, `--liars` | 3 | 1,204 |
| f00245e | 91730 | `--random-tuning --thin-links --liars` | 3 | None owed |
| f00245e | 91731 | `--far 200ms --heavy --crowd --random-tuning --liars` | 10 | **2,194** |
| 05ffe03 | 91751 | `--far 400ms --heavy --liars --thin-links` | 7 | **17,158** |
| 05ffe03 | 91752 | From f31d17d, `--random-tuning` | 3 | 849 |
| 05ffe03 | 91753 | `--receivers 15 --liars --timed` | 8 | 584 |
| 05ffe03 | 91761 | `--far 400ms --rate 7000 --timed` | 12 | 1,929 |
| 05ffe03 | 91762 | `--for 60s --hold 2s --receivers 6 --far 150ms --heavy --rate 1000 --timed` | 12 | **4,502** |

All six drills held on f00245e, with seeds 91724 to 91729 and 91732. `vouch` and `forget` also held on 05ffe03.

`audit record --rate 1000` also ran against `tidewater dev` with 110 receivers, on 24 processors. Up to 35 receivers, and three cores or all, were killed, paused or stopped at a time.

The lab ran on f00245e with new seeds. All promises held in satellite, coreless-region, lost-disks, forced-tuning and power-returns, which missed two targets: a p99 of 289 ms for 220, and a catch-up of 12.6 s for 11.
They also held at 40,000 commands of 1 KB a second over 120 and 140 ms, through power cuts of the busiest relays, and over 140 ms through partitions.

## Where the 2 s were missed

| case | figures | cause |
| --- | --- | --- |
| Bursts of 170 MB behind a long link | All four runs with `--far` and `--heavy` | Not traced. The one run with `--far` and no such bursts held |
| The fleet of 110, on f00245e | 598 of 33 million deliveries, at one receiver, up to 2,040 ms | Not known. No fault was in force |
| The same, on 05ffe03 | 25,016 of 33 million, up to 2,435 ms, in the four seconds around a kill of three cores | Not known. The tests ran meanwhile, on two other processors and the same disk. The recorder shared the 24, and stalled for at most 154 ms |
| 40,000 a second over 200 ms with 0.3% loss, and no fault | A p99 of 6.0 s, and 11.1 s on 61b4aa9. With random tuning and faults, 19.3 s | Probably what the connections carry: the lab's control has 8.1 s. With 0.02% loss it is 0.4 s |
| storm.yaml on 24 processors | A p99 of 1.9 s. On 05ffe03 and on 61b4aa9, 2.5 s | Probably the machine: work waited for a processor about half of the time |

## What the review found

No piece is lost, leaked or released twice. A lying neighbor could cost time in two ways, both mended in ba07745:

- It could fill the room for early pieces, which all links share, and keep it with one small piece every 250 ms. An honest link then lost its order, and its reader lagged by 5.2 s after 15 s.
- Pieces with falling numbers took quadratic time: 12 s for 45,000.

One case was only read, and not run. The end that was called never closes a second connection itself. If a firewall forgets that one, and the caller's close is lost too, it refuses a new one and
may send pieces on the old until TCP gives up.

## Tests that were changed with their code

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `TestALeavingRelayHandsOverWithoutGapOrDelay` | Yes: it counted moves between parents that stay, and failed on 21 of 41 seeds before the change | For the handover, yes: on no seed were more copies excused than made. It still fails on 3 of those 41 seeds, by one copy, and on 4 before the change |
| `TestABusyUplinkIsTimedByItsPiecesAndNotByOneSlowChild` | No. The behavior was changed on purpose | No. Its queue grew from 33 to 262 ms. At 33 ms the estimate is now 2.65 times the line, where it was 1.01. A case of 256 KiB would pass, at 1.45 |
| `TestChangesHoldUpNoCommitForLong` | Too weak: a decision at any core ended a pause | Stricter |
| `TestCopiesOfAllDisksThatArePutBackAreAnotherHistory` | Outdated: a late core may now stop after a `vouch` | For readers, yes. It accepts that stop without showing that the core alone had a block |
| `TestResumeAndForget` | Yes: it asked for a refusal that could be false | Yes. Another test holds the refusal for a client that has not resumed |
| "others after a vouch" in `TestAPositionProvesItsHistory` | Outdated: a history can no longer differ before its new epoch | Yes, with `TestReadersUndoEnoughAfterAVouchForOldCopies`, which now asks for the exact index, also with no proof |
