# Restores by two releases

**Found** by an independent test of upgrades, by a model. Each core of a half-upgraded cluster was restored by its own release, from the same sources. `found` refused them as of different backups.

**Cause.** Two fixes change what a restore drafts: the choice among several disks' accepts, and the epochs that are recalled after a restore to before the first command
(entry [2606](../restores/2606-what-a-test-of-the-restore-fixes-found.md)).

**It stays open.** To draft as v0.4.0 does would bring back a loss and a wrong answer, while this refusal loses nothing. The error and the recipe now name the release.

**Test,** expected to fail: `TestBothReleasesRestoreABackupAlike`.
