# Setting a core aside

## Problem

One core of seven is away for repair. The region with three loses power and returns with its disks. Six cores run, and nothing commits: the three
rebooted ones need four sure cores, or all six others. The rule is right. Those disks could be old copies, and the three may have committed
with the absent core and no other.

## Options

None was timed: they differ in what they get wrong. Only the last was built.

| option | fails when |
| --- | --- |
| Trust three sure cores once the fourth has been silent for long | The silence is a partition. It is a timeout that can give a wrong answer |
| Remove the absent core, so that the cluster has six | A quorum of six is four too, and so is the number that must vouch. With five, commits would need only three disks |
| One entry in the log that sets it aside, and one that brings it back | Both entries. See below |
| Two entries each way | Chosen |

The plan had been one entry: the absent core's votes count no more, a quorum stays four, and so any three of the other five voters meet every quorum.
On paper that fails at both ends.

- **Going.** Just before the entry, the absent core and the region elect a leader. The three that vouch never hear of it. The region's disks
  come back old, and vote under the earlier ballot. Then the leader's proposals arrive.
- **Coming back.** The entry is decided by four cores, so one of the three has accepted it, but need not know that it is decided. The returned core and the
  region commit. The region's disks come back old, and the three vouch for a history without those commits.

So the entry that changes who counts does not yet relax recovery. A second one does, the *freeze*, and it must be undone before any role changes again.
Each costs one commit. `internal/paxos/members.go` has the argument, which also covers [adding and removing](0161-changing-the-cores.md).

Three is a majority of the other five voters, and that is the rule, not "the voters less a quorum, plus one". The two agree for odd sizes. With six
cores the second gives two of four, and two recoveries of one core could then take the same incarnation.

## The outage that it must not add

This section understates the loss, and [184](0184-one-quorum-struck-out.md) replaces the design that had it.

A core that is set aside is up for a moment before it counts again. If three others die in that moment, four cores run and nothing commits until one of the three returns.
No protocol avoids that: while three cores may vouch for a region, the other four must not be a quorum.

So only a core that has long been the only one away is set aside: a region's cores never return in the same instant. A partition of the west's two sets nobody aside, and that case is as it was. What remains is one core's
return, and the policy waits for an absence of 512 commits' time, from 4 to 30 s, so that the window is a small share of the time in which the freeze protects.
It ends as soon as the core is heard and sure of its disk, without waiting for it to catch up.

Simulated, with round trips of 30, 40 and 70 ms: a western core returns after 25 s, and the east is killed some time later, in steps of 20 ms. Up to 100 ms nothing
commits; from 120 ms the other four do. So a region must die within 0.12 s of one core's return to be worse off, and may lose power at any time in an absence of hours to be better off.

## What the simulator found

A leader planned from the list before its own last step, and set a recovering core aside and back for ever. Each change began that core's recovery anew. The leader now waits for a fresh plan.
