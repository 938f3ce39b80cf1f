# `verify --cores` passed a put-back archive once its writer had run

A tester put an older copy of the files in the archive's place, after a trim. The usual writer registered it as a move, and failed at the gap. `verify --cores`
then exited 0 for an archive that ended at index 3, while the log began at 46.

**Cause.** It compared the store only with the writer's last report, and a move takes that back to 0. Its search of the store began at the log's first index, and so
could not see what lay before.

**Fix.** `Archive.CheckTrimmed` also requires the store to have the cores' history up to where their log begins. It follows restores and blackouts, so commands of
an undone history do not count. An archive that began after a trim, or has expired those commands itself, lacks nothing.

**Test.** `TestTheCoresTellThatACopyLacksWhatTheyHaveDeleted`, with no restore, one and two.
