# `revoke --keep-latest` revoked the running core

An independent test of the operator's tools, by a model, ran it after a `cores replace` whose spare never started.

**Cause.** The latest file was the spare's, and only the opposite order was refused.

**Fix.** It refuses while neither the folder nor the cluster knows the former machine as revoked.

**Test.** `TestKeepingAnUnusedSparesFileRevokesNoRunningMachine`.
