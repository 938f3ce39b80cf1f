# A copied depot answered for the original

**Found** by a tester. A depot's machine was copied, and both ran the worker. Once the original hung, `await` said yes on the copy's word, and a retention went by it.

**Cause.** Only connected processes answer, and nothing recorded that there had been two.

**Fix.** A core that sees signs of a second process asks all cores which workers run where, as `await` does. A worker that runs at two processes of one receiver, in two looks 5 s apart, is shared in the roster.
That is a record of format 6, and holds both `await` and the retention until a `retire`.

**Weighed.** To share every worker of a `duplicate` depot needs no question, but would catch a restart after a power cut, and workers that move to a new machine one by one.

**Left.** An original that hangs within about 10 s of the copy's start looks like a machine that was replaced.

**Tests.** `TestAWorkerThatHasRunAtTwoCopiesOfItsDepotIsShared`, `TestWorkersThatMoveToACopyOfTheirDepotOneByOneAreNotShared`.
