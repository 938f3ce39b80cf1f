# A founding never ended if its proposer lost its disk (K38)

**Found by** reading (entry 25), and shown on five real cores by an independent tester of snapshots and recipes.

**Cause.** The proposer's last message arrived after its empty successor had been heard, and after a second core had drawn a number. Two cores pledged each number.

**Fix.** Statuses echo the receiver's clock, which dates them. Once a core has been heard to be blank, its drafts and pledges count only if they were sent since. A
number is drawn only on statuses that were sent since, too. A founding with an empty core can take one beat longer.

**A wrong guess.** Ignoring the statuses of a superseded run does not do: runs have no order, and a late status makes the old run look current.

**Test.** `TestAFoundingEndsAlthoughItsProposerLosesItsDisk`.
