# A window for each link, and no scheduler

## The problem

A parent must not queue more than a link can carry, or control messages and live pieces wait behind history. It must also not
hold back a stream that the link can carry.

## Options

| option | result | kept |
| --- | --- | --- |
| A window for each link that follows the standing queue, as the child reports it after checking the piece | A full line, a full link and a short processor all look alike | yes |
| Above that, one scheduler for the node: a gate on its own backlog, and the earliest deadline first (f9950c8, removed in 06b4a2b) | No scenario gained. With it, and with statuses and credits sent at every change, a node that was behind cost 1.37 times the processor time for each byte; without them, 1.09 | no |
| Tight credit, so that a child paces its parent | No gain, and lanes starved each other on long links | no |
| A fixed floor of 300 to 500 ms of the stream | No gain | no |
| Fewer Acks on calm links ([entry 98](0098-what-wakes-a-receiver.md)) | 7% less processor time at night, and four tests broke | no |

So the principle of one scheduler for each node is replaced. History aims at a queue of 10 ms and the stream at 20, and that alone
makes history give way wherever the two meet.

## Wrong guesses

- **A delay is a queue.** On a link of 200 ms that loses 1% of its packets, nearly every piece waits a round trip for a resend. The
  window took that for a standing queue and closed to one piece for each lane, so a region could never catch up. A delay of up to
  about two round trips now leaves a floor of four round trips of the link's own lanes. The price is that history can keep a queue of
  about a round trip on a thin, long link.
- **A fresh piece never needs to wait.** It had a floor of 2 MiB. On an uplink of 10 Mbit/s, a 1 MiB command then put the node's own Acks
  behind a second of data, and closed its parent's window. The floor now holds only while the node's backlog is under 100 ms.
- **A longer route is a queue.** A route that has become longer shows in both directions, and a queue in one, so the common part is taken off.
