# After the way back from `finalize`, a running reader never heard of the restore

**Found by** an independent test of upgrades, by a model.

**How it showed.** The cluster was restored to before `finalize`, and started as v0.4.0. A running `tail` kept its undone commands, and got
no command, no error and no message.

**Cause.** A reader that has heard of format 6 believes a receiver's verdict only with a core's tick, and v0.4.0 shows none. Only a signed block or
tick of the later epoch would have ended that demand, and the depot served none for that position. The log was silent because only an outage's first
round of failures is logged.

**Fix.** Only a core can end the demand. After a verdict without a tick, the reader asks its `Cores`, and those that its node has named, for a read
index. It does so in the background, over connections that accept only cores. A core that ignores the challenge is of v0.4.0, so format 6 is not in force in its epoch.
That counts only if the epoch is later than the last in which the reader knows of format 6. The wait is logged once, with its remedy. The manual's
way back ends with a restart of the readers, which holds even for one that was cut off throughout.

**Test.** `TestOnlyACoreInALaterEpochBearsOutTheWayBack`. With real nodes of v0.4.0 the reader is told within about 1 s.

**Cost.** Up to one round of read indexes a second from each `Subscriber`, while a receiver refuses it without proof.

**Wrong guess.** I expected the reader to wait for the first new command, since v0.4.0 answers with the last command's epoch. On real nodes it did not.

**Still open.** A reader that reaches no core cannot tell such a depot from a hostile one. Test: `TestAReaderThatReachesNoCoreHearsOfTheWayBack`.
