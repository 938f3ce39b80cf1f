# The audit signed its own restores

**Found** by a reading of the changed tests, by a model. Since entry [2600](../restores/2600-a-restore-that-knew-no-address-signed.md), the audit signed each restored log itself, so it would have passed a `restore` that never signs.

**Cause.** Its proxies accept a connection for a stopped core, and then hang up.

**Fix.** The proxies at the cores' advertised addresses refuse connections while all cores are restored. They have reserved ports, so nothing takes one meanwhile. `restore` must then sign, from a backup and from an archive.
It gives the cores 1.5 s, so on a busy machine the audit runs it again. Beside running cores it must not sign, which is a new check. The audit then signs, since a signed minority is the harder case.
For the same reason it formats some cores with a copy of their credentials, away from the authority (entry [2980](../restores/2980-a-format-that-a-restore-outranks.md)).

## Epochs that step by 2

`TestNoRecalledEpochLetsAReaderKeepAnUndoneCommand` began to step its numbers by 2 when a branch took the number below its own (entry [2750](../restores/2750-a-read-index-names-the-newest-branch.md)). Its histories
and its check stayed the same. It left out two cases:

- That number is an unrelated history's. This is as unlikely as two equal draws, which the design accepts.
- It is the parent's. After a clock has gone back, `DrawAbove` gives that once in 4,096 draws. The test now runs each seed that way too, and passes.
