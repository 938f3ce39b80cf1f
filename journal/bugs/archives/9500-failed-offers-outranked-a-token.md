# A clone's failed offers outranked the archive's token

A review found it, with a test. While the log named no token, as just after `finalize`, a clone's writer lost its calls for one run. The original was then
written. The clone's next writer passed, the cores deleted commands that only the clone had, and the original was refused.

**Cause.** A store passed if any of its tokens outranked the log's, since a restore takes the log's back. But a token is stored before it is won,
and without a token in the log each offer was drawn from the highest in the store. So offers that failed climbed.

**Invariant.** The cores take a writer's word only from a store that has had the log's token, or has won a later one.

**Fix.** Only the store's lowest token counts for "a later one". A writer deletes earlier tokens only once it has won, so a loser keeps the last that it
really had. A store without any first gets one of epoch 0, so that an offer is never its lowest.

| option | outcome |
|---|---|
| Carry the first token's random text in its successors, as the review proposed | Not built. Stored tokens have none. A restore to before a second registration would refuse the archive. And it leaves an offer that outranks the winner by its epoch, as around a blackout |
| An object that says that a token was won | Not built. Stores of the last release have none, so they would be refused after a restore |
| **The lowest token** | No new name, and the last release reads and writes the same store |

**The same mistake elsewhere,** found by reading. Each took something that the writer had just done for evidence about the store.

- A clone that was mounted between the check and the offer got the offer, and won. The check is now repeated after the offer, without it.
- The writer looked for the commands only after the exchange. A clone from between the two had the new token, and could lack what was then deleted. It now looks
  before and after, and confirms the lesser.

**Cost.** One more listing for each exchange, and one more search of the runs' names for each deletion. After a restore, a store in which a killed
writer has left a low offer beside later tokens needs `--replace`.

**Tests.** `TestAClonesFailedOffersOutrankNoToken`, `TestACloneThatIsMountedJustBeforeAnOfferWinsNoToken`, `TestTheCoresDeleteOnlyWhatAStoreHadBeforeItsNewToken`.

## Seeds

`TestTheCoresDeleteNothingThatTheArchiveLacks` runs real writers on two machines against a real core, in virtual time. It clones and mounts volumes, loses calls and
answers, trims, cuts the power and restores. It knows on which volume each token was stored, and nothing of ranks. Each volume that has had the log's token must have
all that was deleted, no other may win an exchange, and in the end the holder must release all.

My first version drew a machine's losses in a step of their own. Its 12 seeds passed on the old code, since a clone seldom failed once and then got through. With losses
drawn for each writer, the old code fails 3 seeds of 72, and the new none of 300. It does not draw moves, `--replace`, the archive's retention, or a store that fails.
