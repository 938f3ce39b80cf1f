# A publication waits for a core that gains (H11)

**Found** by the simulator, as the cost of [1430](../snapshots-and-trims/1430-a-removed-core-held-a-publisher.md). A publication failed if it needed a core
that was more than 8 s of fetching behind.

**Cause.** That limit was meant for a core that will never catch up, and could not tell it from one that does.

**Fix.** The core gives up only after 8 s in which its log has not grown. A removed core gets no blocks, so its asker still has an answer.

**Test.** `TestAPublicationWaitsForACoreThatIsCatchingUp`.

**The other half** was that a core which is removed while it refills never learns of it. That is so only in the simulator, which has
no revocations. A real removal revokes the core, and the others tell it so when it dials them.
`TestACoreThatIsRemovedWhileItRefillsSaysSo` shows that on whole cores, and passed before any change.
