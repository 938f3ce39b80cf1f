# One receiver's word

K21, found by a reviewer, and shown by an independent tester of the clients. A stand-in with a receiver's credentials ended `tail` with a false `TrimmedError`, `LostError` or `EpochError`, beside a healthy second address.

**Cause.** These errors are not signed, and the first one ended the subscription. A test that met this had been changed so that its liar kept quiet.

**Fix.** A core's error is believed at once. After a receiver's, a `Subscriber` asks each of its other addresses, and goes on with any that serves. If the errors differ, it takes the one
that skips least or undoes most. A node that is out of touch or silent is waited for a minute, unless two others agree; at first a silent one was not, and on a busy machine CI saw the liar believed.
An address that refuses connections is passed over. So a liar is still believed if all others are down, or give nothing for a minute. A true error now takes a call to each address, and a second for each silent one.

**A new bug.** A tester of applications found that the minute also held up a reader that only looked for its proof, or had a snapshot to load. Those now act on the one receiver's word,
since what they go on with is signed. Only an error that ends the subscription waits: `TestACutOffStandbyHoldsUpNoReaderThatCanGoOn`.

**Test.** `TestOneLyingReceiverEndsNoSubscription`, `TestATrueErrorEndsASubscriptionWhateverItsOtherNodesDo`, `TestALoneReceiversErrorWaitsForNodesThatMayServe`. The liar of `TestASubscriberNeverFailsOverToARevokedNode` lies from the start again.
