# A removal beside a core that is set aside

**Found** by an independent test of the cores, by a model ([2306](../../decisions/2306-the-skip-is-undone.md)). The leader changed the list many times
a second, and the leaving core stayed in it.

**Cause.** A removal needs votes of the present generation, and a frozen list must thaw first. The thaw begins a generation in which
nobody has voted. So the leader found the removal not ready, and froze the list again.

**Fix.** While a member is leaving, the list is not frozen until every core that can vote has done so in this generation. The removal
is thus judged on all the votes.

**Weighed.** Never freezing while a member is leaving is shorter. But a removal can wait for hours, for a reread or a last copy, and
a region's power cut would be a blackout for all that time.

**Tests.** `TestARunningCoreLeavesWhileAnotherIsSetAside`, which was marked, and `TestARemovalThatMustWaitLeavesTheRegionCovered`.
