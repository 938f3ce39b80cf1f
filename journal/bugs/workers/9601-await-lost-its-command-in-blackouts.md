# `await` could not tell after blackouts that lost nothing

**Found** by a tester. A wait for a command from before a blackout ended with "cannot tell" when more blackouts came.

**Cause.** So that a restore during the wait gives no yes for another command, the client names an epoch. It took that of the stream's last command, which need not be the awaited one's.
And the epoch of a read index after a blackout is a fork's number, which the next blackout forgets if no command came between.

**Fix.** The first read index has the forks in its proof, and so tells the command's own epoch. The client gives that from its first call on. It gives the last command's epoch in place of a fork's number.

**Not covered,** and still a "cannot tell" after a further blackout: an index that has no command yet, one from before the last eight blackouts, and a fork's number that was forgotten before `await` began.

**Test.** `TestAwaitOutlastsBlackoutsThatLoseNothing`. **Cost:** none.
