# What a core may say of a snapshot

The [second independent check](../measurements/0109-the-second-independent-check.md) got a snapshot with too old an epoch, and `ErrSnapshotAhead` for an index
that had been acknowledged. Both came from one wrong assumption: that a core's own log speaks for the cluster.

## The epoch

A core looked a snapshot's branch up in its log. That is wrong whenever the log does not hold the snapshot's last command.

| the log | what a reader got |
| --- | --- |
| was cut back by damage, to before a blackout | The earlier epoch. After the core had caught up, its ticks and its chunks disagreed, and readers there tried for ever |
| was trimmed past the snapshot and two blackouts | A later epoch |
| went on from old copies, and the snapshot's files were left | An undone state under the new epoch, with no error |

Withholding the snapshot until the log reaches it would mend only the first. So the commit record names the branch, the cores pass it on with
the snapshot, and a core takes up no snapshot that its log contradicts. This replaces the look-up of [entry 96](0096-a-name-after-each-blackout.md).

A replaced core also said that there was no snapshot while it fetched one, which a reader of a trimmed log took as final. Now its readers wait.

## Ahead of the log

A core waited 2 s for the index, and then trusted its sense of being in touch, which after a pause is stale. A longer wait is still a guess. Asking a majority
for their last index is wrong too: only one core need know that a command is decided. But a majority has accepted it. So the core asks for
the highest slots that the others have accepted, and says *ahead* only once it has applied those of a majority. Otherwise the client tries another core.

## Leaping over an undo

A snapshot names its branch and the one before. A reader from an earlier one passed unchecked, and so did one from a branch between the two, which this
history cannot have had. The second is now an error. For the first, a subscription reads the block at its own index before it leaps.

If that block is trimmed, only a list of all branches could tell. It has no bound, and would have to be signed and kept past every trim. An error instead
would tell each depot that slept through two plain blackouts to undo everything. So that limit stays, in [the guarantees](../../docs/guarantees.md#conditions).

So does the other one. A proposal that is found on one disk after a blackout may have been decided, if three other disks were rolled back. So it must be
decided again under its old name, although with old copies it may have been dropped. Only a hash of the history in each position would tell the two apart.
