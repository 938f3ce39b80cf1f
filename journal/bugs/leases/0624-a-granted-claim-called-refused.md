# A granted claim was called refused

**Found by** an independent tester of applications, by reading, and shown with a simulated replica. `Claim` repeats a request whose verdict a snapshot overtook. If the cores refused the repeat, it returned `ErrRefused`, and the service `aborted`, although the name was granted.

**Cause.** The repeat's error stood for both requests.

**Fix.** It returns `ErrUnknown`, which the service gives as `unavailable`.

**Test.** `TestAClaimThatWasGrantedIsNotCalledRefused`.
