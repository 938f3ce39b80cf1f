# A trim that did not help (K106)

**Found by** independent testers of disks and of the operator's tools. One block was damaged on every core, and the operator trimmed past it, as the log advised. Backups still failed, a replaced core stuck at that block, and a restart cut the log before it, with all later commands.

**Cause.** A trim moved the base only to a checkpoint before the oldest block, and starts, backups and refills need every block from the base. No checkpoint at the trim can be worked out, since the client table cannot be replayed across the lost block.

**Fix.** Every trim now stores a checkpoint with its block. If a trimmed block is damaged, the base moves past it, also beyond the oldest block. A core that is refilled from such a base is told where the log begins, and fetches the blocks between as repairs, before it votes.

The same cut struck an operator who restarted before trimming. A start gives up the end of its log at recent damage, since it may be the only core to have cut that block. Once all cores have said that they lost it, that is known to be false. Each then stores a checkpoint, and notes the block in `meta`.

**The wrong guess** was to move the base, and the oldest block with it, to the later checkpoint. That deletes commands which nobody trimmed, once every core has been replaced.

**A new bug.** At first a refilled core voted while it still fetched those blocks, so replacing each core in turn lost them. A tester of the fix showed that on real processes. Its recovery now waits for them, and so does a change of the cores.

**Cost.** A trim holds up one sync while the client table is encoded. There are new fields in `meta`, in a rebased opening, and in the message with a checkpoint.

**What stays.** If all cores restart with recent damage that no reader has met, each is a lost disk, which is more than the guarantees allow.

**Tests.** `TestBlockThatNoCoreHasTakesNoOtherWithIt` ends with a backup, a restart and the replacement of every core. `TestTrimPastDamageLeavesASoundLog` and `TestStartKeepsWhatFollowsABlockThatAllCoresLost` have the log's side.
