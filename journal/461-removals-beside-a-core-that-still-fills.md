# Removals beside a core that still fetches blocks

**Found by** a tester of the fix of journal 212. A core was down during a trim past damage. It returned, took a checkpoint, and counted as level without the blocks before that. Removing the others lost those commands.

**Cause.** Only a missing snapshot kept a core from being level.

**Fix.** So do blocks that it still fetches, and damage. See journal 212.

**Still open.** With that fix the last core lacked its blocks in 4 of 20 runs, and without it in 3 of 3. The likely cause, from reading: a core says that it is fetching only at its next round of housekeeping, up to 250 ms after it takes the checkpoint.

**Test.** `TestRemovalsWaitForTheBlocksBeforeAReturnedCoresCheckpoint`, marked as a known issue.
