# Doubting the new gossip

The fleet simulator has one reader on each node, no trimming, and only four ways for a neighbor to be bad. So the rebuilt
machine was read for what it assumes, and each doubt became a test on a small rig (`internal/gossip/rig_test.go`), where a test can
also play a neighbor. All times are simulated.

| doubt | before | the wrong assumption, and the change |
| --- | --- | --- |
| A hint names a trimmed block | The reader waited for ever | That a wrong hint is always disproved by its block. A hint that nobody can serve is now dropped, and a core's replaces any other |
| Readers at more than 32 places | The live reader waited 1.06 s, the others got 55 to 72% of what they could take, and a quick one beside 100 did not get 1,000 blocks in a minute | That the oldest track is the one to close: it is the live one. A track that has fetched all it may goes first, since its readers have blocks to go on with, and turns go by the longest wait |
| A neighbor reads at 50 places | Another laggard got nothing, and the core read its log 64,000 times a second | That what is loaded stays until it is sent. Read-ahead now shrinks with the feeds, an evicted piece is loaded again at most twice a second, and turns go by child and lane. The laggard gets half, or a tenth with blocks of 2 MiB |
| Requests for runs that do not exist | A reader got 25 blocks of 1,000 in 3 s | Failed loads counted against the 64 that may be under way |
| Runs that overlap | Over a quarter of the random runs hung | A finished lane still said that it was fed, and a source's toll on runs kept children going round such parents |
| A reader at index 2^56 | It was given a snapshot's chunks | A chunk's first index is its number |
| A relay leaves | Its last child moved after 690 ms, of the 1 s that it waits | Children looked only at their next review. Now under 400 ms |

Two tries were dropped, each on one seed that may have been chance. Turns by child alone gave a child with four lanes as much as one with a single lane, and one point of the sweep no
longer recovered. A flat wait of 500 ms after any eviction also hit honest children, and a returning region took 6.2 s.

With the turns by child and lane, a returning region catches up in a median of 3.9 s over 56 seeds, against 3.6 s before. The
seeds range from 2.8 to 6.2 s, so that may be noise.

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
- A reader of a run, among neighbors whose readers crawl, took 6 s where 2 would do. Penalizing each parent that had
  nothing to send for a second cured that, but it is a rule for one case.
