# The independent check

**The problem.** The lab and the simulators were written with the system, from one understanding of it. What both
overlook, neither finds. `audit/` was written from the interface, the docs and the Go package's reference, without
reading the protocols, the policies, the lab or the simulators.

## Choices

These were reasoned, not measured.

| question | options | chosen, and why |
| --- | --- | --- |
| What is the truth? | A core's log; one reference reader; all readers together | All readers. A log is not a public interface, and any one reader may be told that its index is trimmed. Trimming stays behind the three lock holders, so the order has no part that nobody read |
| How are links cut? | Firewall rules; the lab's network; proxies | A loopback proxy for each pair. It needs no root and shares nothing with the lab. A node advertises one address to all, so its dialer maps that to its own proxy |
| Which program runs? | `tidewater`; a small one of the check's own | Its own on one machine, since the product cannot force tuning or drop unsynced writes. It starts the same servers. On several machines, both |
| How is a command recognized? | By its bytes; by client and sequence number | By name where the writer learned one, or else by its bytes. Bytes alone would rule out empty commands; names alone would miss a refused command that is delivered, since it has none |
| Are the 2 s checked? | Always; on request | On request. On a busy machine that measures the machine. The slowest delivery is always printed |

## Does it find anything?

Thirty-nine doctored records are each caught (`TestDoctoredRecordIsCaught`). That tests the checker, but not the faults, so
two defects were also planted in a scratch copy of 038bedb, with each fault done once at 300 commands a second:

| planted | found |
| --- | --- |
| An old or empty disk is vouched for, and votes at once | 337 acknowledgments of lost or moved commands, 450 deliveries that differ between readers, 3 cores voting behind |
| Appends are not synced | 46 acknowledgments of lost or moved commands, 2,226 wrong answers to retries |

## Runs

These are the runs before [the check was widened](#a-wider-check). Every promise held in each; one further run failed through [a fault of the check's own](#wrong-guesses). "One machine"
has 32 threads, and was mostly shared with other work. "Eight machines" are virtual ones (AMD EPYC, 4 or 8 cores, a
tunnelled network). Up to afe561b, six held the cores, one the receivers and one the recorder. At af746e3, seven held a
core and two receivers each, and one the recorder and four receivers. A row that names no number of receivers had three
or four.

| commit | where | run | commands | slowest owed delivery |
| --- | --- | --- | --- | --- |
| up to ba1ac58 | one machine | 6 runs of 60 to 90 s, 1,000 to 25,000 commands a second offered, one with random tuning | 1,749,194 | 975 ms |
| b74aa61 | one machine | 60 s under the race detector | 19,203 | 839 ms |
| 36e05fc to 699759e | one machine | 12 runs of 150 s, six with random tuning; 740 returns from a lost disk | 2,433,471 | |
| a60afbd | eight machines | 140 s, the `tidewater` program, `--timed` | 486,361 | 276 ms |
| a60afbd | eight machines | 100 s, random tuning | 332,265 | 808 ms |
| afe561b | eight machines | 135 s, the `tidewater` program, `--timed`; 12,738 lock calls | 471,795 | 172 ms |
| afe561b | eight machines | 105 s, random tuning; 752 lock calls | 351,191 | 1,353 ms |
| afe561b | one machine | `go test ./audit` | 6,895 | 78 ms |
| afe561b | one machine | `run --for 2m --seed 200 --hold 2s --timed`; 3,850 lock calls, 33 returns from a lost disk | 347,270 | 97 ms |
| 94432f9 | one machine | `run --for 90s --hold 2s --seed 301` | 262,606 | 1,072 ms |
| 94432f9 | one machine | `--for 80s --seed 302 --receivers 20 --timed` | 394,314 | 704 ms |
| 5ff624c | one machine | `--for 80s --seed 303 --receivers 20 --random-tuning` | 316,984 | |
| b31a34b | one machine | `--for 70s --seed 304 --receivers 15 --rate 15000 --timed` | 1,005,572 | 514 ms |
| 4be0076 | one machine | `--for 90s --seed 401 --receivers 24 --timed` | 402,627 | 695 ms |
| af746e3 | one machine | `--for 70s --seed 402 --receivers 20 --random-tuning`; 26 returns from a lost disk | 270,808 | |
| af746e3 | one machine | `--for 70s --seed 403 --receivers 24 --timed`; up to 31 neighbors, 26 returns from a lost disk | 305,965 | 698 ms |
| af746e3 | one machine | `go test ./audit` | 42,819 | |
| af746e3 | eight machines | 125 s, seed 411, 18 receivers, the `tidewater` program, `--timed`; 11,975 lock calls | 525,558 | 191 ms |
| af746e3 | eight machines | 125 s, seed 412, 18 receivers, random tuning; 1,357 lock calls | 506,037 | 1,778 ms |

Seeds 302 to 403 also had `--hold 2s`.

On eight machines each run had splits both ways, one way and three ways; a power cut of receivers; three power cuts
of all cores at once, one of them with slow disks and packet loss and followed by three old or empty disks; and three
more such disks with the only other witness cut off. There the six waited, and `status` named the seventh. The cuts
drop unsynced writes but leave `/dev/shm`, so the marks were removed by hand to stand for a reboot. Where they were left,
no core found its log shorter than its mark: what it had synced was there.

## A rolling upgrade

This promise takes two versions, so `go test` cannot hold it. `audit run --earlier` upgrades nodes among all its other
faults, and is counted [below](#a-wider-check). The runs here use the `tidewater` program itself: `tidewater dev` of the first
release (219af10) started seven cores and 18 receivers, and `audit record` offered 6,000 commands a second. Each node in
turn got SIGTERM and was started from the new program, with `status --check` before the next. Every promise held, with
`--timed`. Afterwards `verify` passed on every core, and both versions' `submit` and `tail` worked.

| to | clients | order | also | commands | slowest owed delivery |
| --- | --- | --- | --- | --- | --- |
| 94432f9 | 219af10's | cores first | | 329,362 | 115 ms |
| 5ff624c | new | receivers first | While versions were mixed: the leader killed three times; an old and a new core emptied together, three times; six receivers killed, twice | 606,682 | 146 ms |
| af746e3 | 219af10's | cores first | The same | 313,799 | 105 ms |
| **d0ddc4d** | new, and 219af10's `submit` and `tail` | cores first | The same, at 2,000 commands a second | 240,939 | 176 ms |
| **d0ddc4d**, from ceb12b9 | new, and ceb12b9's `submit` and `tail` | receivers first | The same | 201,405 | 250 ms |

Two such runs to 2e06b0d gave no verdict. Every node was upgraded and passed `status --check`, but that outlasted the 52 s
of load, and the records were not kept. Other work was saturating the machine (a load average of 100), which is the likely cause.

## A second look at the check

Two changes were made to the check before its first commit, so neither has a diff. A later reading, again without the
protocols' code, judged them by what the check could still catch. Both had cost something.

**The short test's load, lowered to 300 commands a second to fit two cores.** Faults and checks are the same, but a run
was 3,028 commands long, against 23,862 at the default of 3,000. Both planted defects above were found at 300. But no
client got as far as the retry window of 8,192, so *expired* was never seen, and a pipeline had a command or two in
flight. More load is no repair: with the checker's window raised by one, which stands for a product whose window is one
short, the run passed at 3,000 too. Now one client sends 8,193 commands at once every few seconds, and retries the two
at the edge. The same plant is caught at 300, and the test fails if it sees no *expired*.

**The rule for a minority, which no longer counts deaf cores.** The correction is right: a deaf core passes commands on,
and a true majority commits them. But it dropped a true part of the old rule with the false one. A deaf core cannot
learn of that commit, so it must not acknowledge it, and nothing checked that. Now `checkDeaf` does. The rule had also
covered only JSON callers in a split, and now covers the Go clients on the minority's side as well.

The same reading found and closed these gaps:

| gap | now |
| --- | --- |
| With three receivers most neighbors are cores, so relaying was hardly checked | `--receivers`, a test with 15, and faults aimed at the busiest relays |
| The embedded receiver bypassed the proxies, and so could feed receivers that were "cut off" | It is behind them |
| A returning core was asked only by chance, and with the witness hidden its first vote was looked for only after the heal | It gets retries and reads every 20 ms, from its start until it votes |
| A page's "trimmed" error and its epoch were ignored | Both are checked |
| No disk was damaged | Bits are flipped in up to three cores' logs |

Left: the checks of deaf cores and of stranded Go clients have failed only on doctored records, not on a planted defect.
The short tests owe few or no timely deliveries, since some fault is nearly always in force, so the 2 s rest on long
runs with `--timed`, and on the lab.

**The other tests.** Every line that a test lost between 219af10 and af746e3 was read. No fault test's limits, timing,
workload or seed were loosened. Tests went only with the code that they tested, and the guide's test of a backup lost a
restart that had made it easier. The new `TestAShortageOfProcessorTimeEndsWithItsCause` at first ignored all violations,
where only lateness during the shortage is excused. It now excuses only lateness in the first half of its run (27d0b95).

## A wider check

At ceb12b9 the promises were listed anew, from the interface and the docs, and compared with what the check did. It had
found no fault in the product in eleven million commands, and the list showed why that said too little:

| never tried | now |
| --- | --- |
| A core never refused for lack of space, so hardly a command was refused after a client had numbered it | Disks run short, recover and run short again, while cores restart. Writes and syncs fail, and syncs hang |
| Every fault ended by the clock, so a majority that committed nothing meanwhile passed | Such a fault lasts until a new client has committed. Also with just four cores restarted, in a chain, and after vouching |
| The load never stopped, so later commands pushed the last ones through | Lulls, in which every receiver must reach the last acknowledged index |
| Backups, restores, retention, forgotten clients, renewal, revocation, roles, 3 and 5 cores, two versions | Each among the other faults |
| gRPC, the command line, lent batches, an index that is yet to come, a command ahead of its turn | Each has a user |

A restore could be checked in one record with an epoch on every entry, or in two. It has two: the second begins as the
first one cut back to the backup, with the later commands marked as lost. All checks then apply unchanged.

**What it found.**

| fault | seen as | fixed |
| --- | --- | --- |
| `Submit` called a command unknown, under a name. The cores then refused it for lack of space, and the client gave its number to the next command. A caller that resumed under that name was told the other command's index | One name for two commands, twice in the first minute-long run with short disks (seed 502) | 79bf488 |
| A core that returned with its disk from before a restore did not vote, and said why, but served the undone history without end | `tail` of that core printed commands that no other node had | 609d886 |
| A core of ceb12b9 called a command early whose turn had come, with the verdict on an older attempt | Once, in a run with two versions (seed 608) | Before that run, in fcf45cd. That release's docs allow it, so runs with `--earlier` count *early* as unknown |

By hand, these were right: positions of each earlier epoch after three restores from different backups; one core restored
by mistake; cores restored from different backups; the largest indexes and sequence numbers; a trim beyond the end.

**Runs.** One machine, held to three to six of its threads, unless the row says otherwise. Commands are those before the restore; faults are of both
records. Every promise held, but for seed 608 above and two [faults of the check's own](#wrong-guesses).

| commit | run | commands | faults | slowest owed delivery |
| --- | --- | --- | --- | --- |
| 05e1190 to eee8ce5 | 48 runs of 100 to 160 s, through all the flags but `--timed`; 15 with random tuning; 1,516 returns from a lost disk | 11,396,156 | 21,284 | |
| **d0ddc4d** | `--seed 1101 --for 75s --hold 2s --receivers 12 --rate 2000 --timed` | 264,670 | 126 | 2,498 ms, [with no majority](#wrong-guesses) |
| **d0ddc4d** | The same, once the check knew when there is no majority | 256,704 | 139 | 589 ms |
| **d0ddc4d** | `--seed 1104 --for 80s --hold 1s --receivers 8 --rate 1000 --random-tuning` | 147,853 | 207 | |
| **d0ddc4d** | `--seed 1105 --for 80s --hold 700ms --rate 1000 --heavy --retain-age 30s` | 153,488 | 249 | 829 ms |
| **d0ddc4d** | `--seed 1106 --for 60s --hold 700ms --rate 600`, `--earlier` 219af10. At the lowest priority beside another run, the earlier `status` once took 2.2 s | 120,348 | 183 | 559 ms |
| **d0ddc4d** | `--seed 1107 --for 50s --hold 500ms --rate 600 --random-tuning`, `--earlier` ceb12b9 | 75,389 | 242 | |
| **5d6efb4** | `--seed 1110 --for 55s --hold 1500ms --receivers 12 --rate 2000 --timed` | 183,789 | 132 | 611 ms |
| **5d6efb4** | Eight machines, 135 s, the `tidewater` program, `--timed` | 605,851 | 9 | 480 ms |
| **5d6efb4** | Eight machines, 140 s, random tuning | 493,654 | 8 | 1,879 ms |
| **2e06b0d** | `--seed 1121 --for 55s --hold 1500ms --receivers 12 --rate 2000 --timed` | 165,882 | 118 | 748 ms |
| **2e06b0d** | `--seed 1122 --for 55s --hold 700ms --receivers 8 --rate 1000 --random-tuning` | 97,723 | 196 | |
| **2e06b0d** | `--seed 1124 --for 45s --hold 500ms --rate 600`, `--earlier` 219af10 | 97,358 | 212 | 714 ms |

The eight machines were virtual (AMD EPYC, a tunnelled network): seven of 2 cores, each with a core and two receivers, and
one of 8 with the recorder and four receivers. Both runs had a split both ways and one way; three real power cuts of all
seven, one of them with slow disks and packet loss and followed by three old or empty disks; three more such disks with
the only other witness cut off; and all seven file systems filled to their last 60 MB, so that submits were refused. In
the first, two were also filled to the last byte. Those cores exited and came back. Afterwards `verify` passed on 13 of the 14
folders, and was started too soon on the other, which its killed core still held.

**What no run shows.** They have at most 25 receivers and no wide-area caps, so they say nothing of the 2 s in a large
fleet. They leave out retention by size, fair shares, the limits on calls and memory, a receiver that forges blocks or
tries to vote, expiry, new TLS keys, one core alone, and `dev`, `demo`, `lab`, the page and the metrics.
[The guarantees](../../docs/guarantees.md) name other tests for those. On eight machines, a returning core's index was not
sampled when it first voted. A core with a disk from before a restore still answers from it until it meets another core.

## The runs at 1f33150

These followed changes to the catch-up of cores and receivers, the resetting of stuck connections, and the taking back of queued
blocks. Two of ten failed. Neither was run again before [its cause was fixed](#the-runs-at-e9634cb). No command was lost, reordered or repeated in any.

Runs on one machine had `--for 150s`, and went up to three at a time beside a simulator at the lowest priority, at load averages of 24
to 78 on 32 threads. Commands are those before the restore; faults and the slowest delivery are of both records.

| seed | run | commands | faults | slowest owed delivery | outcome |
| --- | --- | --- | --- | --- | --- |
| 9100 | The defaults | 695,622 | 192 | 1,946 ms | held |
| 9101 | `--random-tuning --receivers 20` | 550,932 | 197 | | held |
| 9102 | `--heavy` | 589,680 | 183 | 478 ms | held |
| 9103 | `--cores 3` | 607,132 | 218 | 170 ms | held |
| 9104 | `--cores 5 --retain-age 20s` | 595,405 | 194 | 569 ms | **failed**: a backup |
| 9105 | `--crowd` | 616,429 | 200 | 548 ms | held |
| 9106 | `--earlier` 219af10 | 623,377 | 187 | 1,166 ms | **failed**: a stuck receiver |
| 9107 | `--timed --receivers 12` | 628,733 | 199 | 1,592 ms | held |
| 9110 | Eight machines, 190 s, the `tidewater` program, `--timed` | 839,751 | 11 | 812 ms | held |
| 9111 | Eight machines, 190 s, random tuning, under which the 2 s are not promised | 679,451 | 11 | 2,154 ms | held |

**A receiver stopped delivering (seed 9106).** It ran the new program, and had followed the restore. It was paused as a blackout with
lost disks began, and its reader never got past index 383,858, while the cores and the other two receivers reached 510,911. Once
it ran again it took a revocation, and told a new reader that the oldest index was 488,341. But it gave the first reader neither a
command nor an error, and the new one no command. Ninety seconds after the last fault it was "waiting for word from a majority of
the cores". It was a fault of the product, older than that commit. A receiver that rejoined without the newest block took its
reader's index for one yet to come, and was sent no ticks. The next command would have ended the wait, but the load had stopped.
`TestAReaderThatComesBackAfterAPauseIsFedInAnIdleStream` reproduces it, and e9634cb fixed it.

**A backup was read as ending at 0 (seed 9104),** where its core had had 276,503. This is probably the check's fault. A trim moved that
core's oldest index to 284,008 about 90 ms before the backup ended. A backup that a trim overtakes prints `commands  none; the next
is N`, and the check read only `commands A to B`. On a `dev` cluster, 2 of 14 backups that raced a trim ended so, with N past
all that they owed, and passed `verify`. The failed run kept neither that backup nor its output, so this is not proven. Since ec81041 the
check takes such a backup to end at N − 1.

The eight machines were laid out as at 5d6efb4. Both runs had splits of two and three sides and a one-way one; three real power cuts of all
seven cores, one of them with slow disks and packet loss and followed by three old or empty disks; three more such disks with the only
other witness cut off; a power cut of three cores that returned over links of 40 Mbit/s and 60 ms; and file systems filled to
their last 60 MB. Marks were removed to stand for reboots. The recorder's machine was never cut off or slowed, so receivers could be fed
around the thin links, and those behind them owed no timely delivery. `verify` passed on all 14 folders.

## The runs at e9634cb

Every promise held in all ten, and each was run once. Runs on one machine had `--for 150s` and a virtual machine of 4 cores to
themselves (AMD EPYC). The columns are as above.

| seed | run | commands | faults | slowest owed delivery |
| --- | --- | --- | --- | --- |
| 9200 | The defaults | 622,426 | 196 | 580 ms |
| 9201 | `--random-tuning --receivers 20` | 338,569 | 141 | |
| 9202 | `--heavy` | 559,140 | 183 | 1,299 ms |
| 9203 | `--cores 3` | 619,630 | 212 | 564 ms |
| 9204 | `--crowd` | 568,689 | 178 | 792 ms |
| 9205 | `--timed` | 641,216 | 195 | 509 ms |
| 9104 | `--cores 5 --retain-age 20s` | 627,843 | 200 | 461 ms |
| 9106 | `--earlier` 219af10 | 584,616 | 180 | 487 ms |
| 9210 | Eight machines, 190 s, the `tidewater` program, `--timed` | 858,854 | 11 | 790 ms |
| 9211 | Eight machines, 190 s, random tuning, under which the 2 s are not promised | 672,617 | 11 | 2,026 ms |

The eight machines had the layout and the kinds of faults of the round before, with the same limits. `verify` passed on all 14 folders.

A seed does not fix the timing, so seeds 9104 and 9106 say little about the two fixes. Nothing shows that a trim overtook a backup
this time, or that a receiver returned to an idle stream. The unit test holds the fix to the receiver.

**Was ec81041 as strict as the check before it?** Not quite. The old check failed every empty backup of a core that had had a command,
right or wrong. The new one wants it to go on past all that was owed, and wants a trim or the retention to cover all before that. For a trim,
that is the promise. For the retention, it looked only at when the last command was first sent. A command that is retried through an outage
is older than those ordered before it, so an empty backup that lacked young commands could pass. A doctored record showed that. Now each command that no
trim covers must be old enough. The runs above were judged before this change, which can affect only a run with `--retain-age`.

Left, as before ec81041: where a backup with commands begins is not checked, except by restoring the last one. A reader's "trimmed" error is
still judged by the age of the last command that is gone.

## Wrong guesses

- **A deaf core is not a minority.** The first version reported four commits "by a minority" during a one-way cut. It
  drew the direction at random and treated both alike. A core that can send but not hear still passes its clients'
  commands to the majority, which rightly commits them. The two directions are now separate faults, and only mute cores
  count as a minority.
- **The race detector does not fit two cores.** Eleven instrumented processes and their load saturated two shared
  cores, and for 90 s not all cores answered a status call within 2 s. No race was reported. The test is left out of
  race builds; `go run -race ./audit run --rate 300` runs it on a larger machine.
- **Waiting for all cores to vote before each loss of a disk** kept within three lost disks, but never interrupted a
  recovery. A further fault now strikes the same three cores over and over.
- **A receiver that never answered again** (94432f9, seed 303) was the check's own fault. A draft gave the embedded
  receiver's proxy its own address, so it dialed itself until the recorder had no file descriptors left, and another
  proxy stopped accepting without a word. A shortened run showed it 30 times in 30, once proxies reported that. They
  still do, and a stuck run now keeps the stacks of all its processes.
- **A flipped bit is a lost disk.** One core voted at once after a flip, 22 indexes behind (seed 502). It had just been
  restarted, so its last segment was short, and a flip beyond its mark loses nothing. One bit is now always flipped
  before the mark, so a core that overlooked damage would still be caught.
- **The second record knows every trim.** Readers that start before a restore meet what was trimmed, or aged out, in
  the old epoch (seeds 502 and 714). The first record checks that; the second excuses it until all nodes have followed.
- **Faults that each leave a majority leave one together.** At d0ddc4d, five commands reached all 12 receivers up to 2.5 s
  late (seed 1101). Six cores were joined only through the seventh, and ten further links between cores were cut one way;
  the seed gave those links again. With them, 21 such layouts were tried: the cores committed within 1 s in the 19 that
  have a majority, and not at all in the other two. The run's logs fit one of those two, though its record does not name
  the core in the middle. The check now works out from its cuts when no majority is left, and owes no delivery then.

## The code against what it relies on

Read against Go 1.26.8 (`net/http`, `crypto/tls`), Connect 1.21.1 and the manual page of `statfs`.

| relied on | mismatch | fix |
| --- | --- | --- |
| `connect.WithReadMaxBytes` | It bounds memory, but reads an overlong message to its end. A request of 1 GiB was read whole, in 7 s, before it was refused | Bodies end at 8 MiB, except `Pipeline`'s (291d123) |
| The same | It inflates a gzip message to its end, too | Submits take no compression (291d123) |
| Cancelling an HTTP/2 call | The connection stays in the pool. A subscriber that gave up on a silent node after 2 s went back to the same connection for 30 s | The client's pings drop it after 4 s (038bedb) |
| TLS alerts | Any alert counted as a refusal of the credentials, and could end a subscription. A spoiled record also causes one | Only alerts about certificates do (038bedb) |
| `statfs` | Free blocks are counted in `f_frsize`. `f_bsize` can be [256 times that](https://github.com/cockroachdb/pebble/pull/1072), and a core would fill its disk without refusing | 7b660c9 |
| `fsync` of folders | A data folder that an operator, or the saving of revocations, had just made had no synced name | 7b660c9. Seen with `strace`; no test can see it |

Found in order: write, sync, rename and the folder's sync for every file of the log; a failed sync is never retried;
short and interrupted writes; the raw socket calls, with deadlines, `EINTR` and the end of the stream; the options that
accepted sockets inherit; the checks of certificates at both ends.

Left as they are:

- Only accepted sockets have a `TCP_USER_TIMEOUT` (ff43279), and keepalives do not run while data is unacknowledged. A dialed connection that no protocol
  watches, to a machine that vanished in mid-write, stays until the kernel gives up. The limits on connections bound it.
- A node's HTTP/2 window is the same for a connection as for one call. A `Pipeline` call that is being held back can
  therefore delay other calls on its connection.
- Connect also reads an overlong `Pipeline` message to its end, and the calls other than submits still take gzip.
  Either costs time but no memory, and takes valid credentials.

## What a run does

| | |
| --- | --- |
| writers | Pipelining clients, one of which crashes and resumes; one that gives up early; one that floods, and then retries on both sides of the window's edge; JSON callers that send each command to two cores at once, send ahead of their turn, resend old commands, or have no id; a gRPC pipeline; `tidewater submit` |
| readers | One on each receiver; two applications that crash and resume, one with an embedded receiver; short readers from any index, also over gRPC and `tidewater tail`; readers that sleep on a lent batch; JSON pages from any node; three holders of locks and three of leases, whose histories go to [Porcupine](https://github.com/anishathalye/porcupine) |
| snapshots | Published in Go and with a plain PUT, some cut short, ahead of the log or of another epoch; loaded from any node in Go, gRPC and JSON. Whenever all cores are ready, one must have the last that was acknowledged |
| cores | Killed, terminated, paused, split off, mute, deaf, joined through one core or in a chain; power cuts; a blackout that ends by vouching. A fault that leaves a majority of voting cores lasts until they have committed. No delivery is owed while the faults together leave none |
| disks | Up to three old or empty ones, also in a blackout, again in mid-recovery, or with the only other witness of some commits cut off; flipped bits; too little space; writes that fail; syncs that fail or hang. A core that returns gets retries and reads until it votes |
| mistakes | Up to three cores of the running cluster are restored, or formatted; a backup is copied into a data folder |
| meanwhile | One core's clock, at first the leader's, jumps by up to ten years either way. Receivers are killed, terminated, paused and cut off; the busiest relays are paused, mute or deaf; single links are cut, slowed and reset; the load stops for a while; the log is trimmed and backed up; credentials are renewed, revoked, and used for calls that their role may not make |
| at the end | All cores lose power. Every node must then serve the whole order, from the oldest index left, and refuse what was revoked |
| then | The last backup is restored, under readers and clients of the old history and with some receivers cut off. Some cores return with their disks from before it. Faults go on for another quarter of the time, in a second record |
| last | Copies of all disks are put back, the backup is restored twice, and all cores are formatted again. Each time every node must serve the new history, and refuse a position in the one before |
