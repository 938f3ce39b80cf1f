# The skip loses commands, and is undone

**Found** by an independent test of [2301](2301-a-core-that-commits-wait-for-skips-its-backlog.md) on real processes, by a model.

## An archive gave up skipped commands

A writer that knew only the skipping core was told that the blocks were lacking. It advised `--accept-gaps`, and then gave up 859 of
901 commands. The wrong guess was that a writer always asks every core.

**Fix.** A core tells a writer of a hole only once no other core may fill it, and is unavailable until then. That also covers
damage under repair, and refills. **Test.** `TestAnArchiveGivesUpNoCommandThatAnotherCoreHas`.

## A backlog that is still in memory is often not skipped

After its parents have timed out on a full link, a core pulls slots instead, if another has them in memory. It then asks for no skip,
and each slot that it accepts forbids one. Commits waited for up to 24 s with 60 MB behind 70 Mbit/s.

Not yet tried: keep a parent and accept no old slot while
a skip is wanted, and keep a checkpoint that has come until blocks have covered the votes.
Also, `View.Abreast` counts a late core that pulls slots, so its neighbor may think that commits need neither.

## Acknowledged commands were lost

Step 2 of the argument is false. R6 waits only for blocks that a core in touch offers. An old copy of a disk can bring a skipped hole
back, or get one with a neighbor's checkpoint after a trim. If the holder is then silent for 10 s, that core is sure without the
blocks. The holder then lost its disk, and 345 blocks were on none, with never more than one disk lost. The simulator's faults last
3 s at most, so it could not show that, and two readings of the argument missed it.

The same test found that cores skipped at plain restarts with no commit waiting, by one instant's view. And a filled hole has no
checkpoints, so trims free nothing there, and a restore cannot end there.

R5 also kept a new core from its vote while another was set aside. Thawing the list begins a generation in which nobody has voted yet,
so the leader froze it again, 50 times a second. A removal can spin in the same way, and did before. That is open.

**Decision.** A loss is worse than the stall, so the skip and R4 to R6 are deleted, and H21 is open. Searches and archives still wait for
a hole that may be filled. A second attempt needs a recovery that waits for a hole until a sure majority lacks it too, a simulator that
draws silences of over 10 s, and fills that bring checkpoints.
