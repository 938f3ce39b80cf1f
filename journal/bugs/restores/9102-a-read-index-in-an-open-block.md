# A read index named commands that had no epoch yet

**Found by** a tester, on real processes. Seven cores rebooted under load, and lost nothing. A subscription from one of the last read indexes was then told,
for good, to undo commands that were acknowledged and still there. It took about ten blackouts, or one beside a busy receiver, which keeps blocks open for longer.

**Cause.** A read index counted the commands of the open block, and gave them the epoch of the last finished one. After a blackout the next value begins a branch, and that takes the whole open block.
Such a position also had no hash, since only a finished block has one.

**Invariant.** A position is handed out only for a command in a finished block. Subscriptions always kept to that.

**Fix.** A read ends once a quorum's answers lie within the reader's blocks, or within its applied slots if the open block has no command. Its index is the last of a block.
So it has that block's hash too, which also carries it through a crash that costs disks. Entry [5102](../../decisions/5102-commands-that-may-have-come-back.md) had left that case open.

| weighed | outcome |
|---|---|
| End the open block under the old epoch, before the branch begins | The disks may be old copies. In the lost history that block went on, and ended with another time. Its readers would pass for current |
| Begin a branch within a block | Format 7 cannot say that, and a block has one time |
| Give such a position the trail of its slot | A block keeps only the trail at its end |
| End a block whenever a read waits | Readers would then set the size of the blocks for the whole fleet |

**Cost.** Under load a read index also waits for the end of the open block. `Sync` had to wait for that block anyway.
Simulated, with a majority 30 or 40 ms away, by `TestAReadTakesAboutOneRoundTripToAMajority`:

| | before | after |
|---|---|---|
| Idle: median, worst | 30.6 and 40.9 ms | 30.7 and 40.8 ms |
| At 4,000 commands a second | 31.3 and 41.6 ms | 40.3 and 53.3 ms |

The figures before are those of entry [1110](../../decisions/1110-the-read-index.md).

**Not ended:** the undo of a position that is stored without its proof, after a crash that costs disks. Entry 5102 has the argument.

**Tests.** `TestAReadIndexNamesNoCommandOfAnOpenBlock` fails without the fix. The cores' simulator now requires the same of every read.
