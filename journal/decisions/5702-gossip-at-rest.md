# Gossip at rest

**Problem.** An idle depot moved 3 to 5 GB a day, on a line that may be metered. Most was filler. But heartbeats alone, on 14 links every 2 s, come to about 500 MB, and
so do the probes of four quiet parents. 100 MB a day is 1,160 bytes a second, or four small packets with their acknowledgments.

**Invariant.** When commands come again, a node is no worse off than if whoever died in the quiet time had died that moment.

## Choice

After 30 s without a command a node sends no trains. If its ticks come and its lanes are fed, it also rests, and says so in its Status. A link whose two ends rest has a heartbeat
in 5 minutes and no probes. The first command rouses every node over all links, and each probes its parents at once. A tick that is 0.25 s late wakes a node too.

The median of twelve depots in network namespaces, in single runs:

| step | MB a day |
| --- | --- |
| v0.5.0, by the study | 3,000 to 5,000 |
| Rest, with a heartbeat in 2 minutes and one dial a minute at most | 119 |
| Also one heartbeat in 5 minutes, no ticks with them, and TCP's probes from one end in 45 s, in place of both in 15 s | 56 |

Two fifths of what is left are the tick, which the promise to say "stale" within 2 s needs. Over a third is the report.

The worst delivery in ms, over six seeds, of 60 simulated receivers in three regions. The fault comes 0.1 s before a step from nothing to 1,000 commands a second:

| fleet, fault | never rests | rests, and nobody rouses | rests |
| --- | --- | --- | --- |
| Open, none | 22 | 30 | 30 |
| Open, 30% of the receivers die | 287 | 1,270 | 69 |
| Open, three cores die | 614 | 1,262 | 516 |
| Open, a region's cores are cut off | 388 | 1,643 | 411 |
| Hubs, none | 23 | 23 | 54 |
| Hubs, 30% of the receivers die | 467 | 1,688 | 386 |
| Hubs, three cores die | 385 | 1,463 | 144 |
| Hubs, a region's cores are cut off | 383 | 1,301 | 128 |

## What failed

- **A depot that loses all its links at rest** is roused by nobody. It waited for the tick, then 0.4 s for answers, then 0.5 s before it called again: 1.1 to 3.6 s
  for a command at the moment of a change of address, in 30 runs in virtual time. The wait for the tick now stands for the other two, which gives 0.5 to 1.4 s. A depot that
  never rests takes 0.8 s. This is the price of the design.
- **I read the first such figures wrongly.** They were those of a reader that began at index 1 after the change, and had hundreds of empty blocks to fetch.
- **That showed a hole beside it.** A depot that reaches only hubs, and has missed only empty blocks, did not count as behind. So it took no tunnel, had no live track, and was stale
  until the next command. It now counts.

## Weighed, not built

- **Longer timers in a quiet stream, with no word on the wire.** A neighbor of v0.5.0 closes a link after 8 s of silence. With the word, such a link simply stays as it was, at its old cost.
- **A tick from the cores with the first command.** It goes down one tree, so the dead stop it.
- **Reports as differences** would save about 8 MB a day.

## Left

- A relay pays about 22 MB a day for each child to which it passes the tick.
- An uplink that changes during a rest is found out by the first pieces, and by the trains that begin again with them.
- One command every 30 s keeps a fleet awake, at the old cost. So does a reader that stands still behind the stream, for its own node's links.
