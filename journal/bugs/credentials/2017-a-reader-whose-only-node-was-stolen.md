# A reader whose only node was stolen (S1, H10)

**Found by** an independent test of security, by a model.

**How it showed.** `tail` had a revoked core as its only node, and the real cores in `--cores`. It printed invented
commands.

**Cause.** It asked only the cores that its node had named.

**Fix.** `SubscriberConfig.Cores`, which `tail` fills, are asked before the first read, and come first among the
references.

**Test.** `TestASubscriberAsksItsCoresBeforeItBelievesItsOnlyNode`.

**Limit.** A reader that knows or reaches no other node gets the same bytes whether its node is revoked or not. It could
demand fresh word from the authority, but would then stop in every partition. Short certificates are that choice.

**What failed.** At first only a reader with one address waited for its cores, so a dead standby made it less safe, as a test by a
model showed. It now asks them whenever no second node has answered: `TestASubscriberAsksItsCoresIfItsStandbyIsDown`.
