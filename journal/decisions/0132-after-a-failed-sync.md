# After a failed sync

## The problem

With one core on ext4 and one passing EIO, 21 to 86 acknowledged commands were gone after the next remount, in 4 of 4 tries. Linux marks the
pages of a failed sync clean and reports the error once. The restarted core read them from the page cache, synced without an error, and
went on. Its new segment repeated the votes in force, but not the blocks of the last frame, and those blocks had ended the votes that they covered.

The file system in memory already lost such pages at a power cut. The tests excused that: the store's test accepted a log that was no longer
whole, and the simulator counted the disk as bad until its next power cut. With both excuses gone, and with evictions, remounts, failed syncs of
folders and a death before the failure is noticed, the old store fails 500 of 600 seeds of `TestWhatAStartFindsAfterAFailedSyncLasts` and 56 of 200 of
`TestFilesThatAStartFindsAfterAFailedSyncLast`. The simulator finds it too, and keeps it as a planted defect. Now all pass, and 1,000 seeds of the simulator.

## Data

Only the last frame can be in doubt, since each is written after the sync of the one before. Only the last of these was built.

| option | verdict |
| --- | --- |
| Note the failure in a file or in the mark | The process may die first |
| Evict, and read the disk | `POSIX_FADV_DONTNEED` is a hint, and macOS has none |
| Write the frame again in place | It writes over what may be the only good copy, and relies on the file system's own books being right after a failure |
| Copy the last segment | Up to 152 MiB at each start after a crash, on a disk that may be full |
| Repeat the frame's blocks in the first frame of the new segment | Chosen. That frame is synced before it has a name, and the cost is one frame's blocks |

If the mark stands at the frame's end, its sync succeeded and nothing is repeated. The first version repeated it anyway, which moved blocks into
later segments at every restart, and the test of retention noticed. A start also used to move the mark over the doubtful frame; now it waits for the new segment.

## Names

A name has the same fault, for `meta`, a new segment, a patch or a snapshot. Renaming a file onto itself writes nothing, so the only atomic way to
write a name again is a copy. Copying every file at every start is out of the question, so an empty file `NAME.unsynced` exists from before the rename until after
the folder's sync, and a start copies what is flagged. The flag needs no sync: it matters only until the next mount, after which whatever is there is on the disk.

One goroutine's failed sync of the folder can cover another's rename, whose own sync then succeeds. So syncs of the folder take turns, and after a failure all fail
and the core stops. `roster.json` and `revocations.pem` are written past the store, so a failure that only their sync sees is not covered. We know of no file system
that goes on after one: ext4 and XFS stop, as their journal has failed.

A failed sync of a temporary file needs nothing, since it never gets a name. That covers backups. The mark is never synced.

## Not done

The real ext4 experiment was not repeated. In the lab and the audit, a power cut now drops what any earlier process left unsynced, whoever synced it since.
