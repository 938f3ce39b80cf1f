# `found` passed beside a format that was outranked

**Found** as the recorded cost of entry [2986](2986-found-condemned-a-healthy-cluster.md). After a signed format, or after a restore and any signature for a format, the cores were formatted
away from the authority. `found` exited 0, although they stop for good once a node tells of the signed history.

**Cause.** The check read only the last manifest, which each signature replaces, and let every signature for a format pass. A run that had signed in vain did not check at all.

**Invariant.** What the authority has known of a history that outranks the first manifest, it goes on knowing. Beside cores under that manifest, `found` says yes only if nothing of it stands.

**Fix.** `outranking.txt` in the authority's folder only grows. The last manifest counts too, so that of v0.4.0 does.

| it knows | `found` beside an unsigned history |
| --- | --- |
| that a signed history was founded, since `found` has seen it | fails |
| that it has signed a restore of another epoch | fails |
| that it has signed a `format --authority` | fails, and says that it cannot tell |
| only that `found` has signed a format, or that it has signed a restore of this epoch | passes |

The false alarm of entry 2986 came of `found`'s own signature. That has the cores' addresses, and one that is made into a data folder has none, so the two can be told apart in any release's folder.
To compare the rank with the epoch's number was rejected: they come from two machines' clocks.

**Tests.** `TestFoundFailsBesideAFormatThatASignedOneOutranks`, which was marked, `TestFoundFailsBesideAFormatAfterOneThatItHasSigned`, and a fourth case of `TestFoundFailsBesideAFormatThatARestoreOutranks`.
`signUnusedFormat` stood in for `found`'s signature with a `format --authority`, which now differs. It signs as `found` does.

**Cost.** One more file. After a `format --authority` that was given up, a needless `found` exits 1 beside the cluster's first history, for as long as that lasts. It says that all is well if that format never served.

## What stays

- If `found` signed a format and was interrupted before it saw that founded, or was of v0.4.0, the folder looks as after a signature in vain. To fail there would bring entry 2986 back.
  Expected to fail: `TestFoundFailsBesideAFormatAfterOneThatTheLastReleaseHasSigned`. Signatures that v0.4.0 has replaced are unknown too.
- The loss itself, for the reason in entry [2980](2980-a-format-that-a-restore-outranks.md): the formatted cores cannot know. Expected to fail: `TestAFormatAfterARestoreIsNotFoundedUnsigned`.
