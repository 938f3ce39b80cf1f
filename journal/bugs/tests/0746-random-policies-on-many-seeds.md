# A stall in the simulator under random policies

**Found by** running `TestSeeds` with `-random` on seeds 1 to 5,000, since seed 41 had failed on a later version of this code. Here seed 41 passes, and only 1837 failed. No rule of safety broke in any.

**How it showed.** Two emptied cores stayed at block 10 for the 20 s after the last fault, while the others committed.

**Cause.** Block 11 was damaged on the one core without a retention, and the others had deleted it. The two had copied ten blocks from that core, which may be the last copies, so they took no checkpoint.
That is [a lost block that stops a refill](../restores/0619-two-bugs-that-stay-open.md), and has nothing to do with the policy. It fails alike before this round's changes.

**Wrong guess.** That a random choice of parents had left the catch-up stuck. The parent's feed failed at that block on every request.

**To replay.** `go test ./internal/sim/agreement -run TestSeeds -seed 1837 -seeds 1 -random`
