# Hung cores, and late ones without a gap, counted as able to vote

**Found by** a tester, on real processes. Nothing was lost.

- Two of seven cores were late, and the disks of two others hung. Five sound cores were in touch, but nothing committed for 42 to 65 s. The late ones took the hung ones for voters, and passed no gap.
- Of three cores one was level, one voted past a gap, and one returned late. The leader took that one for level, since it had no gap yet, and proposed a learner's promotion.
  No core passes a change of the members, so nothing committed for 44 to 54 s.

**Cause.** Five places each had their own idea of which cores can vote now. Two left out hung disks, and one left out only cores with a gap.

**Fix.** `View.Ready` is the one rule: a core is sure, is not behind, and its disk does not hang. Passing a gap, a promotion, a removal and the reason for a stall in status all ask it.

## Why it is safe

The rule reads statuses, which may be old or wrong. It has two effects.

1. **A core passes its gap in more cases.** That is `Plan.Pass`, an answer of the policy. The argument in `gap.go` holds for any answer, and the simulator's random and eager policies pass whenever they may.
   What guards it is unchanged: only a sure core passes, only slots that a leader has applied, within one branch and one list of members, and the gap is on disk before the vote.
   So a core that has rebooted, or has an old or empty disk, still recovers first.
2. **A change of the members is proposed in fewer cases.** The new condition implies the old one, since a core with a gap is behind. Holding a proposal back is always safe.

No vote is cast or counted by the rule.

**Cost.** A promotion waits while every quorum needs a core that is late or hung, even one that would soon be level.

**Left.** A disk counts as hung after 2 s, so commits pause for that long first. To go by votes that stand still would be quicker, but a full link looks the same, and a core that passes asks for more traffic on it.
A promotion that is already proposed when a level core dies still waits for a catch-up.

**Tests.** `TestALateCorePassesItsGapBesideHungDisks` and `TestNoLearnerIsPromotedWhileTheQuorumNeedsALateCore` fail without the fix.
On processes the two pauses are now 2.2 s and none.
