# A restore signed unasked (L1)

**Found** by an independent test of restores, by a model. A `restore` with the authority's folder at hand signed while two cores of three
were out of reach. And `found` asked about added cores only if it was given their addresses.

**Cause.** `restore` had no check, and `found` went by the addresses alone.

**Fix.** The authority's folder knows which cores were added.

- `found` also asks about each that the backup lacks, and that has not answered.
- `restore` calls every address that it knows: the backup's, `--cores`, and those of `dev`. It leaves the signature to `found` if a majority runs or is silent, or if cores
  were added and not all refuse the connection. It does not fail, since the copy may have taken hours. An independent test found that the first version signed beside cores that answered,
  and on a `--yes` that was meant for damage.

A restore that knows no address, of a cluster whose list has not changed, still signs. Its founding must meet every core of that list. The old cores can
then run only as second machines under the same names, at addresses that `found` would not be given either.

**Tests.** `TestRestoreSignsNothingUnaskedWhileMostCoresAreSilentOrServe`, `TestNothingIsSignedUnaskedWhileAnAddedCoreIsNotAccountedFor`.

**Cost.** Up to 1.5 s for each such restore. A script that restores a grown cluster this way needs `--cores` or `found`.

## What has no fix

After the operator's yes, old cores that are a majority of their list and hear from nobody go on. Take two runs: in one the other cores are merely dead, and in
the other they were restored. The old cores get the same messages in both, and in the first they must commit. Three ways out were worked through:

| option | why not |
| --- | --- |
| Added cores serve only while they hear a founder | A majority would not commit, and a cluster that has replaced its founders never would |
| They wait for a founder only after a restart | The same, and it misses cores that were cut off or paused |
| A founding needs a majority of the latest list | A restore is for the day on which that majority is gone |

So this stays condition 6 of the guarantees, and `TestCoresThatNeverHearOfARestoreDoNotGoOn` stays marked.
