# A receiver answers `status --receivers` under another's name (K152)

**Found by** an independent tester of access and alerts.

**How it showed.** A mock with one depot's credentials gave the name of a dead one, which then showed as ready.

**Cause.** The survey checked only that the name could be a receiver's.

**Fix.** The name must be that of the certificate on the call's connection.

**Test.** `TestAReceiverCannotAnswerUnderAnotherName`.
