# Gossip rests while there are no commands

**Problem.** An idle depot on a line of 20 Mbit/s moved 3 to 5 GB a day: trains of filler, a probe of each parent twice a second, a heartbeat on
each link every 2 s, and a handshake every 16 s. The aim is 100 MB, which is 1,157 bytes a second with all headers.

**Invariant.** Silence counts for nothing only between two nodes that have both said that they are idle, and each tells the other at once when that ends.

## Choice

`rest.go`. A node is idle once ticks have shown no command for 20 s. It stops probing its parents only while all its neighbors are idle too.
So a block wakes a node, that wakes the probes of its neighbors, and those find a dead parent in one timeout. A parent that carries the ticks is missed after 1.25 s.
A node of v0.5.0 never says that it is idle, so its links, and its neighbors' probes, are as they were. The flag shares a byte of the Status. At first it was a last field that was left out while false, but a later version's fields were then read in its place, and its nodes were shunned.
So a fleet with commands sends the same bytes as before.

These were weighed, and not built:

| option | why not |
| --- | --- |
| Longer timers for all | A node of v0.5.0 closes a link after 8 s, and a dead parent would be found only by a tick |
| Wake when a neighbor is awake | Two nodes would keep each other awake for ever |
| Pass on the newest index in each Status | It is not signed, so one liar would keep the whole fleet awake |
| Wake fully at each late tick | 20 s awake cost 1 MB, and a line that loses 0.5% loses 400 ticks a day |
| Rarer ticks | A reader must know within 2 s that it is cut off |

## What each change gains

Twelve real depots and three cores in network namespaces. The figure is the median depot's MB a day, in and out, one run each. Each row has those above it.

| change | MB | run |
| --- | --- | --- |
| No filler, probes, contacts or exploration; heartbeats every 2 minutes | 113, 112 | 120 s, on overloaded processors |
| An idle node does not announce its host delay | 102 | the same |
| Heartbeats every 5 minutes, and without a tick, which drew its signer's warrant along | 99 | the same |
| The same program | 69 (69 to 79) | 330 s, with the other work at a lower priority |

On the overloaded processors ticks came late, and depots changed parents and passed ticks on. By the sockets' counters, what is left is about 23 MB of TCP's keep-alives
on 15 links, 22 of ticks and 20 of reports to a core. A depot pays about 22 more for each child in the first lane.

In the simulator a receiver of `broadband.yaml` without commands gets 1 message a second, for 31.

## The first command

On 100 random simulated fleets, a third of them with hubs, relays and sometimes a core lost power 0.01 to 8 s before the first command. None was late.
The worst wait of a run had a median of 46 ms, as before, and a 90th percentile of 108 for 351: the neighbors' word brings the probe forward. The worst of all was 963 for 562, in a
fleet that lost three of its six hubs. I did not trace that one.

Ten real depots rested for 30 s, and then the busiest lost power, 0 to 3 s before some commands. That ran four times each with new nodes alone, with three depots
of v0.5.0, and with those and cores of v0.5.0. The longest wait was 245 ms, and no depot said that it was out of touch.

## Traps

- **Any piece that a node keeps is a sign of commands.** A core loads its last blocks from the log again and again for children that wait in other lanes, so it never rested
  unless those were empty. Only what is published, taken or sent counts.
- Empty blocks do not time the uplink. One that is held up would cut the estimate, and no train would mend it until morning.
- A round trip that spans a rest is mostly the drift of two clocks: 100 parts in a million are 30 ms in 5 minutes. It is not taken.

## Left

A depot with a neighbor of v0.5.0, or one that serves history, goes on probing its parents. One command in 20 s keeps the whole fleet awake, at the old cost.
