# Cores that never hear of a restore, and a vouch for a cloned disk

**Found** earlier: entries [541](0541-an-ousting-that-was-forgotten.md) and [502](../storage/0502-a-vouch-for-a-copy-of-the-files.md). Both stay open. These fixes were weighed against the code, and none was built.

| bug | idea | why not |
| --- | --- | --- |
| Cores that never hear of a restore | Added cores commit only once they have heard a founder since their start | They could not commit while the founders are down, though they are a majority. And cores that ran through the restore never start |
| | A founding waits for the cores that the old log lists | `restore` sees only an empty folder, and the old log is lost in the case that it is for |
| | A restore revokes the added cores | It does not know their names, and they would not hear of that either |
| | Receivers and clients carry the later epoch to them | A client that knows only the old cores is still acknowledged, and an untrusted receiver could stop a core |
| A vouch for a cloned disk | Record the machine's firmware id | Linux shows it to root only, and neither the core nor `vouch` runs as root |
| | Record the disk's serial number | RAID and LVM keep their ids on the disk, so a clone has them too. A volume that was migrated has another, and `vouch` would fail when it is needed. It could not be tried on real clones |
| | Refuse `vouch` after any reboot | A reboot is the case that it is for |

In each bug the two cases that must be told apart look the same to the process that has to decide, as those entries show. So a rule either leaves the loss, or breaks another promise.

**Tests.** `TestCoresThatNeverHearOfARestoreDoNotGoOn` and `TestVouchRefusesAnImageOnAnotherMachineWithTheSameID`, both marked.
