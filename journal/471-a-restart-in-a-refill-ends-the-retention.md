# A restart during a refill ended the retention

An independent tester of the snapshot fixes restarted a core during its refill. Its log then grew to ten times its retention. The fix in 298 had caused it.

A refill with a retention leaves a log that begins later than the core's own old facts allow. The core took that for a trim of v0.2.0, and did no chores until it
was on record, which takes until the core has caught up. Now that is done beside the chores. Nothing more is deleted than the cores have released.

Test: `TestRetentionWorksOnACoreThatHasNotCaughtUp`, which now also restarts the core.

In the tester's script the peak fell from 1,020 MiB to 626 and 731, which still fails its limit of 600 (446 with no restart). The rest is not explained: on loopback the refill may outrun the chores.
