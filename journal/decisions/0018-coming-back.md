# When a majority comes back

*Parts of this design were replaced after 265f100: see [91](0091-a-cursor-for-late-cores.md).*

## Problem

`lost-disks.yaml` had commit gaps of 427 to 731 ms, where a failed leader costs 100. None was at a failure. The long ones
begin when a cut heals or four cores restart: from that instant commands count as waiting, and the cores have no
connections, no leader, and logs that are seconds apart.

## Where the time went

From traces of the three such moments, cut out into a scenario of 30 s.

| cause | cost, ms | now |
| --- | --- | --- |
| A dial started every 200 ms | up to 200 | Every 50 ms while a core lacks a majority |
| Payload connections were dialed only once the control connection stood, and answers sent before then were lost | 60 to 140, and a retry | One is dialed alongside; an answer waits for it |
| No core is fit after an outage, so the best placed one was asked to lead, though it had 580 slots to fetch first | 190 | The heir is among those that are up to date |
| Missed slots took a round trip for their values, and one for each 4 MB of batches; 125 ms more if only their maker had them | 200 and more | A core that missed 128 slots asks for blocks. Its clients are answered from those |
| A restart scanned its last segment, and replayed up to 128 MiB | 120 and 80 | The scan copies no batches that it will drop. Checkpoints come every 32 MiB |

Dialing everything at once is no cure. That was the first design, and on a machine short of processors the overlapping
dials of 210 connections starved the handshakes that they waited for (782abd1). So the quick dials are only for a peer
that has been reached before, on two connections, and are given up early.

## Result

Longest gap in ms, one run each:

| | west and the middle rejoin | four cores restart | west rejoins, with two old disks |
| --- | --- | --- | --- |
| 219af10 | 283 | 336 | 421 |
| Quick dials, heir, blocks, checkpoints | 216 | 226 | 575 |
| Answers from blocks; one slot at a time until a majority is up to date | 192 | 264 | 290 |
| The quicker scan (d846236) | 203 | 182 | 250 |

The whole scenario had 246, 241 and 360 at 94432f9, and 117, 190 and 349 at 5ff624c. Two more tries of the last case alone
had 260 and 319. So the last case missed 250 ms, until [the round trips were counted](#counting-round-trips).

Blocks first made the last case worse. Slots had answered some clients as soon as the first of them was applied, while
blocks answered nobody; and the new leader's backlog competed with the catching up.

The gap ends at any acknowledgment, and in the last case the first ones are for commands that had been decided before the
cut. New commands wait longer. The only sure cores there are 70 ms apart, so a dial and a first status take 175 ms, and
14 MB must then reach two more cores before those can vote.

## Counting round trips

A traced build noted every connection, request and block after the last case's heal, in a copy of 13 s. The middle cores
have old disks and reach the west in 40 ms; the east reaches it in 70. Times are in ms, from a dial that worked.

| step | at ceb12b9 | at 1160f73 | the least | what changed |
| --- | --- | --- | --- | --- |
| The middle hears the west | 102 | 100 | 100: TCP, TLS and one way | |
| Its own connections stand | 185 | 90 to 105 | 80 | Quick dials also go to a core that this process never reached |
| It asks for blocks | 237 | 100 to 125 | 100 | It no longer waits to be told that it is heard |
| The east has the first blocks, and answers its clients | 372 | 195 to 220 | 185 | It asks the middle, which is fetching them anyway |
| The middle has all 11 MB | 390 to 410 | 245 to 290 | 185 | One copy crosses, for both cores. No core makes batches meanwhile |
| It votes | 455 to 470 | 260 to 295 | 190 | The last slots and their batches are fetched beside the blocks, not after |
| The west applies a new slot | 493 | 283 to 315 | 210 | |

A dial starts every 25 ms, which adds up to that much. The rate fades to the usual one over 100 s of outage.

The whole scenario then had gaps of 235, 237 and 222, with the three runs at once on a busy machine, and 210 in a run
alone. The last case was 208 to 218 in all four; the two longest were at the other two moments. Three runs in turn at
ccb745b had 208, 231 and 214.

**The gap is under 250 because old commands are answered first.** A new command still waits about 300 ms. The transfer runs
at the link's rate, but 7,500 packets lose one in three of four runs, and that costs a round trip. Votes that skip decided
slots would avoid the transfer. On paper they end at 245, since the first phase and the vote then cross the 70 ms link, so
they were not worth a change to the safety argument.

Wrong guesses:

- **That early blocks mean early answers.** With the blocks at 200 ms the gap was still 330 to 450. No client was listening:
  one whose core has failed waits for any to serve. A core now serves as soon as it hears a majority, and sends no client away
  while nothing is decided. It also holds back its "send again" until it has the blocks. Keeping all cores away until commits
  flow was tried first, and made it worse.
- **That a core which is heard can be asked.** Its connection may open before this core's own. The request was lost, and one
  run had 313. The latest control messages now wait for their connection.

## A core that is far behind

Both western cores were down for 30 s at peak. Each then asked one core for 32 MiB, waited for all of it, and asked again.

| | each core's rate | time to catch up | changes of leader |
| --- | --- | --- | --- |
| One source | 90 MB/s | 21 s | 6 |
| Stripes of 16 MiB from up to four, not the leader (2da3cb9) | 185 MB/s | 8.7 s | 0 |

One run each; the rates are worked out from slots a second. With a source next door the old way already ran at the
line's rate. The changes of leader came from serving: queues to two laggards looked like a full line.

A request counts bytes, not blocks, and a core of the first release must be able to answer it. So a stripe's end is a
guess from the mean block, and what an answer leaves out is asked for anew. Requests have since been given
[a count and a window](0019-thin-links.md#a-region-that-returns).

The simulator with tiny bounds found the first version crawling at one block in 500 ms. One large block from far ahead had
filled the room for early ones. The farthest block now makes room.
