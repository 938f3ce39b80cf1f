# A trim freed no fills

**Found** by an independent test of the cores, by a model. A core had skipped a backlog of 800 MB, and filled it in later. A trim then freed none of it.

**Cause.** A log keeps its base unless that holds back more than four segments. That counted no fills, and a skipped range has no checkpoint.

**Fix.** Fills count too. Such a log then has no base, so its backup can be restored only from its next checkpoint on.

**Test.** `TestATrimFreesFillsThatLieFarAfterTheBase`.
