# `found` signed beside a silent majority (L1, C16)

**Found** by an independent test of restores, by a model. Two of three cores had been added since the backup, and were out
of reach. `found` signed without a question. They came back, and acknowledged a command that the cluster does not have.

**Cause.** It asked only about cores that answered and served.

**Fix.** It also asks if the silent addresses are a majority of the backup's cores, or if any is not among those: the list has
then changed, and nobody knows its size. It first waits half of its timeout, since restored cores may just be starting.
**Test:** `TestNothingIsSignedUnaskedWhileSilentCoresCouldBeAMajority`.

**What has no fix.** After the operator's yes, or a `restore` that signs by itself, old cores that hear nothing go on. They get
the same messages as in a partition without a restore, in which a majority must commit. Only a lease from the authority
could stop them, and commits would then depend on the admin machine. `TestCoresThatNeverHearOfARestoreDoNotGoOn` is back,
marked. At first it passed, because the rig's Go client carried the news, so the restored core now has another address.

**Cost.** With a dead added core, `found` waits 30 s, and a script needs `--yes`.
