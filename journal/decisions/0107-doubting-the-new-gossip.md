# Doubting the new gossip

The fleet simulator has one reader on each node, no trimming, and only four ways for a neighbor to be bad. So the rebuilt
machine was read for what it assumes, and each doubt became a test on a small rig (`internal/gossip/rig_test.go`), where a test can
also play a neighbor. All times are simulated.

| doubt | before | the wrong assumption, and the change |
| --- | --- | --- |
| A hint names a trimmed block | The reader waited for ever | That a wrong hint is always disproved by its block. A hint that nobody can serve is now dropped, and a core's replaces any other |
| Readers at more than 32 places | The live reader waited 1.06 s, the others got 55 to 72% of what they could take, and a quick one beside 100 did not get 1,000 blocks in a minute | That the oldest track is the one to close: it is the live one. A track that has fetched all it may goes first, since its readers have blocks to go on with, and turns go by the longest wait |
| A neighbor reads at 50 places | Another laggard got nothing, and the core read its log 64,000 times a second | That what is loaded stays until it is sent. Read-ahead now shrinks with the feeds, and a child has at most 20 evicted pieces a second loaded again. Though the other lies about its queue, the laggard gets 13%, or 6% with blocks of 2 MiB |
| Requests for runs that do not exist | A reader got 25 blocks of 1,000 in 3 s | Failed loads counted against the 64 that may be under way |
| Runs that overlap | Over a quarter of the random runs hung | A finished lane still said that it was fed, and a source's toll on runs kept children going round such parents |
| A reader at index 2^56 | It was given a snapshot's chunks | A chunk's first index is its number |
| A relay leaves | Its last child moved after 690 ms, of the 1 s that it waits | Children looked only at their next review. Now under 400 ms |
| Neighbors whose readers of a run crawl | A quick reader took 6 s, and after a retuning never ended | That a stall ends with a move. Each move reset it, so the lane went round parents that all waited. One that is left after a second with nothing sent is now penalized: 2 s |
| The applications on all relays stall | A live reader below them waited 1.96 s | That a lag of 300 ms drives children off. A relay that is about to be held up now tells of the greatest lag: 0.87 s |
| History on a long, thin link | A standing queue of 200 ms | A piece's own time was taken off the queue. That often left 0, which doubles the window. It is now added to the target: 22 to 60 ms |
| A receiver's own line or host is too slow | 30 to 55 moves in 20 s, and 80 to 96% of what it could carry | Its lanes drift apart, and the parent of the last was blamed. No move is made while all parents' pieces meet a queue: 90 to 98% over 20 runs of 36 s, one of them just under. Over 16 s it was from 87%, as its lanes fill their read-ahead. It is 88% on a quarter of the processor time, where heartbeats weigh more |

Turns by child and lane (be139fc) gave that laggard half while history waited for the uplink. They went when the windows alone came to
share it. A wait of 500 ms for each feed whose piece was evicted also hit the laggard, which then got 4%.

The three changes to penalties, lags and windows left the wide draws as they were: 26 of 150 late, against 30.

## What held

Pieces: no second cut of a body verifies, because the number of parts is signed and fixes the tree. Memory stayed within its
bound against a parent that pushed 600 MB unasked. 266,000 fuzzed pairs of messages and 1,500 random runs found nothing more.

## Receivers that nobody can dial

In fleet-night, with the busiest relays killed:

| receivers | cannot be dialed | p99 | copies from the busiest core |
| --- | --- | --- | --- |
| 150 | 90% | 51 ms | 20 |
| 150 | all | 22 ms | 26 |
| 1,000 | half | 47 ms | 5 |
| 1,000 | 90% | 4.1 s | 50 |
| 1,000 | all | 7.6 s | 59 |

Two such receivers can never link, and a node takes 128 links. So the last row cannot work. Whether the one before it could is not known.

## Left alone

- A Find makes a receiver walk all its pieces. That is a few thousand as a rule, but can be 200,000 while it catches up on tiny blocks.
- A core that has trimmed the blocks before one signs it with no skips. A lane that comes from those blocks cannot use that copy, and
  while the node holds it, refuses a better one. No test could make this last: eviction ends it.

## Bounds that were put back

Three tests had been loosened while the gossip was young. After the changes of [entry 104](0104-whose-fault-a-delay-is.md) they pass as first
written, and are strict again: a gap of 500 ms behind stalled readers, no duplicate when a relay leaves, and 90% on a quarter of a host.
A fourth is still loose. Beside a neighbor that reports no queue, a laggard should get a sixth of the uplink. It gets 6 to 13%, and the test asks for a thirtieth.
