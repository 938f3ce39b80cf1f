# Removals beside a core that still fetches blocks

**Found by** a tester of the fix of journal 212. A core was down during a trim past damage. It returned, took a checkpoint, and counted as level without the blocks before that. Removing the others lost those commands.

**Cause.** Only a missing snapshot kept a core from being level.

**Fix.** So do blocks that it still fetches, and damage. See journal 212.

**Test.** `TestRemovalsWaitForTheBlocksBeforeAReturnedCoresCheckpoint`. Without the fix, the last core lacks 63 blocks.
