# A format that a restore outranks

**Found** by an independent test of restores, by a model, and staged again with three cores and a depot. A `restore` signed by itself. With the depot away, all cores were then
formatted without `--authority`. They founded a history, `found` exited 0, and a command was acknowledged. The depot returned, and every core stopped for good. Without the restore, all was well.

**Cause.** A plain format is founded under the first manifest, which is in the credentials. The check of entry [2606](2606-what-a-test-of-the-restore-fixes-found.md) knew only
the restores that `found` had seen founded, and came after the first commit at best.

**Invariant.** Where the authority is known to have signed a later manifest, the first founds nothing.

**Fix.**

- `format` looks for the authority where `restore` does: around the credentials, and in `TIDEWATER_AUTHORITY`. If that has signed a manifest, it leaves the file `needs-found`, and says so.
  A core with that file does not take the first manifest, so the founding waits for `found`, whose signature outranks the restore.
- `found` fails beside cores under the first manifest if the authority has signed for anything but a restore of their own epoch, which may have been given up.

| option | why not |
| --- | --- |
| `format` refuses | The help of v0.4.0 offers a plain format and then `found` |
| It signs, as `restore` does | A founder that is formatted by mistake would then outrank every history |
| The draft gets another parent, which the first manifest does not fit | Drafts from machines with and without the authority would differ, and `found` would refuse them |

**Tests.** `TestAFormatBesideTheAuthorityWaitsForFoundAfterARestore`, `TestFoundFailsBesideAFormatThatARestoreOutranks`.

**Cost.** Such a format needs `found`, also if the restore was given up. After a signed format that was given up, a needless `found` fails beside the cluster's first history.

## What stays

On a core's own machine, an emptied folder and the credentials are just what they were on the first day, when a format must found itself. If no node tells the cores within their first second, they
cannot know. To have every format wait for `found` would break every script that sets a cluster up (entry [2605](2605-faults-of-histories-that-stay.md)).
Test, expected to fail: `TestAFormatAfterARestoreIsNotFoundedUnsigned`.
