# Votes ran ahead of blocks on a low disk

**Found by** a run of CI on a busy machine ([entry 2856](../restores/2856-two-rare-failures.md)). A core that had returned stayed stuck after the trim that made room for all that it had missed.

**Cause.** It fetched the missed slots' batches, and the first came last. One turn then voted for all the slots, and only afterwards applied them. So the log was given
all batches, and then the blocks that release them. It keeps room for a start to repeat the batches in force, so it stopped at half of the free space.

**Fix.** On a low disk a core applies what is decided before it votes. Each missed block is then stored, and its batches released, before the next one's.
Applying a slot has always stored its accept, and a vote has always covered the applied slots. So only the order of the records changes.

| option | why not |
| --- | --- |
| `Fits` counts the releases that wait | It was my first guess. But a start repeats the last frame's blocks, so after a power cut the core could not have started |
| The writer takes blocks out of turn | The machine counts synced records in order, and a block must not pass a promise or a rebase |
| This order on every disk | It gains nothing there, and would change the path of every commit |

**Test.** `TestACoreOnALowDiskHoldsTheBatchesOfOneMissedBlockAtATime` holds back the first batch: 20 were in force, and now 1. With a patch that delays that batch
in a whole core, `TestACoreThatReturnsWithANearlyFullDiskCatchesUp` failed 7 of 20 runs before, and none of 170 after. Without the patch it passed 1,500 of 1,500.

**Cost.** None was seen. **Not changed:** commands that a core votes for before they are decided still need room twice over, since a start must repeat them. They are 96 MiB at most.
