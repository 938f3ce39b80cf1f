# Retentions outlast silence and removal

**Found by** an independent test of the cores' disks, by a model.

**L25.** A core that had missed another's restart came to lead, and put the dead core's earlier 20 s back in place of its 3 days. `Keeps` let any status overrule the fact.
Now a status shortens a retention only if it tells of a slot that the present ballot has decided. Any status may lengthen one. Test: `TestAnOldStatusShortensNoRetention`.

That held only for the leader. A second test showed a follower that had been paused, under an unchanged ballot, allow a removal by such a status. A follower now shortens nothing.

Having each core propose its own retention was the first idea. But a core of v0.4.0 does not, and one with a full disk cannot, which is just when an operator shortens it.

The same mistake was beside it: a learner that keeps all left no record, so a restarted leader took it for one that had never run. Test: `TestALearnerThatKeepsAllDoesSoWhileItIsAway`.

**L26.** Removing the core with the longest retention deleted all that only it had kept, unasked. The check of last copies looked at the logs, which are all alike under one trim point.
The serving core now refuses unless a core that stays covers that retention, or the request says `shorten_retention`. Comparing retentions, and not the commands that would go now, makes the answer the same at night.
Tests: `TestARemovalMustLeaveARetentionThatKeepsAsMuch`, `TestTheRetentionIsShortenedOnlyWithTheOperatorsConsent`. **Cost:** such a removal needs a flag.
The second test then failed in CI, and in 44 of 300 runs. Since a follower shortens nothing, it took a core that had just shortened its retention for an heir. An heir must now
cover the retention both on record and by its last status: `TestACoreThatHasJustShortenedItsRetentionIsNoHeir`.

**L9.** One low disk made all cores give up the log behind the fallback snapshot. Now they do only if no quorum has room, and a core that has been silent for under 10 s counts as having it.
Test: `TestTheFallbackGoesOnlyOnceLowDisksStopTheCommits`. **Cost:** a core whose disk alone is too small for that log fills it and exits, while the others go on.
The first form counted only voters as low, so a refilling core with a full disk passed for one with room, and submits stayed refused. A second test found that: `TestARefillingCoreWithALowDiskCountsAsNoRoom`.
