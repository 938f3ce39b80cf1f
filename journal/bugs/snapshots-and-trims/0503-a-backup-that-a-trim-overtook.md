# A backup that a trim overtook, and an export of a short one

**Found by** an independent tester of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| An operator trimmed while a backup was being copied. The backup said that it held all, and after its restore those commands were trimmed, although their bytes were in it | It took `meta` and the last segment at its end | It takes both at its start. Only if a trim removes a file before it is copied does the backup follow the log, and it then fails if the trim was an operator's |
| `export` printed part of a backup that was cut short, and exited 0. `verify` said "holds all" above its error | Only `verify` compared the end with the recorded one | Both use one comparison |

A retention that overtakes a backup does not fail it, or a log that is always being freed might never be backed up. The report says from which index on the backup holds all.

**Rejected.** Opening all segments first would keep them whatever is trimmed, but would also keep the core's disk from being freed for hours.

**Cost.** A backup fails if an operator's trim overtakes it.

**Tests.** `TestABackupKeepsWhatIsTrimmedWhileItIsCopiedOrFails` and `TestCopyOfABackupThatLacksItsEndIsRefused`.
