# With eight archives, new credentials could not register

An independent test of the archive's fixes, by a model, found this.

**Cause.** Since [2651](2651-a-store-knows-its-writers.md) a new writer counts as a move. A move takes a second registration, which holds the log while the name is
released and given to the new id.

**Fix.** Without room for that, one motion hands the name to the id's successor. That needs format 6.

**What stays open.** In format 5 every core must judge as v0.4.0 does, which has no such motion. To release first would let the cores delete if the writer were killed then, and to
keep the id would let a clone count beside its original. So it is refused. Test, expected to fail: `TestNewCredentialsRegisterOneOfEightArchivesBeforeFinalize`.

**Test.** `TestAnArchiveMovesWhileNoMoreCanBeRegistered`.
