# A restart during a refill ended the retention

An independent tester of the snapshot fixes restarted a core during its refill. Its log then grew to ten times its retention. The fix in 298 had caused it.

A refill with a retention leaves a log that begins later than the core's own old facts allow. The core took that for a trim of v0.2.0, and did no chores until it
was on record, which takes until the core has caught up. Now that is done beside the chores. Nothing more is deleted than the cores have released.

Test: `TestRetentionWorksOnACoreThatHasNotCaughtUp`, which now also restarts the core.

In the tester's script the peak fell from 1,020 MiB to 626 and 731, which still fails its limit of 600 (446 with no restart).

**The rest.** Before its first release, each peer asks all cores whether they have trims of v0.2.0 left to put on record, and waits half a second for stragglers. The restarted core was one until it had caught up, and on loopback
a refill writes hundreds of megabytes in that time. A core that is being refilled now has no such trims. On a busy machine the script stayed at 430 to 451 MiB even without this, so it was shown with that wait
raised to 1.8 s: 619 MiB before, and 440 after, in one run each. Test: `TestARefillKeepsNoPeerWaitingForItsTrims`.

A refill is not held back to its retention's pace. It holds up to three segments more than that, and what it writes while a peer is slow to answer.
