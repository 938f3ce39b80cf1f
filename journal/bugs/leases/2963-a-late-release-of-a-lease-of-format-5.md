# A late release did not end the attempt of a lease of format 5

**Found by** an independent test of leases, by a model.

**How it showed.** A lease from before `finalize` expired and was released. Its unanswered `Acquire` then took the name again, however long after `finalize`.

**Cause.** The table keeps an expired lease's attempt only if its entry is of format 6, and only an `Acquire` made it so.

**Fix.** A renewal does too. All replicas see that request at one place in the order.

**Open.** A lease that is not renewed after `finalize` goes by format 5. Replicas notice its expiry at different commands, on either side of `finalize`, and a snapshot of v0.4.0 has no record of it.

**Test.** `TestALateReleaseEndsTheAttemptOfALeaseOfFormat5`, whose second half is marked.
