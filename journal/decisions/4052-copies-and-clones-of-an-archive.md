# Copies and clones of an archive

**A copy without its first epochs** passed `verify`, since `--retain` leaves the same. Each epoch now has an empty object for every
earlier one, and the retention deletes those first. They are written only from format 7 on: a writer of v0.5.0 would remove an epoch and
leave its witness, and `verify` would then report a loss for ever.

The study also wanted `--new` for the first run, so that a store with nothing in it could not pass for a new archive. That was not built.
`archive --to NEW` is the documented way to begin one, and a registered archive is already refused in an empty store.

**No birth times.** `statx` returns zero for them on ext4 with small inodes, and on most NFS. The stamp was then the inode alone, and a copy
on a new volume can get the same. It now takes the time of the last change there, which no program can set. That alone still failed the
reproduction, whose copy is made within the second that such a volume counts in. So a stamp is given only once its second has passed. A file handle would also
survive a `chmod`, but not every file system has lasting ones.

**A clone at the same path, machine and credentials** is a true limit. A token that each report advances in store and log was weighed, and
does not help: the clone is made with the current token, so whichever of the two is written first wins. That is the very case of the marked test.
The token would only refuse the loser afterwards. The gap in the loser does so already, since no writer gets past one without `--accept-gaps`,
and a writer answers only for what it has.

**A stopped old writer** that takes turns with a new one is missed by `finalize --check`. "Old, then new" is also exactly what an upgraded
writer sends. Marks for each host and name were weighed. They miss the usual case of one operator's file and one bucket, and would object for
ever to a machine that was retired.
