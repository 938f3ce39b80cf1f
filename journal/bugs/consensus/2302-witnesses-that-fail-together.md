# Witnesses that fail together (H22, H4)

**Found** by independent tests of the cores, by a model.

## Disks that hang in an idle stream (H22)

**Cause.** A hung disk shows only at a write, and an idle leader makes one every 1 to 10 s. Disks that hung seconds apart thus
failed together, and no witness was left to decide the end of the roles.

**Fix.** While a core is set aside, the leader seals a block every 250 ms. The first hung witness is then overdue within 0.75 s.
A write that each witness makes for itself was weighed: it would say so only after 2 s, and needs a second rule.

**Cost.** Four empty blocks a second while a core is set aside and the stream is idle.

**Test.** `TestCommitsOutlastWitnessesWhoseDisksHangASecondApart`, which was marked.

## All witnesses at once (H4): the wait is needed

Let C be the three covered cores, W the three witnesses, and A the core that is set aside. Two things are wanted:

1. If C loses power while A is away, C and W go on. That is what setting aside is for ([270](0270-a-region-returns-while-a-core-is-away.md)).
2. If W dies at once and A returns, C and A go on.

Suppose that a protocol gives both. Cut W off, which C and A cannot tell from its death. By 2 they commit a command. Now cut A off,
put back the copies of C's disks from just before, reboot C, and heal its links to W. That loses three disks, which is within the
promise. C and W have the same disks, and W has had the same messages, as if C had only been without power. By 1 they go on,
without the command. So a committed command is lost.

No timeout, lease or order of steps helps, since the two runs look the same to everybody who is there. One of the two must be given
up. A region's power cut is one fault, and the witnesses are chosen not to share a site, so 1 stays. The wait ends when any witness
starts, even empty, and the cores say so. The test stays marked.
