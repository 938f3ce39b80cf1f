# A reader after a blackout

K31, found by [the second independent check](../../measurements/0109-the-second-independent-check.md). **Not reproduced, and not known to be mended.**

An independent tester did not meet it in 14 blackouts on one machine. In six simulated blackouts of 14 s with 105 receivers, all had caught up within 0.6 s, and no wait was over 329 ms.
A region that was cut off for 50 s on a quiet stream was back within 0.6 s on three seeds.

The simulator has no `Subscriber`, no TCP and no change of epoch, so those remain suspects. A `Subscriber` did [wait about as long on a dead address](0330-patience-with-a-dead-node.md), but the readers in question had one address each.

Test: `TestEveryReceiverIsOnTimeAfterABlackoutOfTheCores`. It passes, so it has no mark.
