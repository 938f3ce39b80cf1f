# A command that a late core had parked was called lost

**Found by** a tester, on real processes. Of three cores, one had a flipped bit in a block. Another was late, and had voted for that block's command past its gap.
The third was late too. Readers were told that the command was lost, and the log advised a trim past it. Once the late core had caught up, the same read succeeded.

**Cause.** A core counted as lacking a block if its log did not offer it. That is also true of a log which has yet to get there. Rewound logs had been made an exception, and
parked slots had not. Accepts that no core has cut yet, and applied slots of the open block, were missed in the same way.

**Invariant.** A block is called lost only once every core's log has gone past it, and lacks it.

**Fix.** `copiesOf` sorts the other cores into those that hold some of a hole, those that have yet to cut it, and those that have not answered. All that asks who has a block
goes by it: the error to readers, the advice to trim, what an archive's writer is told is lacking, an expired retry, the end of a recovery, and a removal.
The exception for rewound logs is gone. It ends without a timeout: a late core either cuts the block, or leaps over it and tells of a hole.

**The same mistake could lose the command.** A late core asked to leap over a block that it had itself parked, if the others' copies were damaged and its own read was slow.
The leap would have removed the file. It now leaps only once that read has failed. No run on processes showed this.

| weighed | outcome |
|---|---|
| Tell the parked stretches in each status | A hole names blocks, and a stretch slots, so the two cannot be compared. It would also miss accepts |
| Wait only for cores with a gap | A core that has restarted has accepts, and no gap |
| Have a leap wait for every core that has yet to cut the block | Two such cores would wait for each other. A leap by one that lacks the slots destroys nothing |

**Cost.** Readers of a block that is truly lost wait until every late core has reached it, as they do while a core is down. So does the recovery of an empty disk, unless that core is silent.

**Tests.** `TestNoBlockIsLostThatALateCoreHasParked`, `TestNoBlockIsLostBeforeEveryLogHasPassedIt` and `TestNoCoreLeapsOverWhatItHasParkedUntilThatProvesUnreadable` fail without the fix.
The second replaces `TestNoBlockIsLostThatARewoundLogKeeps`, one of whose two cases required the wrong answer.
