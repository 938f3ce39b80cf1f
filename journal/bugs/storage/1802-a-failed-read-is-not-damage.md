# A failed read is not damage (L27, W29, H23)

**Found** by independent tests of disks, by models.

- EUCLEAN was never repaired, and a removal then took the last readable copies.
- After a passing EIO, intact commands stayed "lost" until a restart, and a core fetched its whole log again.
- A passing EIO during a start cost the core its votes. On all cores at once it hid the last segment, or deleted every checkpoint.

**Cause.** A read had two outcomes: EIO was damage for good, and any other error was nothing at all. Five places had their
own list. A search that met EIO left an empty index in the cache, and nothing read a hole again.

**Fix.** `vfs.IsFault` is the one list, and the log counts faults under all its reads (`store/faults.go`).

- A hole that is noted after a fault is in doubt. While reads fail, all holes are read again each second, with fresh files and
  indexes. The doubt ends after 10 s, and the rereading does not.
- During the doubt a core stores one fill, of up to 8 MiB, a second. So a bad sector is still mended at once.
- A start and the offline commands cannot take a verdict back, so they try a read for 10 s (`vfs.Patient`). If a file that a
  start needs then gives no byte at all, the start fails and changes nothing. A first version checked only `meta`, which a
  longer fault of the segments alone got past. An independent test got past the second too, with storage that returned just before
  that probe. So every failed read must now fail again after the probe (`TestAStartLosesNothingWheneverItsStorageReturns`).
- A scrub reports a block that it could neither read nor call a hole, and a removal waits for that.

**Weighed.** Retrying inside every read would hold up the writer and the readers that peers could serve.

**Tests.** `TestHolesOfFailedReadsAreDoubtedUntilTheyLastAndCloseWhenThosePass`,
`TestACoreForgetsTheHolesOfReadsThatNoLongerFail`, `TestAStartWaitsOutReadsThatFail`,
`TestAStartWhoseStorageGoesAwayFailsAndLosesNothing`, `TestAScrubFailsIfItLearnsNothingAboutABlock`.

**Cost.** A start, `verify`, `export`, `backup` or `restore` that meets a bad sector takes 10 s longer. A core
whose last segment is unreadable as a whole no longer mends itself: the operator must empty its folder.
