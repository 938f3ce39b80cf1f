# The simulator of the cores

**The problem.** The argument for safety covers lost disks, stale messages and any policy, and scripts reach only the
cases that somebody thought of. docs/simulator.md says what is simulated; this says why, and what came of it.

## Choices

- **The real log, not a model of it.** A model would have been quicker, but the log took only about 7% of the time, and
  three of the defects below were in it. A seed costs about 0.12 s of one core, or 0.3 s with random policies everywhere.
- **Check the disks, not only the outcome.** A lost commit shows in the stream only if the right cores then meet. So the
  checker asks, at each commit and each recovery, whether a majority of good disks lacks the command. It knows nothing of
  votes. In the last run it was the first to catch six of the ten planted defects.
- **Each seed uses only some kinds of fault**, so that one kind does not always hide another.
- **Progress is asked only of self-tuned cores**, but of those that lived through the faults, with all that they learned.

## Planted defects

Each is built with `go test -overlay`, so none is in the tree. A seed that caught it, at b00bfea:

| defect | seed | rule |
| --- | --- | --- |
| A quorum of 3 out of 7 | 14 | durability |
| An acknowledgment before fsync | 3 | durability |
| A new leader ignores accepted values | 5 | one order |
| Repeats are not dropped | 3 | exactly once |
| An old disk votes at once | 2 | durability |
| Votes of an earlier incarnation count | 40 | durability |
| Recovery settles for one sure core less | 1 | durability |
| Recovery adopts no accepts | 173 | durability |
| A leader takes the first value, not the highest ballot's | 144 | one order |
| A new segment's name is not synced | 13 | durability |

**What failed.** The earlier incarnation's vote was not caught in the first 1,000 seeds. It needs five cores, three
partitions in a row, and a ballot that outlives them. A fault that sets that scene, with random actors and times, catches
it. So random faults alone say little about a defect of that depth.

## What it found

| defect | effect | fixed in |
| --- | --- | --- |
| A restore's opening block took no slot | an empty core could miss it and cut another block in its place: **two histories** | bb659ef |
| Only the previous run of a core was remembered | statuses of three runs were relayed without end, until memory ran out | e7fccab |
| One commit spanned a jump of the clock | the core then closed a batch every two minutes | fdd69ea |
| A core asked for the batches of a run it had never heard of | those wants could crowd out live ones | daf05f8 |
| A lagging core asked only the cores that had not trimmed | it waited for ever if their copy was damaged | 3d6f608 |
| Damage just before a checkpoint went unseen at a start | if no other core had cut that block, recovery waited for ever | 4afec50 |
| That check stopped early | the next start gave up a refilled log again | 38bd1fd |
| A segment that one start had skipped as unreadable was back in the list at the next | after two faults on one disk, a core that had recovered gave up its log again | the commit that added `TestDamageThatAStartHasFoundIsNotFoundAgain` |

The first was suspected from reading the code, and showed once restores were simulated. The fourth showed in a build with
tiny bounds, which the tests keep, because real bounds such as 256 MiB unsynced are out of a simulated run's reach.
No seed has shown a fault in the rules for voting or recovery.

Two failures were put down to the simulator, which was changed. Damage that nobody had read piled up on every copy of a
block, which is more than a minority of bad disks; such a disk now stays counted as bad. And a mended network still
reordered messages, which a connection does not, so that a checkpoint in tiny pieces never arrived in order.

## Long runs

On six cores of a shared AMD EPYC virtual machine:

| seeds | policies | built from | result |
| --- | --- | --- | --- |
| 100,001 to 136,000 | random on every core | 4afec50 to 38bd1fd | one failure, seed 102,818: the last defect above. None in the 22,000 seeds after its fix |
| 200,001 to 226,000 | drawn by the seed, random among them | b00bfea | no failure |

The second run had 404,050 faults, 64,224 bad disks, 757,273 ballots won and 7.1 million commands. In neither did a
cluster need more than 5.0 s to settle.

The aim was 100,000 seeds with only random policies, so a third run followed, on ten virtual machines of eight cores.
**Seeds 1,000,001 to 1,100,000, built from 699759e, all passed.** None of them had been run before. They ran a thousand
at a time, which took about 40 s on an otherwise idle machine:

```sh
go test ./internal/sim/agreement -run 'TestSeeds$' -v -timeout 0 -random -seed 1000001 -seeds 1000   # then 1001001, ...
```

After the changes to catching up, pulls and patience, there was processor time for only 52,000 seeds with random policies.
Seeds 1 to 25,000 at 94432f9 had one failure, seed 9,095: the skipped segment above. It passes with the fix. Seeds 25,001
to 52,000 at 5ff624c, which has the fix and the same agreement, all passed.

On many machines, seeds 1 to 100,045 with random policies then passed at af746e3.

Seeds 1 to 100,000 at 5d6efb4 broke no safety rule, but two, 42,134 and 74,441, had no commit 20 s after their last fault. The
wait after a failed ballot doubled up to 256 times its start, so a few failed ballots during the faults left every candidate
resting past the end. 2e55d48 bounds that wait, and the same 100,000 seeds all pass there. They are the seeds that the fix was
made against.

After the changes to [catching up over thin links](0019-thin-links.md), seeds 200,001 to 300,000 with random policies passed at 1f33150. They
had 1,566,508 faults and 247,286 bad disks.
