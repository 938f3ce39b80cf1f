# After a restore, `await` forgot two kinds of depot

**Found** by a tester. `await` said yes without a depot that the backup had as retired, and that had reopened since. It did the same for one that had joined after the backup, if its file had been moved out of the authority's folder.

**Cause.** `found` vouches that the roster is whole. It skipped every name that the roster listed, the retired too. And it knew receivers only by the files in the folder, and skipped a damaged one.

**Invariant.** It vouches only after it has expected every name that may be a receiver's with valid credentials.

**Fix.** Names without a readable file come from `issued.json`. Retired ones are expected again, unless the roster was vouched for already. The core decides that, so a second `found` undoes no retirement,
and one that was interrupted loses nothing. To go by whether this run had signed was the first idea, and fails for just that interrupted run.

**Cost.** After a restore the operator retires closed depots again, unless they were revoked. `found` lists them.

**Tests.** `TestARestoreExpectsEveryDepotThatMayHaveJoinedSinceItsBackup`. `TestAwaitMissesTheDepotsThatARestoreHasMadeTheRosterForget` wanted a yes without the retired depot, which no node can tell from one that has reopened. It now wants a no until that is retired again.
