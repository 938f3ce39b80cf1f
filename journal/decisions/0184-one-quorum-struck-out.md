# One quorum struck out

## Problem

[Setting a core aside](0160-setting-a-core-aside.md) took its votes out of every quorum. If any three others of seven then died before it returned, or one of three, a majority ran and nothing
committed. The release before commits there. The cores' tests met it on slow machines, and had been changed to set no core aside.

## No design keeps both

Call the absent core X, and split the other six into threes, R and W. We want two things after X has long been away:

1. If R loses power and returns, R and W commit without X.
2. If W dies and X returns, R and X commit without W.

Suppose both. Cut W off, which looks like its death, and let X return. By 2, a command commits on R and X. Now cut X off, and restart R from copies taken when W was cut off. That is three
rolled-back disks, which the promises allow. Reconnect W. All that R and W hold and have seen, clocks included, is as after a power cut of R. By 1 they commit, and the command is lost.

Counting X only if its disk is whole and it never rebooted does not help: in that run it is, and did not. Nor does setting it aside only when needed, since no quorum is left by then.

But the proof binds only one R to its own W. Of the 20 ways to choose R, each can have either 1 or 2. The first design took 1 for all 20, though power cuts come by region.

## Options

Counted, not timed.

| option | threes whose power cut heals | threes whose death X cannot make up for |
| --- | --- | --- |
| Set no core aside | 0 | 0 |
| X's votes do not count | 20 | 20 |
| Strike out the one quorum of X and a region | 1, the region | 1, spread over the other regions |

The last is chosen. A quorum is a majority with one of W, the witnesses. The freeze stays, for the same reasons. `internal/paxos/members.go` has the argument.

The policy shrinks the rest:

- Nobody is set aside if no region is large enough to need it, if the witnesses are one site, or if there would be one witness, as with three cores.
- Once a witness is absent too, they can vouch for nobody, so the roles end. The loss then needs all three to die within about half a second, while a fourth core has long been away.
- Where round trips show no sites, as on one machine or in one city, the cores cannot know what shares power. They cover the first three of the list. That is a convention, and the guide
  says so. A setting that names each core's zone would be better there, and was not built.

What is given up against the first design: with X away, a power cut of three cores that are not the covered ones waits for X, as in the release.

## Checks

`TestACoreThatWasLongAwayStandsInForThreeThatDied` has the cases, the one that stays stopped among them. The seeds, a test of real cores and the audit's drill each have the absent core stand in for others.
