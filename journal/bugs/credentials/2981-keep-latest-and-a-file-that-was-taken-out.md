# `revoke --keep-latest` revoked a core whose file was taken out

**Found** by an independent test of entry [2660](2660-keep-latest-revoked-the-running-core.md), by a model, and staged again on three cores. A core's file had left the authority's folder.
After `cores replace`, whose spare never started, `revoke --keep-latest` exited 0 and stopped that core.

**Cause.** The check looked for an earlier machine's file that is not revoked, and took finding none for a yes.

**Fix.** A spare's file is kept only on evidence that all earlier machines are revoked already. `cores replace` notes when the file that it replaces was issued, and the folder or the cluster must have a
revocation which covers that. If the file was missing, it takes the spare's own revocation. The time in `issued.json` would not do, since v0.4.0 may have issued a later key.

**Test.** `TestKeepingAnUnusedSparesFileRevokesNoMachineWhoseFileWasTakenOut`.

**Cost.** Without the former file, the command refuses until the spare has run, even after a `revoke`. It would have changed nothing then.
