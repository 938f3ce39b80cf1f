# Taking over from a leader

## Problem

A pause or a silent crash of the leader must cost a tenth of what it costs etcd, with no timeout chosen by anyone, and
a quiet cluster must never change leader. The time has three parts: noticing, agreeing to act, and Paxos's first phase.

## What was taken from others

Read in abstracts and excerpts, except for TigerBeetle's file.

| source | taken |
| --- | --- |
| Dynatune (arxiv.org/abs/2507.15154) | Measure on the heartbeats themselves. It shortens detection by 80% but the outage by only 45%, so the election deserves as much work as the detector |
| TigerBeetle, `src/vsr/fault_detector.zig` | Three times the usual gap; clamp each sample, so that no outage is learned; real traffic counts as a beat |
| Lifeguard | A slow observer is the usual cause of a false alarm. Silences are measured on a clock that stops while the core is stalled |
| Omni-Paxos | Partial connectivity deserves tests of its own. It elects a core that reaches a quorum; here statuses are passed on instead, which also covers a chain, where no such core exists |
| QuePaxa | Not built. Hedging needs a different protocol, and the gap targets were met without it |
| hashicorp/raft issue 503 | A leader whose disk hangs. Here the leader's own vote is not needed, so that costs no takeover at all |

## Designs

There is no prepare message. A core that sees a higher ballot promises it, and a ballot may be raised by any core on
behalf of any other. That leaves the choice of design to the policy (commit 5032a7a, removed in 320d6d3):

1. **The heir asks.** Complaints travel to the heir, which raises the ballot once it has a majority of them.
2. **Everyone nominates.** Complaints go to all. Each core that sees a majority promises the heir's ballot unasked. The
   leader names its heir while all is well, so they all pick the same one.
3. **The heir acts alone**, on its own suspicion, as a Raft follower does.

Same runs as in [10](0010-payloads-to-the-cores.md), direct routes, p99 of submit to acknowledgment in the second after the fault, ms:

| design | pause | power cut |
| --- | --- | --- |
| the heir asks | 182, 171, 169 | 160, 167, 174 |
| everyone nominates | 202, 141, 134 | 154, 140, 132 |
| the heir acts alone | 141, 134, 130 | 124, 130, 138 |

The 202 is from the round with a noisy host. Asking costs one round trip to a majority, about 35 ms. Acting alone is
as fast as nominating, but lets one core with a bad link or a stall depose a healthy leader. Nominating gets that speed
with a majority behind it, and was chosen.

## Noticing

- A core's patience with another is three times the usual longest gap between its statuses, and at least five beats. A
  beat is a quarter of the round trip to a majority, and at least 1/200 of the promise. That floor later gave way to
  [one from the leader's own pauses](0015-fixed-timeouts.md).
- At half the patience a core says that it is deaf to the other, and the rest pass that core's statuses on. A cut or a
  stall on one link therefore never grows into a complaint.
- A leader that beats but does not order what a core holds is complained of too. Waiting for disks does not count: a
  new leader would wait for the same disks.

## Wrong guesses

- **The 90th percentile of the longest gaps** put patience at 95 to 140 ms on lossy links, because it learned the
  retransmissions. Those are already covered by passing statuses on. The 75th gives 50 ms.
- **The mean distance to the cores** as the measure of a good leader made central better than east by only 8%, too
  little to move for. The worst distance makes it 30%, and it is the worst placed clients who set the p99.
- **Samples can be trusted.** In the simulator one jump of a clock made a core wait two minutes between batches. Samples
  are clamped to the promise.
