# A failed sync, and a disk that stayed low (K1, K135)

Both were found by an independent tester of disks on v0.2.0, and had been fixed since. This is the check.

**K1.** After a failed sync, a restarted core replayed the failed pages from the page cache, and they never reached the disk. A start now writes the last frame's blocks and any flagged name again. The tester's script, which fails syncs on real ext4, finds all acknowledged commands. `TestWhatAStartFindsAfterAFailedSyncLasts` and its two siblings hold it.

**K135.** A burst raised the reserve, and a core then refused submits until space was freed, which never happened. The burst's reserve now fades. The script needed `--yes` for `bench`; with that, commands are taken again. `TestABurstDoesNotLeaveADiskWithRoomLowForGood` holds it.
