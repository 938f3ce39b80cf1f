# A backup of a removed core

**Found** by an independent test of the operator's tools, by a model. The nightly `backup` of a core that was removed and stopped went on passing.

**Cause.** The other cores refused its revoked credentials, and that counted as silence.

**Fix.** It fails if a core refuses it, and none that serves has answered.

**Test.** `TestBackupOfARemovedCoreFails`. It costs nothing.
