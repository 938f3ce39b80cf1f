# `found` blamed the backup for what two releases had done

**Found** by an independent test of upgrades, by a model. In a half-upgraded cluster each core ran the same `restore` with its own release.
`found` said that they "were not restored from the same backup", gave the same index and epoch twice, and named no way out.

**Cause.** The drafts do differ, which [stays open](2985-restores-by-two-releases.md). The error knew only one reason for that, and printed only the parts of the drafts that were equal.

**Fix.** `found` says if the two cores run different releases, which it sees from the charter that v0.4.0 leaves out of its answer, and how to go on.
A draft does not say which release made it, so between cores of one release the error names both causes. The guide to upgrades and the changelog say how to restore during a roll.

**Test:** `TestFoundNamesTwoReleasesAsTheCauseOfUnlikeRestores`, which also follows the way out.
